package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// crashThirdNodeDuringGrowth leaves the range with three voters, and the system group with fewer.
func (s *scenario) crashThirdNodeDuringGrowth() *machine {
	third := s.addMachine()
	s.isolateMachine(third, 1<<meta.ChannelSystemRaft, time.Hour)
	third.startProcess()
	s.growToThreeNodes()
	s.requireEvent(progressTimeout, "a third voter", func() bool { return s.model.GetRange(0).Descriptor.ToleratesVoterLoss() })
	third.crashProcess()
	for _, m := range s.machines {
		clear(m.links[:])
	}
	s.runFor(10 * time.Second)
	redundancy := s.getLeaseholder(0).process.node.GetRedundancy()
	oracle.Require(redundancy == meta.RedundancyPending, "the redundancy is %d, expected RedundancyPending", redundancy)
	return third
}

func TestStatusCountsAllRangesWhileTheSystemGroupAwaitsAThirdVoter(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(2), func(s *scenario) {
		third := s.crashThirdNodeDuringGrowth()
		s.requireHealthCounts(5*time.Second, 1, 1)
		third.startProcess()
		s.requireHealthyCounts()
	})
}

func TestWritesAreRefusedAtOnceWhileGrowthAwaitsAFailedNode(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(2), func(s *scenario) {
		third := s.crashThirdNodeDuringGrowth()
		s.startPut(s.getLeaseholder(0), 0)
		s.runFor(2 * time.Second)
		refused := s.startPut(s.getLeaseholder(0), 0)
		s.requireEvent(100*time.Millisecond, "a refusal", func() bool { return refused.ambiguousCount == 0 })
		oracle.Require(refused.acknowledgedAt == 0, "a write is acknowledged while the system group depends on one disk")
		third.startProcess()
		s.requireHealthyCounts()
	})
}

func TestWritesWaitForASlowGrowthAmongLiveNodes(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(2), func(s *scenario) {
		third := s.addMachine()
		s.isolateMachine(third, 1<<meta.ChannelSystemRaft, time.Hour)
		third.startProcess()
		s.growToThreeNodes()
		for range 5 {
			w := s.startPut(s.getLeaseholder(0), 0)
			hasEnded := s.waitUntil(800*time.Millisecond, func() bool { return w.ambiguousCount == 0 })
			oracle.Require(!hasEnded, "a write has ended within 800 ms, expected it to wait for the system group")
		}
	})
}
