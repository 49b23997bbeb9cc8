package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestKnownIssueSnapshotCollectsHeldHistory(t *testing.T) {
	t.Parallel()
	p := newCompactingParameters()
	p.node.Store.Retention = 5 * time.Second
	runScenario(t, p, func(s *scenario) {
		s.writeFor(5 * time.Second)
		timestamp := s.follower.getReplicaStatus(0).ClosedTimestamp
		s.isolateMachine(s.follower, allChannels, 40*time.Second)
		for range 30 {
			s.startPut(s.holder, 0)
			s.runFor(time.Second)
		}
		isConfirmed := false
		leader := s.findProcess(s.holder.process.node.Member.GetLeader())
		leader.node.Member.SetHistoryHold(system.HoldID{1}, timestamp, time.Minute, func(err error) { isConfirmed = err == nil })
		s.requireEvent(4*time.Second, "the confirmation of the hold", func() bool { return isConfirmed })
		oracle.Require(s.follower.getReplicaStatus(0).CollectionThreshold <= timestamp, "%v has collected timestamp %d before the hold", s.follower, timestamp)
		s.requireEvent(30*time.Second, "the catch-up of the follower", s.hasFollowerCaughtUp)
		var violation error
		if threshold := s.follower.getReplicaStatus(0).CollectionThreshold; threshold > timestamp {
			violation = fmt.Errorf("the follower's collection threshold is %v above the held timestamp", threshold.Sub(timestamp))
		}
		testkit.RequireKnownIssue(t, violation)
	})
}
