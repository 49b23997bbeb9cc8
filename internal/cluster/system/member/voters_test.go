package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// runThroughChanges stops within a millisecond of the leader's changeCount-th membership change from now.
func (c *testCluster) runThroughChanges(leader *testNode, changeCount int) {
	c.t.Helper()
	describeMembers := func() string { return fmt.Sprint(leader.getReplica().state.GetSnapshotMetadata().ConfState) }
	deadline := c.now.Add(time.Minute)
	for range changeCount {
		for members := describeMembers(); members == describeMembers(); c.runFor(time.Millisecond) {
			if c.now > deadline {
				c.t.Fatalf("the leader has applied fewer than %d membership changes", changeCount)
			}
		}
	}
}

// requireSurvival lets the leader reach only informed for a while, then crashes all nodes, and restarts all but lost,
// which the operator decommissions.
func (c *testCluster) requireSurvival(leader, informed, lost *testNode) {
	c.t.Helper()
	c.isBlocked = func(from, to meta.NodeID) bool { return from == leader.id && to != informed.id }
	c.runFor(500 * time.Millisecond)
	for _, node := range c.nodes {
		node.killProcess()
	}
	c.runFor(time.Second)
	c.isBlocked = nil
	for _, node := range c.nodes {
		if node != lost {
			node.startProcess()
		}
	}
	c.overrideWaits(lost)
	c.waitUntil("the group has a leader", time.Minute, func() bool { return c.findLeader() != nil })
}

// startSwap makes node 4 succeed node 1, which is in the same region. It returns the leader, which is neither.
func (c *testCluster) startSwap() *testNode {
	c.t.Helper()
	first := c.nodes[0]
	first.process.member.StartDraining()
	c.waitUntil("node 1 has handed over", time.Minute, func() bool { return c.getLeaderNode() != first })
	first.process.member.isDraining = false
	_, err := c.setMembership(first, meta.MembershipDecommissioning)
	testkit.RequireNoError(c.t, err)
	return c.getLeaderNode()
}

func TestSwapOfAVoterSurvivesALostDiskAfterEachStep(t *testing.T) {
	const nodeCount, stepCount = 4, 4
	for i := range stepCount * nodeCount * nodeCount {
		step, informed, lost := 1+i/nodeCount/nodeCount, i/nodeCount%nodeCount, i%nodeCount
		t.Run(fmt.Sprintf("step %d informed %d lost %d", step, informed+1, lost+1), func(t *testing.T) {
			c := startTestCluster(t, nodeCount, 10, nil)
			leader := c.startSwap()
			c.runThroughChanges(leader, step)
			c.requireSurvival(leader, c.nodes[informed], c.nodes[lost])
		})
	}
}

// No member restarts, so no verifier report brings the commit index.
func TestSwapOfAVoterSurvivesALostLeaderAfterEachStep(t *testing.T) {
	const nodeCount, stepCount = 4, 4
	for i := range stepCount * nodeCount {
		step, informed := 1+i/nodeCount, i%nodeCount
		t.Run(fmt.Sprintf("step %d informed %d", step, informed+1), func(t *testing.T) {
			c := startTestCluster(t, nodeCount, 10, nil)
			leader := c.startSwap()
			c.runThroughChanges(leader, step)
			c.isBlocked = func(from, to meta.NodeID) bool { return from == leader.id && to != c.nodes[informed].id }
			c.runFor(500 * time.Millisecond)
			leader.killProcess()
			c.waitUntil("the group has a leader", time.Minute, func() bool { return c.findLeader() != nil })
		})
	}
}

func TestPromotedMemberWithTheLongestLogLearnsThatItVotes(t *testing.T) {
	c := startTestCluster(t, 4, 10, nil)
	c.maxJitter = 0 // A member would reject a promotion that has overtaken the previous entry.
	leader, promoted := c.startSwap(), c.nodes[3]
	c.waitUntil("the swap is proposed", time.Minute, leader.getReplica().hasProposedJointChange)
	// All members get the promotion. Only the new one gets the next entry, and only the others get the commit index.
	promotionIndex := leader.getReplica().getLastIndex()
	for _, node := range c.nodes[:3] {
		if node != leader {
			node.stalledUntil = c.now.Add(300 * time.Millisecond)
		}
	}
	c.isBlocked = func(from, to meta.NodeID) bool { return from == leader.id && to != promoted.id }
	c.waitUntil("the new member has a later entry", time.Second, func() bool { return promoted.getReplica().getLastIndex() > promotionIndex })
	c.isBlocked = func(from, _ meta.NodeID) bool { return from == leader.id }
	c.waitUntil("the leader has applied the promotion", time.Second, func() bool { return leader.getReplica().voters.IsJoint() })
	c.runFor(50 * time.Millisecond)
	c.isBlocked = func(from, to meta.NodeID) bool { return to == leader.id || from == leader.id && to == promoted.id }
	c.runFor(400 * time.Millisecond)
	if old := c.nodes[0].getReplica(); !old.voters.IsJoint() || promoted.getReplica().voters.IsJoint() || old.getLastIndex() >= promoted.getReplica().getLastIndex() {
		t.Fatalf("expected only the old voters to apply the promotion, and the new one to have the longest log\n%s", c.describeNodes())
	}
	leader.killProcess()
	c.waitUntil("the group has a leader", time.Minute, func() bool { return c.findLeader() != nil })
}

func (r *replica) hasProposedJointChange() bool {
	entries := r.listUnappliedEntries()
	return slices.ContainsFunc(entries, func(entry raftpb.Entry) bool { return entry.Type == raftpb.EntryConfChangeV2 })
}

func TestFormingGroupSurvivesTheLossOfANewMemberAfterEachStep(t *testing.T) {
	const nodeCount, stepCount = 3, 4
	for i := range stepCount * (nodeCount - 1) {
		step, lost := 1+i/(nodeCount-1), 1+i%(nodeCount-1)
		t.Run(fmt.Sprintf("step %d lost %d", step, lost+1), func(t *testing.T) {
			c := newTestCluster(t, 1, nodeCount, 10, nil)
			c.startAll()
			c.runThroughChanges(c.nodes[0], step)
			c.requireSurvival(c.nodes[0], c.nodes[lost], c.nodes[lost])
		})
	}
}
