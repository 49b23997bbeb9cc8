package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// A drain leaves that membership in place, so such a node may have been approved for a stop.
func TestStopCheckCountsADecommissioningNodeAsStopped(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(6), func(s *scenario) {
		member := s.findSystemLeader().node.Member
		requireStopCheck := func(expected bool) {
			isAnswered := false
			member.CheckStop(s.otherFollower.disk.nodeID, nil, func(isNeeded bool, err error) {
				oracle.Require(err == nil && isNeeded == expected, "the node is needed: %t, with error %v; expected %t", isNeeded, err, expected)
				isAnswered = true
			})
			s.requireEvent(time.Second, "the answer", func() bool { return isAnswered })
		}
		requireStopCheck(false)
		isSet := false
		member.SetMembership(s.follower.disk.nodeID, meta.MembershipDecommissioning, func(_ system.NodeSummary, err error) {
			oracle.Require(err == nil, "the decommission: %v", err)
			isSet = true
		})
		s.requireEvent(time.Second, "the decommission", func() bool { return isSet })
		requireStopCheck(true)
	})
}
