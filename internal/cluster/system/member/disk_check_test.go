package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog/memlog"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func (n *testNode) restartOn(disk testDisk) {
	n.killProcess()
	n.disk = disk
	n.startProcess()
}

func (n *testNode) restartProcess() {
	n.killProcess()
	n.startProcess()
}

// overrideWaits starts a replacement and decommissions the lost nodes, if the wait for them prevents a leader.
func (c *testCluster) overrideWaits(lost ...*testNode) {
	c.t.Helper()
	if c.runFor(2 * time.Second); c.findLeader() != nil {
		return
	}
	for _, node := range lost {
		c.requestJoin(node.identity.Region)
		if _, err := c.requestMembership(node, meta.MembershipDecommissioning); !isNotLeader(err) {
			testkit.RequireNoError(c.t, err)
		}
	}
}

// requireWait requires that the group stays without a leader, and that waiting names awaited.
func (c *testCluster) requireWait(waiting, awaited *testNode) {
	c.t.Helper()
	c.runFor(15 * time.Second)
	requireEqual(c.t, "whether the group has a leader", c.findLeader() != nil, false)
	requireEqual(c.t, "the awaited nodes", fmt.Sprint(waiting.process.member.ListAwaitedNodes()), fmt.Sprint([]meta.NodeID{awaited.id}))
}

// commitWithout commits a history hold while lagging is cut off, and returns a check that a leader still has it.
func (c *testCluster) commitWithout(lagging ...*testNode) (requireKept func()) {
	c.t.Helper()
	c.isolateNodes(lagging...)
	testkit.RequireNoError(c.t, c.renewHold(c.createHold(7), time.Hour))
	return func() {
		c.t.Helper()
		requireEqual(c.t, "the history hold", c.getState().Collection.GetLowestHold(), 7)
	}
}

func TestOldDiskOfANonMemberIsRefused(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	node := c.listNonMembers()[0]
	backup := node.copyDisk()
	c.runFor(2 * time.Second)
	node.restartOn(backup)
	for range 10 {
		c.runFor(200 * time.Millisecond)
		node.restartProcess()
	}
	agent := node.process.agent
	c.runFor(2 * time.Second)
	requireErrorIs(t, node.exitError, system.ErrStaleDisk)
	requireEqual(t, "the epoch that the process held", agent.GetLiveness().Epoch, 0)
	requireEqual(t, "the disk counter", node.disk.storeCounter, backup.storeCounter)
	requireEqual(t, "whether the copy is retired", node.requestRetirement(), true)
	requireEqual(t, "whether the ID is written off", c.getState().GetNode(node.id).GetRecord().IsRevocationEffective(), true)
}

func TestOldDiskWaitsForTheOnlyVerifier(t *testing.T) {
	for _, isBeforeMembership := range []bool{false, true} {
		t.Run(fmt.Sprintf("copied before the membership %t", isBeforeMembership), func(t *testing.T) {
			c := startTestCluster(t, 3, 10, nil)
			verifier, restored, lagging := c.getLeaderNode(), c.listFollowers()[0], c.listFollowers()[1]
			backup := restored.copyDisk()
			if isBeforeMembership {
				backup.systemLog = memlog.New()
			}
			requireKept := c.commitWithout(lagging)
			verifier.killProcess()
			restored.restartOn(backup)
			c.runFor(time.Second)
			c.isBlocked = nil
			if !isBeforeMembership {
				c.requireWait(restored, verifier)
			}
			verifier.startProcess()
			requireKept()
		})
	}
}

// The verifier answers, and is gone again before the restored member has caught up.
func TestOldDiskVotesOnlyForTheLogOfItsVerifier(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	verifier, restored, lagging := c.getLeaderNode(), c.listFollowers()[0], c.listFollowers()[1]
	backup := restored.copyDisk()
	requireKept := c.commitWithout(lagging)
	verifier.killProcess()
	restored.killProcess()
	c.runFor(time.Second)
	c.isBlocked = func(from, to meta.NodeID) bool { return from == verifier.id && to == lagging.id }
	verifier.startProcess()
	restored.disk = backup
	restored.startProcess()
	c.waitUntil("the check has passed", time.Second, func() bool { return !restored.process.member.guard.IsAwaitingVerifiers() })
	verifier.killProcess()
	c.isBlocked = nil
	c.requireWait(restored, verifier)
	verifier.startProcess()
	requireKept()
}

func TestLeaderThatCountsALostAcknowledgementIsDeposed(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	restored, term := c.listFollowers()[0], c.findLeader().getAppliedTerm()
	backup := restored.copyDisk()
	c.runFor(2 * time.Second)
	backup.storeCounter = restored.disk.storeCounter + 1 // Only the system log is old.
	restored.restartOn(backup)
	c.runFor(5 * time.Second)
	c.waitUntilHealthy()
	requireEqual(t, "whether the term has changed", c.findLeader().getAppliedTerm() > term, true)
	requireEqual(t, "whether the check has ended", !restored.process.member.guard.IsChecking(), true)
}

func TestRestartDoesNotDeposeTheLeader(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	term := c.findLeader().getAppliedTerm()
	for _, node := range c.listFollowers() {
		node.restartProcess()
		c.runFor(2 * time.Second)
		requireEqual(t, "whether the check has ended", !node.process.member.guard.IsChecking(), true)
	}
	requireEqual(t, "the term", c.findLeader().getAppliedTerm(), term)
}

