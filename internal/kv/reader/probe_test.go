package reader

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// Without these reads, a node whose misses never wait would not notice a slow disk.
func TestProbeClaimsOneReadPerInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const intervalCount, readsPerInterval = 5, 10
		var probe readProbe
		clock, claimCount := hlc.NewClusterClock(hlc.NewSystemSource(), 0, 0), 0
		time.Sleep(probeInterval)
		for range intervalCount * readsPerInterval {
			if time.Sleep(probeInterval / readsPerInterval); probe.tryClaim(clock) {
				claimCount++
			}
		}
		if claimCount != intervalCount {
			t.Errorf("%d reads were claimed in %d intervals, expected one in each", claimCount, intervalCount)
		}
	})
}
