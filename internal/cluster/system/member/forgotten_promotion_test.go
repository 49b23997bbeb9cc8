package member

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
)

// Only the restarted follower knows that the learner's promotion has committed, from a report of the leader's previous process.
// It votes only for the learner's longer log, so the learner must learn that it is a voter.
func TestGroupElectsALearnerWhosePromotionTheLeaderHasForgotten(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	leader, follower, lost := c.getLeaderNode(), c.listFollowers()[0], c.listFollowers()[1]
	hasLoggedPromotion := func(node *testNode) bool {
		return slices.ContainsFunc(node.getReplica().listUnappliedEntries(), func(entry raftpb.Entry) bool { return entry.Type == raftpb.EntryConfChangeV2 })
	}
	lost.killProcess()
	learner := c.joinNode(lost.identity.Region, lost.identity.Address)
	c.waitUntil("the leader has logged the promotion", time.Minute, func() bool { return hasLoggedPromotion(leader) })
	follower.syncDelay = 300 * time.Millisecond
	c.waitUntil("the follower has logged the promotion", time.Second, func() bool { return hasLoggedPromotion(follower) })

	leader.stalledUntil = c.now.Add(time.Hour)
	maxSyncedIndex := leader.getReplica().getLastIndex()
	c.isBlocked = func(_, to meta.NodeID) bool { return to == follower.id }
	proposeHold(leader.process.member)
	c.waitUntil("the learner has a later entry", time.Second, func() bool { return learner.getReplica().getLastIndex() > maxSyncedIndex })
	c.isBlocked = func(from, _ meta.NodeID) bool { return from == leader.id }
	c.waitUntil("the leader has applied the promotion", time.Second, func() bool { return leader.getReplica().voters.IsJoint() })

	follower.syncDelay = leader.syncDelay
	follower.restartOn(follower.copyDisk())
	c.isBlocked = func(from, to meta.NodeID) bool { return from == leader.id && to == learner.id }
	isReportSent := false
	c.interceptMessage = func(from, to meta.NodeID, channel meta.Channel, payload []byte) bool {
		if from == leader.id && to == follower.id && channel == meta.ChannelSystemRaft {
			message, err := protocol.DecodeMemberMessage(payload)
			isReportSent = isReportSent || err == nil && message.Report.Voters.IsJoint()
		}
		return false
	}
	c.waitUntil("the leader has reported the promotion to the follower", time.Second, func() bool { return isReportSent })
	leader.stalledUntil = 0
	leader.restartOn(leader.copyDisk())
	c.isBlocked = nil
	for _, node := range []*testNode{leader, follower, learner} {
		requireEqual(t, "whether the promotion is logged and unapplied", hasLoggedPromotion(node), true)
	}

	c.requireWait(follower, lost)
	c.overrideWaits(lost)
	c.waitUntil("the group has a leader", 15*time.Second, func() bool { return c.findLeader() != nil })
	c.waitUntilHealthy()
}
