package sim

import (
	"testing"
	"time"
)

// laggingHolderTimeout is half of the period for which followers leave the election to a restarted leaseholder.
const laggingHolderTimeout = 2500 * time.Millisecond

// Nodes that get SIGTERM together pass their leases to each other while they stop.
func TestRestartOfAllNodesDoesNotWaitForAHolderThatLacksItsLease(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		const downtime = 2 * time.Second
		s.holder.process.transferLease(0, s.follower.disk.nodeID)
		s.follower.restartAfter(downtime)
		s.runFor(300 * time.Millisecond)
		for _, m := range []*machine{s.holder, s.otherFollower} {
			m.disk.storeLog.Crash(m.disk.storeLog.GetUnsyncedCount()) // A shutdown keeps the commit index.
			m.restartAfter(downtime)
		}
		s.runFor(downtime + time.Millisecond)
		s.requireAllLive()
		s.requireWritable(laggingHolderTimeout, s.listRanges())
	})
}
