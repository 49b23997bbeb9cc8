package oracle

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

func TestClockThatMayLagTakesAnOvertakenSample(t *testing.T) {
	const origin, delay = hlc.Timestamp(time.Hour), 300 * time.Millisecond
	for mayLag, expectedLag := range map[bool]time.Duration{false: 0, true: delay} {
		var now time.Duration
		model := NewClockModel(ClockConfig{Origin: origin, TTL: 3 * time.Second}, func() time.Duration { return now })
		getZero := func() time.Duration { return 0 }
		leader, follower := model.NewProcessChecker("leader", getZero), model.NewProcessChecker("follower", getZero)
		sendSample := func() hlc.Reading {
			reading := hlc.Reading{Time: origin.Add(now), StepID: 1, Expiration: origin.Add(now + model.TTL)}
			leader.ObserveAnswer(system.TimeAnswer{Sample: hlc.Sample{Reading: reading, SentAt: hlc.Instant(now)}, Expiration: reading.Expiration}, follower)
			return reading
		}
		overtaken := sendSample()
		now += delay
		latest := sendSample()
		follower.ObserveStep(hlc.Reading{}, latest, hlc.Instant(now), 1)
		latest.MayLag, overtaken.Time = mayLag, latest.Time
		follower.ObserveStep(latest, overtaken, hlc.Instant(now), 2)
		if lag := follower.GetMaxLag(); lag != expectedLag {
			t.Errorf("with MayLag %t, the allowed lag is %v, expected %v", mayLag, lag, expectedLag)
		}
	}
}
