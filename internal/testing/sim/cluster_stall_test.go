package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

const clusterStallDuration = 10 * time.Second

func (s *scenario) stallAllDisks() {
	for _, p := range s.listProcesses() {
		injectDiskStall(s.simulation, p, clusterStallDuration+s.random.drawDuration(0, 100*time.Millisecond))
	}
}

func TestStallOfAllDisksEndsNoEpoch(t *testing.T) {
	t.Parallel()
	for _, machineCount := range []int{3, 6} {
		runScenario(t, newManyRangeParameters(machineCount), func(s *scenario) {
			s.runFor(s.random.drawDuration(0, s.parameters.node.System.HeartbeatInterval))
			epochs := map[*machine]meta.Epoch{}
			for _, m := range s.machines {
				epochs[m] = m.getEpoch()
			}
			s.stallAllDisks()
			s.runWithWrites(clusterStallDuration+5*time.Second, nil)
			s.requireProgress()
			for _, m := range s.machines {
				oracle.Require(m.getEpoch() == epochs[m], "the epoch of %v has ended", m)
			}
		})
	}
}

func TestEpochOfANodeThatDiesDuringAStallOfAllDisksEnds(t *testing.T) {
	t.Parallel()
	runScenario(t, newManyRangeParameters(3), func(s *scenario) {
		victim := s.findSystemFollower()
		s.stallAllDisks()
		s.runFor(clusterStallDuration / 2)
		victim.restartAfter(lastingFaultDuration)
		s.runFor(clusterStallDuration / 2)
		s.requireEvent(nodeFailoverDuration, "writable leases on the other nodes", func() bool {
			leaseCount := 0
			for _, p := range s.listProcesses() {
				leaseCount += p.machine.getStoreStatus().WritableLeaseCount
			}
			return leaseCount == degradedRangeCount
		})
	})
}
