package connection

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// simulateWrites drives one connection for duration. It writes every period unless it gathers, and
// countRequests gives the size of a write that follows the previous one by elapsed.
func simulateWrites(g *gatherer, now *hlc.Instant, duration, period time.Duration, countRequests func(elapsed time.Duration) int) (writeCount, requestCount int) {
	var meter rateMeter
	for end, elapsed := now.Add(duration), period; *now < end; writeCount++ {
		*now = now.Add(elapsed)
		requestCount += countRequests(elapsed)
		isGathering := g.planWrite(&meter, countRequests(elapsed), *now) != nil
		if elapsed = period; isGathering {
			elapsed = gatherInterval
		}
	}
	return writeCount, requestCount
}

func TestOnlyBusyConnectionsGather(t *testing.T) {
	const period, duration = 200 * time.Microsecond, 10 * time.Second
	for rate, isExpected := range map[int]bool{20_000: false, 2 * minGatherRate: true, 2 * maxGatherRate: false} {
		writeCount, _ := simulateWrites(&gatherer{}, new(hlc.Instant), duration, period, func(elapsed time.Duration) int {
			return int(elapsed * time.Duration(rate) / time.Second)
		})
		if isGathered := writeCount < int(duration/period)/3; isGathered != isExpected {
			t.Errorf("%d requests a second take %d writes in %s; gathering is expected: %t", rate, writeCount, duration, isExpected)
		}
	}
}

func TestGatheringDoesNotSlowCallersThatWaitForReplies(t *testing.T) {
	const roundTrip, duration = 200 * time.Microsecond, 30 * time.Second
	for _, callerCount := range []int{1, 4, 16, 64} {
		// The callers take over a client that has been gathering at a lower rate.
		g, now := &gatherer{}, new(hlc.Instant)
		simulateWrites(g, now, 1500*time.Millisecond, roundTrip, func(elapsed time.Duration) int { return int(elapsed * 2 * minGatherRate / time.Second) })
		_, requestCount := simulateWrites(g, now, duration, roundTrip, func(time.Duration) int { return callerCount })
		if expected := callerCount * int(duration/roundTrip) * 95 / 100; requestCount < expected {
			t.Errorf("%d callers finish %d requests, expected at least %d", callerCount, requestCount, expected)
		}
	}
}

func TestGatheringResumesAfterADropOfTheRate(t *testing.T) {
	const period, duration, dropPeriod = 100 * time.Microsecond, 20 * time.Second, 730 * time.Millisecond
	now := new(hlc.Instant)
	writeCount, _ := simulateWrites(&gatherer{}, now, duration, period, func(elapsed time.Duration) int {
		if time.Duration(*now)%dropPeriod < rateWindow/2 {
			return 0
		}
		return int(elapsed * 2 * minGatherRate / time.Second)
	})
	if expected := 3 * int(duration/gatherInterval); writeCount > expected {
		t.Errorf("%d writes in %v, expected at most %d", writeCount, duration, expected)
	}
}
