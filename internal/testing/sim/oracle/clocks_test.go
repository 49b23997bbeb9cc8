package oracle

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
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
			leader.ObserveAnswer(agent.TimeAnswer{Sample: hlc.Sample{Reading: reading, SentAt: hlc.Instant(now)}, Expiration: reading.Expiration}, follower)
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

// A leader continues the time that its clock had at the start of its term, whatever that clock learns afterwards.
func TestLeaderMaySetTheTimeBackOnlyByItsLagAtTheStartOfItsTerm(t *testing.T) {
	const origin, lag = hlc.Timestamp(time.Hour), 200 * time.Millisecond
	for name, test := range map[string]struct {
		isSampleLate, isFirstAnswer bool
		// correction is how far the sample advances the clock.
		correction, fall     time.Duration
		isEntryOfAnotherTerm bool
		isAllowed            bool
	}{
		"sample after the start":    {isSampleLate: true, isFirstAnswer: true, correction: lag, fall: lag, isAllowed: true},
		"sample before the start":   {isFirstAnswer: true, correction: lag, fall: lag},
		"fall above the lag":        {isSampleLate: true, isFirstAnswer: true, correction: lag, fall: lag + 1},
		"second answer":             {isSampleLate: true, correction: lag, fall: lag},
		"fall above the correction": {isSampleLate: true, isFirstAnswer: true, correction: lag - 1, fall: lag},
		"correction above the lag":  {isSampleLate: true, isFirstAnswer: true, correction: 2 * lag, fall: lag + 1},
		"entry of another term":     {isSampleLate: true, isFirstAnswer: true, isEntryOfAnotherTerm: true, correction: lag, fall: lag},
	} {
		var now time.Duration
		model := NewClockModel(ClockConfig{Origin: origin, TTL: 3 * time.Second}, func() time.Duration { return now })
		getZero := func() time.Duration { return 0 }
		predecessor, successor := model.NewProcessChecker("predecessor", getZero), model.NewProcessChecker("successor", getZero)
		newAnswer := func(term meta.Term, fall time.Duration) agent.TimeAnswer {
			reading := hlc.Reading{Time: origin.Add(now - fall), StepID: 1, Expiration: origin.Add(now + model.TTL)}
			return agent.TimeAnswer{Sample: hlc.Sample{Reading: reading, SentAt: hlc.Instant(now)}, Term: term, Expiration: reading.Expiration}
		}
		successor.ObserveSkew(-lag, 0)
		now += time.Second
		sample := newAnswer(1, 0)
		predecessor.ObserveAnswer(sample, successor)
		entryTerm := meta.Term(2)
		if test.isEntryOfAnotherTerm {
			entryTerm = 1
		}
		if test.isSampleLate {
			successor.ObserveSystemEntry(entryTerm)
		}
		successor.ObserveStep(hlc.Reading{}, sample.Reading, hlc.Instant(now), hlc.Timestamp(test.correction))
		successor.ObserveSystemEntry(entryTerm)
		if !test.isFirstAnswer {
			successor.ObserveAnswer(newAnswer(2, 0), nil)
		}
		func() {
			defer func() {
				if violation := recover(); (violation == nil) != test.isAllowed {
					t.Errorf("%s: the violation is %v, expected the answer to be allowed: %t", name, violation, test.isAllowed)
				}
			}()
			successor.ObserveAnswer(newAnswer(2, test.fall), nil)
		}()
	}
}
