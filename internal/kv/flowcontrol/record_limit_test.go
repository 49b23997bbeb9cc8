package flowcontrol

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func TestWritesWaitOnlyForAShortageThatPasses(t *testing.T) {
	const step = 50 * time.Millisecond
	for shortageDuration, expectedWait := range map[time.Duration]time.Duration{2 * step: 2 * step, time.Hour: shortageGracePeriod} {
		var c Controller
		start, wait, recheckCount := hlc.Instant(time.Hour), time.Duration(0), 0
		for ; ; wait += step {
			// Each collection reports a new value.
			if c.SetShortage(&Shortage{Recheck: func() { recheckCount++ }}); wait >= shortageDuration {
				c.SetShortage(nil)
			}
			if c.ObserveShortage(start.Add(wait)); !c.MustDelayWrites(start.Add(wait)) {
				break
			}
		}
		if wait != expectedWait || recheckCount != int(wait/step) {
			t.Errorf("in a shortage of %s, writes wait for %s with %d checks, expected %s with one per step", shortageDuration, wait, recheckCount, expectedWait)
		}
	}
}

func TestLastingShortageLimitsTheRateOfRecords(t *testing.T) {
	const recordsPerSecond, duration = 500, 10 * time.Second
	var c Controller
	admittedCount, recheckCount := 0, 0
	c.SetShortage(&Shortage{RecordsPerSecond: recordsPerSecond, Recheck: func() { recheckCount++ }})
	c.ObserveShortage(0)
	for now := hlc.Instant(0); now.Sub(0) <= duration; now = now.Add(testInterval) {
		for c.UpdateLimits(now, 0, 0); c.Admit(Request{Class: ClassRecord, SizeBytes: 1}) == nil; {
			admittedCount++
		}
	}
	if expected := int(recordsPerSecond * (duration + time.Second) / time.Second); admittedCount != expected || recheckCount != int(duration/testInterval) {
		t.Errorf("%d records are admitted with %d checks, expected %d with one per interval", admittedCount, recheckCount, expected)
	}
}
