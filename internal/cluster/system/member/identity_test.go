package member

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

func TestOldCopyAtAnotherAddressDoesNotRevokeItsNode(t *testing.T) {
	t.Run("system voter", func(t *testing.T) {
		c := startTestCluster(t, 3, 10, nil)
		checkCopyAtAnotherAddress(t, c, c.listFollowers()[0])
	})
	// A follower would otherwise stop the copy before the leader has to.
	t.Run("node that reaches only the leader", func(t *testing.T) {
		c := startTestCluster(t, 9, 10, nil)
		node, leader := c.listNonMembers()[0], c.getLeaderNode()
		c.isBlocked = func(from, to meta.NodeID) bool { return from == node.id && to != leader.id }
		checkCopyAtAnotherAddress(t, c, node)
	})
}

func checkCopyAtAnotherAddress(t *testing.T, c *testCluster, node *testNode) {
	t.Helper()
	backup, address := node.copyDisk(), node.identity.Address
	c.runFor(2 * time.Second)
	node.killProcess()
	current := node.disk

	node.identity.Address = "copy:7400"
	node.restartOn(backup)
	c.runFor(10 * time.Second)
	copyError := node.exitError
	requireEqual(t, "whether the copy is retired", node.requestRetirement(), true)

	node.identity.Address = address
	node.restartOn(current)
	c.runFor(10 * time.Second)
	requireEqual(t, "the membership", c.getState().GetNode(node.id).Membership, meta.MembershipActive)
	requireEqual(t, "whether the current disk is live", node.process != nil && node.process.agent.IsLive(), true)
	requireErrorIs(t, copyError, system.ErrStaleDisk)
}

func TestDivergenceReportEndsWhenTheNodeAnswers(t *testing.T) {
	for _, nodeCount := range []int{3, 9} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			c := startTestCluster(t, nodeCount, 10, nil)
			node := c.nodes[0]
			for _, other := range c.nodes[1:] {
				other.process.member.ReportDivergence(node.id)
			}
			c.runFor(5 * time.Second)
			node.killProcess()
			c.runFor(10 * time.Second)
			requireEqual(t, "the membership", c.getState().GetNode(node.id).Membership, meta.MembershipActive)
		})
	}
}

func TestJoinAtTheAddressOfARunningNodeDoesNotReplaceIt(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	node := c.listFollowers()[0]
	epoch := node.getEpoch()
	c.joinNode(node.identity.Region, node.identity.Address).killProcess()
	c.runFor(3 * time.Second)
	requireEqual(t, "the epoch", node.getEpoch(), epoch)
	node.killProcess()
	c.runFor(10 * time.Second)
	requireEqual(t, "isDead after 10 s", c.getState().GetNode(node.id).IsDead, false)
}

func TestMemberWithoutANodeRecordIsAnError(t *testing.T) {
	c := startTestCluster(t, 1, 10, nil)
	c.findLeader().group.ProposeConfigChange(raftpb.ConfChange{Type: raftpb.ConfChangeAddNode, NodeID: uint64(state.NewMemberID(7, 100))})
	c.runFor(5 * time.Second)
	requireErrorIs(t, c.nodes[0].exitError, errUnknownMember)
}

func TestLearnerThatIsRemovedBeforeItsSnapshotLeaves(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted ", isRestarted), func(t *testing.T) {
			c := startTestCluster(t, 9, 10, nil)
			node, l := c.listNonMembers()[0], c.findLeader()
			// The leader removes a learner that it does not need at its next tick, so the message that creates the replica is its last.
			id := state.NewMemberID(node.id, l.state.ViewVersion)
			l.group.ProposeConfigChange(raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode, NodeID: uint64(id)})
			c.waitUntil("the learner is added", time.Second, func() bool { return l.state.GetNode(node.id).MemberID == id })
			c.isBlocked = func(from, _ meta.NodeID) bool { return from == node.id }
			c.waitUntil("the learner is removed", 2*time.Second, func() bool { return node.getReplica() != nil && l.state.GetNode(node.id).MemberID == 0 })
			requireEqual(t, "whether the learner has a snapshot", node.process.member.hasState(), false)
			c.runFor(100 * time.Millisecond)
			if c.isBlocked = nil; isRestarted {
				node.restartProcess()
			}
			c.waitUntil("the learner has left", 10*time.Second, func() bool { return node.getReplica() == nil })
		})
	}
}
