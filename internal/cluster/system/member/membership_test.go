package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func useShortDeadTimeout(config *system.Config) { config.DeadNodeTimeout = 10 * time.Second }

func (c *testCluster) setMembership(node *testNode, membership meta.Membership) (system.NodeSummary, error) {
	c.t.Helper()
	return callLeader(c, func(m *Member, done func(system.NodeSummary, error)) { m.SetMembership(node.id, membership, done) })
}

func (c *testCluster) getSummary() system.Summary {
	c.t.Helper()
	summary, err := callLeader(c, (*Member).GetSummary)
	testkit.RequireNoError(c.t, err)
	return summary
}

func (c *testCluster) waitUntilRemoved(node *testNode) {
	c.t.Helper()
	c.waitUntil("the node is removed", time.Minute, func() bool { return c.getState().GetNode(node.id).Membership == meta.MembershipRemoved })
}

func TestGroupGrowsToItsSize(t *testing.T) {
	for nodeCount, expectedVoterCount := range map[int]int{1: 1, 2: 2, 3: 3, 4: 3, 5: 5, 12: 5} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			c := startTestCluster(t, nodeCount, 10, nil)
			voters := c.listVoters()
			requireEqual(t, "the voter count", len(voters), expectedVoterCount)
			requireEqual(t, "the member count", len(c.nodes[0].disk.view.ListMembers()), expectedVoterCount)
			countByRegion := make(map[meta.Region]int)
			for _, node := range voters {
				if countByRegion[node.identity.Region]++; countByRegion[node.identity.Region] > max(1, len(voters)/2) {
					t.Fatalf("region %s has a majority of %d voters", node.identity.Region, len(voters))
				}
			}
		})
	}
}

func TestGroupIsFormingUntilItToleratesTheLossOfItsFirstMember(t *testing.T) {
	c := newTestCluster(t, 1, 3, 10, nil)
	first := c.nodes[0]
	c.waitUntilHealthy()
	c.startAll()
	c.waitUntil("the group has formed", time.Minute, func() bool { return !first.process.member.IsGroupForming() })
	first.killProcess()
	c.requireContinuousLiveness(5*time.Second, first)
}

func TestClusterRestartsFromDisk(t *testing.T) {
	for _, test := range []struct{ nodeCount, absentCount int }{{1, 0}, {3, 0}, {3, 1}, {9, 0}, {9, 2}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := startTestCluster(t, test.nodeCount, 10, nil)
			absent := c.listVoters()[:test.absentCount]
			for _, node := range c.nodes {
				node.killProcess()
			}
			for _, node := range c.nodes {
				if !slices.Contains(absent, node) {
					node.startProcess()
				}
			}
			c.overrideWaits(absent...)
			c.waitUntilHealthy()
			for _, node := range c.nodes {
				testkit.RequireNoError(t, node.exitError)
				if node.process != nil {
					requireEqual(t, "the epoch", node.process.agent.GetLiveness().Epoch, 2)
				}
			}
		})
	}
}

func TestDeadVoterIsReplacedAndRejoins(t *testing.T) {
	c := startTestCluster(t, 9, 90, useShortDeadTimeout)
	c.enableRanges()
	target := c.listFollowers()[0]
	target.killProcess()
	c.runFor(5 * time.Second)
	requireEqual(t, "the under-replicated count", c.getSummary().UnderReplicatedCount, 30)
	requireEqual(t, "IsDead before the timeout", c.getSummary().Nodes[target.id-1].IsDead, false)
	c.waitUntil("the ranges are repaired", time.Minute, func() bool { return c.getSummary().UnderReplicatedCount == 0 })
	c.waitUntilHealthy()
	if voters := c.listVoters(); len(voters) != 5 || slices.Contains(voters, target) {
		t.Fatalf("the group has %d voters, expected 5 without node %d", len(voters), target.id)
	}

	target.startProcess()
	c.waitUntil("the node has replicas again", time.Minute, func() bool { return c.getSummary().Nodes[target.id-1].Counts.ReplicaCount >= 20 })
	requireEqual(t, "the removed replica", target.getReplica(), nil)

	// The node is added again, as a new replica, once it is the only candidate.
	for _, node := range c.listNonMembers() {
		if node != target {
			node.killProcess()
		}
	}
	c.listFollowers()[0].killProcess()
	c.waitUntil("the node votes again", time.Minute, func() bool { return slices.Contains(c.listVoters(), target) })
}

func TestThreeVotersKeepADeadOneThatHasNoReplacement(t *testing.T) {
	c := startTestCluster(t, 3, 10, useShortDeadTimeout)
	c.listFollowers()[0].killProcess()
	c.runFor(time.Minute)
	requireEqual(t, "the voter count", len(c.listVoters()), 3)
}

func TestNodeFindsTheGroupAfterAllItsMembersHaveChanged(t *testing.T) {
	c := startTestCluster(t, 15, 10, nil)
	c.enableRanges()
	absentNode := c.listNonMembers()[0]
	absentNode.killProcess()
	for _, node := range c.listVoters() {
		_, err := c.setMembership(node, meta.MembershipDecommissioning)
		testkit.RequireNoError(t, err)
		c.waitUntilRemoved(node)
	}
	c.runFor(2 * time.Second)
	absentNode.startProcess()
	c.waitUntil("the node is live", 30*time.Second, absentNode.process.agent.IsLive)
}

