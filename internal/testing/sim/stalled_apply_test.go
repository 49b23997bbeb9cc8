package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/store"
)

func (m *machine) stallApplies() {
	m.getStore().SetFaults(store.Faults{ApplyDelay: degradationDuration})
}

func TestLeasesLeaveAHolderThatAppliesNothing(t *testing.T) {
	t.Parallel()
	runScenario(t, newManyRangeParameters(3), func(s *scenario) {
		s.holder.stallApplies()
		s.startPut(s.holder, 0)
		s.requireEvent(nodeFailoverDuration, "writable leases on the other nodes", func() bool {
			return s.follower.getStoreStatus().WritableLeaseCount+s.otherFollower.getStoreStatus().WritableLeaseCount == degradedRangeCount
		})
	})
}

// An idle node has no measurement, so it still gets leases.
func TestNewLeaderThatAppliesNothingHandsOver(t *testing.T) {
	t.Parallel()
	runScenario(t, newManyRangeParameters(3), func(s *scenario) {
		s.follower.stallApplies()
		s.holder.process.node.StartDraining()
		s.requireEvent(nodeFailoverDuration, "writable leases on the healthy node", func() bool {
			return s.otherFollower.getStoreStatus().WritableLeaseCount == degradedRangeCount
		})
	})
}

func TestRangeWhoseLeaderHasNoLeaseIsCountedOnce(t *testing.T) {
	t.Parallel()
	runScenario(t, newManyRangeParameters(3), func(s *scenario) {
		leaseCount := s.holder.getStoreStatus().LeaseCount
		s.follower.stallApplies()
		s.otherFollower.stallApplies()
		s.holder.process.node.StartDraining()
		s.runFor(2 * nodeFailoverDuration)
		s.requireHealthCounts(time.Second, leaseCount, leaseCount)
	})
}

func TestRangeWhoseMajorityAppliesNothingIsUnavailable(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.follower.stallApplies()
		s.otherFollower.stallApplies()
		s.startPut(s.holder, 0)
		s.runFor(2 * nodeFailoverDuration)
		s.requireHealthCounts(time.Second, 1, 1)
		s.follower.getStore().SetFaults(store.Faults{})
		s.otherFollower.getStore().SetFaults(store.Faults{})
		s.runFor(2 * time.Second)
		s.requireHealthCounts(time.Second, 0, 0)
	})
}
