package sim

import (
	"testing"
	"time"
)

// The leader commits nothing, so no epoch ends, and the last reports of the stalled nodes show no fault.
func TestStatusCountsRangesWhileTheSystemFollowersStall(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		for _, p := range s.listProcesses() {
			if p != s.findSystemLeader() {
				injectDiskStall(s.simulation, p, 15*time.Second)
			}
		}
		s.runFor(5 * time.Second)
		s.requireHealthCounts(5*time.Second, 1, 1)
		s.runFor(5 * time.Second)
		s.requireHealthyCounts()
	})
}
