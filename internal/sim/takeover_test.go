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
