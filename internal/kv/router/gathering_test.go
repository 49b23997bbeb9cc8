package router

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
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

func TestBlockingCallEndsGathering(t *testing.T) {
	client, meter := &Client{gatherer: gatherer{windowsLeft: minGatherWindowCount}}, rateMeter{rate: 2 * minGatherRate}
	finished := make(chan struct{})
	close(finished)
	for callIndex := range 2 {
		flushed := client.gatherer.planWrite(&meter, 1, 0)
		if flushed == nil || isClosed(flushed) {
			t.Fatalf("a busy connection does not gather before call %d", callIndex)
		}
		if client.waitForCall(t.Context(), finished); !isClosed(flushed) {
			t.Fatalf("the connection still gathers during blocking call %d", callIndex)
		}
	}
}

func TestCostlyReadsAreGatheredAtLowerRates(t *testing.T) {
	const period, duration = 200 * time.Microsecond, 10 * time.Second
	for _, test := range []struct {
		mode                     meta.ReadMode
		rowLimit, readsPerSecond int
		isExpected               bool
	}{
		{meta.ReadExact, 100, 10_000, true}, {meta.ReadExact, 10, 10_000, false}, {meta.ReadExact, 10_000, 2500, false},
		{meta.ReadStrong, 0, 10_000, true}, {meta.ReadStrong, 0, 2500, false},
	} {
		read := call{callPolicy: callPolicy{extraWeight: (&readPlan{mode: test.mode}).computeExtraWeight(test.rowLimit)}}
		writeCount, _ := simulateWrites(&gatherer{}, new(hlc.Instant), duration, period, func(elapsed time.Duration) int {
			return int(elapsed * time.Duration(test.readsPerSecond*read.getWeight()) / time.Second)
		})
		if isGathered := writeCount < int(duration/period)/2; isGathered != test.isExpected {
			t.Errorf("%d writes in %v, expected %+v", writeCount, duration, test)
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