func TestRollingRestartWithOneVoterDown(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("%d voters", nodeCount), func(t *testing.T) {
			c := startTestCluster(t, nodeCount, 10, nil)
			c.nodes[0].killProcess()
			c.runFor(6 * time.Second)
			for _, node := range slices.Repeat(c.nodes[1:], 2) {
				node.restartProcess()
				c.waitUntil("the check has ended", 5*time.Second, func() bool { return !node.process.member.guard.IsChecking() && node.process.agent.IsLive() })
			}
			c.nodes[0].startProcess()
			c.waitUntilHealthy()
		})
	}
}

// The copies record an exclusion that has ended since.
func TestOldExclusionIsNoEvidence(t *testing.T) {
	for _, isOtherOld := range []bool{false, true} {
		t.Run(fmt.Sprintf("two old disks %t", isOtherOld), func(t *testing.T) {
			c := startTestCluster(t, 3, 10, nil)
			verifier, restored, other := c.nodes[0], c.nodes[1], c.nodes[2]
			verifier.killProcess()
			c.runFor(6 * time.Second)
			backup, otherBackup := restored.copyDisk(), other.copyDisk()
			verifier.startProcess()
			c.waitUntilHealthy()
			c.isolateNodes(other)
			c.runFor(2 * time.Second)
			requireKept := c.commitWithout(other)
			verifier.killProcess()
			restored.killProcess()
			c.runFor(time.Second)
			restored.disk = backup
			restored.startProcess()
			if c.isBlocked = nil; isOtherOld {
				other.restartOn(otherBackup)
			}
			c.requireWait(restored, verifier)
			verifier.startProcess()
			requireKept()
		})
	}
}

func TestOnlyADecommissionEndsTheWaitForALostVoter(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	lost := c.nodes[0]
	lost.killProcess()
	c.nodes[1].restartProcess()
	c.requireWait(c.nodes[1], lost)
	c.overrideWaits(lost)
	c.waitUntilHealthy()
}

func TestCutOffVoterReturnsWhileAnotherIsDown(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	c.isolateNodes(c.nodes[2])
	c.runFor(time.Minute)
	c.nodes[0].killProcess()
	c.runFor(time.Second)
	c.isBlocked = nil
	c.waitUntil("the node is live", 5*time.Second, c.nodes[2].process.agent.IsLive)
}

func TestDeadVoterReturnsAfterAnotherIsLost(t *testing.T) {
	c := startTestCluster(t, 3, 10, useShortDeadTimeout)
	lost, remaining := c.nodes[0], c.nodes[1]
	c.isolateNodes(c.nodes[2])
	c.runFor(time.Minute)
	lost.killProcess()
	c.runFor(time.Second)
	c.isBlocked = nil
	c.requireWait(remaining, lost)
	c.overrideWaits(lost)
	c.waitUntilHealthy()
}

func TestDiskCheckPassesAlthoughTheRecoveredVotersHaveLeft(t *testing.T) {
	c := startTestCluster(t, 5, 10, nil)
	c.enableRanges()
	absent := c.nodes[2]
	absent.killProcess()
	for _, node := range c.nodes[3:] {
		_, err := c.setMembership(node, meta.MembershipDecommissioning)
		testkit.RequireNoError(t, err)
	}
	c.waitUntil("the group has three voters", time.Minute, func() bool { return len(c.listVoters()) == 3 })
	c.runFor(time.Second)
	for _, node := range c.nodes {
		node.killProcess()
	}
	for _, node := range c.nodes[:3] {
		node.startProcess()
	}
	c.waitUntil("the node is live", 10*time.Second, absent.process.agent.IsLive)
}

func TestSoleVoterWaitsForNodesThatHadNotStartedWhenItsDiskWasCopied(t *testing.T) {
	c := newTestCluster(t, 1, 3, 10, nil)
	c.runFor(time.Second)
	first := c.nodes[0]
	backup := first.copyDisk()
	c.startAll()
	c.waitUntilHealthy()
	c.isolateNodes(first)
	first.restartOn(backup)
	c.runFor(5 * time.Second)
	requireEqual(t, "the awaited nodes", fmt.Sprint(first.process.member.ListAwaitedNodes()), "[2 3]")
}

func TestJoinRequestEndsTheWaitForANodeThatHasNeverStarted(t *testing.T) {
	c := newTestCluster(t, 1, 2, 10, nil)
	c.runFor(time.Second)
	first := c.nodes[0]
	first.restartProcess()
	c.requireWait(first, c.nodes[1])
	first.process.member.Join(c.nodes[1].identity, func(system.JoinResult, error) {})
	c.waitUntil("the group has a leader", 5*time.Second, func() bool { return c.findLeader() != nil })
}

func TestExcludedVoterReturnsAfterTheThirdHasLostItsState(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	excluded, third := c.listFollowers()[0], c.listFollowers()[1]
	excluded.killProcess()
	c.runFor(6 * time.Second)
	third.killProcess()
	third.disk.systemLog = memlog.New()
	third.startProcess()
	c.runFor(5 * time.Second)
	excluded.startProcess()
	c.waitUntil("the node is live", 15*time.Second, excluded.process.agent.IsLive)
}