func TestDecommissionOfTheLeader(t *testing.T) {
	c := startTestCluster(t, 6, 60, nil)
	c.enableRanges()
	leaving := c.getLeaderNode()
	progress, err := c.setMembership(leaving, meta.MembershipDecommissioning)
	testkit.RequireNoError(t, err)
	requireEqual(t, "the replica count at the start", progress.Counts.ReplicaCount, 30)
	c.requireContinuousLiveness(15*time.Second, leaving)
	requireErrorIs(t, leaving.exitError, system.ErrDecommissioned)
	progress, err = c.setMembership(leaving, meta.MembershipDecommissioning)
	testkit.RequireNoError(t, err)
	if progress.Record.Membership != meta.MembershipRemoved || progress.Record.IsSystemMember || progress.Counts.ReplicaCount != 0 {
		t.Fatalf("the node is %+v, expected it removed and empty", progress)
	}
	requireEqual(t, "the voter count", len(c.listVoters()), 5)
	_, err = c.setMembership(leaving, meta.MembershipActive)
	requireCode(t, err, meta.CodeConditionFailed)
}

func TestDecommissionIsRefusedIfTooFewNodesRemain(t *testing.T) {
	c := startTestCluster(t, 4, 10, nil)
	_, err := c.setMembership(c.nodes[3], meta.MembershipDecommissioning)
	testkit.RequireNoError(t, err)
	_, err = c.setMembership(c.nodes[0], meta.MembershipDecommissioning)
	requireCode(t, err, meta.CodeConditionFailed)
	_, err = c.setMembership(&testNode{id: 99}, meta.MembershipDraining)
	requireCode(t, err, meta.CodeInvalidArgument)
	cancelled, err := c.setMembership(c.nodes[3], meta.MembershipActive)
	testkit.RequireNoError(t, err)
	requireEqual(t, "the membership", cancelled.Record.Membership, meta.MembershipActive)
}

func TestDrainLastsUntilRestart(t *testing.T) {
	c := startTestCluster(t, 9, 90, nil)
	c.enableRanges()
	node := c.listNonMembers()[0]
	node.runOnStore((*agent.Agent).StartDraining)
	c.waitUntil("the node has no lease", 10*time.Second, func() bool { return c.getSummary().Nodes[node.id-1].Counts.LeaseCount == 0 })
	requireEqual(t, "the membership", c.getSummary().Nodes[node.id-1].Record.Membership, meta.MembershipDraining)
	node.killProcess()
	node.startProcess()
	c.waitUntil("the leases return", 10*time.Second, func() bool { return c.getSummary().Nodes[node.id-1].Counts.LeaseCount >= 8 })
}

func TestEmptyDiskReplacesTheNodeAtItsAddress(t *testing.T) {
	c := startTestCluster(t, 3, 30, nil)
	c.enableRanges()
	old := c.getLeaderNode()
	old.killProcess()
	replacement := c.joinNode(old.identity.Region, old.identity.Address)
	c.waitUntilRemoved(old) // The default dead node timeout is longer than this wait.
	if voters := c.listVoters(); len(voters) != 3 || !slices.Contains(voters, replacement) {
		t.Fatalf("the group has %d voters, expected 3 with node %d", len(voters), replacement.id)
	}
	old.startProcess()
	c.runFor(5 * time.Second)
	requireErrorIs(t, old.exitError, system.ErrNodeReplaced)
}

func TestOnlyARunningProcessUndoesItsReplacement(t *testing.T) {
	for _, isRunning := range []bool{false, true} {
		t.Run(fmt.Sprintf("running %t", isRunning), func(t *testing.T) {
			c := startTestCluster(t, 9, 10, nil)
			old := c.listNonMembers()[0]
			old.killProcess()
			c.joinNode(old.identity.Region, old.identity.Address).killProcess()
			old.startProcess()
			if !isRunning {
				// Its first heartbeat arrives after it has exited, as if it had been delayed since before the join.
				c.waitUntil("a heartbeat is sent", time.Second, func() bool { return old.process.decodeLastHeartbeat().Heartbeat.Counter != 0 })
				old.killProcess()
			}
			c.runFor(5 * time.Second)
			old.killProcess()
			c.runFor(5 * time.Second)
			requireEqual(t, "the epoch", old.getEpoch(), 3)
			requireEqual(t, "IsDead", c.getSummary().Nodes[old.id-1].IsDead, !isRunning)
		})
	}
}

func TestLiveNodeIsRemovedOnlyOnceItsStoreIsEmpty(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	c.enableRanges()
	leaving := c.listNonMembers()[0]
	leaving.process.store.load.ReplicaCount = 1
	_, err := c.setMembership(leaving, meta.MembershipDecommissioning)
	testkit.RequireNoError(t, err)
	c.runFor(20 * time.Second)
	progress := c.getSummary().Nodes[leaving.id-1]
	requireEqual(t, "the replica count in the directory", progress.Counts.ReplicaCount, 0)
	requireEqual(t, "the membership", progress.Record.Membership, meta.MembershipDecommissioning)
	leaving.process.store.load.ReplicaCount = 0
	c.waitUntilRemoved(leaving)
}
