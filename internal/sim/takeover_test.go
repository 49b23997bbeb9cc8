package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/sim/oracle"
)

func (m *machine) getEpoch() meta.Epoch {
	record, _ := m.process.node.GetView().GetNode(m.disk.nodeID)
	return record.Epoch
}

func TestLeaseSettlesThroughARelayWithoutEndingAnEpoch(t *testing.T) {
	p := newParameters(6)
	p.initialRangeCount = 8
	runScenario(t, p, func(s *scenario) {
		s.runFor(10 * time.Second)
		// The system group's leader is a follower of some of these ranges, the holder of some, and no replica of others.
		for _, r := range s.listRanges() {
			holder := s.getLeaseholder(r.key)
			epoch := holder.getEpoch()
			// It closes timestamps ahead of the next holder's clock, so only its floor keeps the next write above them.
			s.setClockOffset(holder, 400*time.Millisecond)
			for _, member := range r.Descriptor.Replicas {
				s.cutBothWays(holder, s.machinesByNode[member.NodeID], allChannels, 10*time.Second)
			}
			oracle.Require(s.waitUntil(2*time.Second, func() bool { return s.getLeaseholder(r.key) != holder }), "%v keeps its lease", holder)
			s.requireWritable(time.Second, []rangeState{r})
			s.runFor(8 * time.Second)
			oracle.Require(holder.getEpoch() == epoch, "the epoch of %v has ended", holder)
			s.correctClock(holder)
			s.requireProgress()
		}
	})
}

// runTakeoverScenario isolates a holder whose clock is fast, and keeps a write waiting at its successor.
// The oracle fails that write unless the lease starts above everything that the old holder has closed.
func runTakeoverScenario(t *testing.T, isolationDuration time.Duration) {
	t.Helper()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.setClockOffset(s.holder, 450*time.Millisecond)
		s.runFor(time.Second)
		s.isolateMachine(s.holder, allChannels, isolationDuration)
		oracle.Require(s.waitUntil(availabilityTimeout, func() bool { return s.getLeaseholder(0) != s.holder }), "nobody takes the lease")
		// No relay reaches the old holder, so only its own report or the end of its epoch settles the lease.
		for _, m := range s.machines {
			if m != s.getLeaseholder(0) {
				s.cutBothWays(s.holder, m, allChannels, lastingFaultDuration)
			}
		}
		s.requireWritable(availabilityTimeout, s.listRanges())
	})
}

func TestSuccessorWritesAboveTheEndedEpoch(t *testing.T) {
	runTakeoverScenario(t, lastingFaultDuration)
}

func TestSuccessorWritesAboveTheReportedFloor(t *testing.T) { runTakeoverScenario(t, 2*time.Second) }
