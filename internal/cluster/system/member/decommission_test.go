package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// requestMembership asks each running node in turn, as the admin service does, and needs no leader.
func (c *testCluster) requestMembership(node *testNode, membership meta.Membership) (summary system.NodeSummary, err error) {
	c.t.Helper()
	for _, asked := range c.nodes {
		if asked.process == nil {
			continue
		}
		isDone := false
		asked.process.member.SetMembership(node.id, membership, func(result system.NodeSummary, failure error) { summary, err, isDone = result, failure, true })
		if c.waitUntil("the command completes", time.Minute, func() bool { return isDone }); !isNotLeader(err) {
			break
		}
	}
	return summary, err
}

// requestJoin makes one attempt to join, in a group without a leader.
func (c *testCluster) requestJoin(region meta.Region) {
	identity := c.newIdentity(region, "replacement:7400")
	for _, node := range c.nodes {
		if node.process != nil {
			node.process.member.Join(identity, func(system.JoinResult, error) {})
		}
	}
}

// loseVerifier runs commit, and restarts a voter on a copy from before it, while the leader is down.
func (c *testCluster) loseVerifier(commit func(lagging *testNode)) (verifier, restored *testNode) {
	c.t.Helper()
	verifier, restored = c.getLeaderNode(), c.listFollowers()[0]
	backup := restored.copyDisk()
	commit(c.listFollowers()[1])
	verifier.killProcess()
	restored.restartOn(backup)
	c.runFor(time.Second)
	c.isBlocked = nil
	c.requireWait(restored, verifier)
	return verifier, restored
}

func TestRefusedDecommissionEndsNoWait(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	var requireKept func()
	verifier, restored := c.loseVerifier(func(lagging *testNode) { requireKept = c.commitWithout(lagging) })
	_, err := c.requestMembership(verifier, meta.MembershipDecommissioning)
	requireCode(t, err, meta.CodeConditionFailed)
	c.requireWait(restored, verifier)
	verifier.startProcess()
	requireKept()
}

func TestOverrideCannotBeUndone(t *testing.T) {
	for _, hasPowerLoss := range []bool{false, true} {
		t.Run(fmt.Sprintf("power loss %t", hasPowerLoss), func(t *testing.T) {
			c := startTestCluster(t, 3, 10, nil)
			lost, restarted := c.nodes[0], c.nodes[1]
			lost.killProcess()
			restarted.restartProcess()
			c.requireWait(restarted, lost)
			c.requestJoin(lost.identity.Region)
			_, err := c.requestMembership(lost, meta.MembershipDecommissioning)
			testkit.RequireNoError(t, err)
			if hasPowerLoss {
				restarted.killProcess()
				c.nodes[2].killProcess()
				c.runFor(time.Second)
			}
			c.startAll()
			for range 2 {
				_, err = c.requestMembership(lost, meta.MembershipActive)
				requireCode(t, err, meta.CodeConditionFailed)
				c.runFor(10 * time.Second)
			}
			requireErrorIs(t, lost.exitError, system.ErrDecommissioned)
		})
	}
}

func TestDecommissionWritesOffOnlyAnAwaitedNodeThatIsDown(t *testing.T) {
	c := startTestCluster(t, 9, 90, nil)
	leaving, waiting := c.listNonMembers()[0], c.listNonMembers()[1]
	requestMembership := func(membership meta.Membership) {
		t.Helper()
		_, err := c.setMembership(leaving, membership)
		testkit.RequireNoError(t, err)
	}
	requireRevocation := func(expected bool) {
		t.Helper()
		c.runFor(5 * time.Second)
		record, _ := waiting.process.agent.GetNode(leaving.id)
		requireEqual(t, "IsRevoked", record.IsRevocationEffective(), expected)
	}
	leaving.killProcess()
	requestMembership(meta.MembershipDecommissioning)
	requireRevocation(false)
	requestMembership(meta.MembershipActive)
	waiting.process.store.load.AwaitedNodes = []meta.NodeID{leaving.id}
	requireRevocation(false)

	// A node that fails during its decommission has not been declared lost.
	leaving.startProcess()
	c.waitUntilHealthy()
	requestMembership(meta.MembershipDecommissioning)
	requireRevocation(false)
	leaving.killProcess()
	requireRevocation(false)

	requestMembership(meta.MembershipDecommissioning)
	requireRevocation(true)
	_, err := c.setMembership(leaving, meta.MembershipActive)
	requireCode(t, err, meta.CodeConditionFailed)
	leaving.startProcess()
	requireRevocation(true)
	requireErrorIs(t, leaving.exitError, system.ErrDecommissioned)
}

func TestRevocationOfAnOldDiskCannotBeCancelled(t *testing.T) {
	c := startTestCluster(t, 9, 90, nil)
	node := c.listNonMembers()[0]
	backup := node.copyDisk()
	c.runFor(2 * time.Second)
	node.restartOn(backup)
	c.runFor(10 * time.Second)
	requireErrorIs(t, node.exitError, system.ErrStaleDisk)
	requireEqual(t, "whether the copy is retired", node.requestRetirement(), true)
	_, err := c.setMembership(node, meta.MembershipActive)
	requireCode(t, err, meta.CodeConditionFailed)
}

func TestCutOffMemberAcceptsNoDecommission(t *testing.T) {
	for _, reachesFollower := range []bool{false, true} {
		t.Run(fmt.Sprintf("reaches a follower %t", reachesFollower), func(t *testing.T) {
			c := startTestCluster(t, 4, 10, nil)
			leader, restarted := c.getLeaderNode(), c.listFollowers()[0]
			c.isBlocked = func(from, to meta.NodeID) bool {
				return to == restarted.id && (from == leader.id || !reachesFollower)
			}
			restarted.restartProcess()
			c.runFor(2 * time.Second)
			requireEqual(t, "whether the leader is awaited", slices.Contains(restarted.process.member.ListAwaitedNodes(), leader.id), true)
			var err error
			restarted.process.member.SetMembership(leader.id, meta.MembershipDecommissioning, func(_ system.NodeSummary, failure error) { err = failure })
			c.runFor(time.Second)
			requireEqual(t, "whether the request is left to the leader", isNotLeader(err), true)
		})
	}
}

func TestOverrideAssignsNoRangeIDTwice(t *testing.T) {
	c := startTestCluster(t, 4, 10, nil)
	c.checker = nil // The override gives up committed entries.
	var lostRangeID meta.RangeID
	verifier, _ := c.loseVerifier(func(lagging *testNode) {
		c.isolateNodes(lagging)
		for range 5 {
			c.getLeaderNode().process.member.proposeCommand(state.UpdateDirectoryCommand{AllocatesRangeIDs: true}, func(*state.State, error) {})
		}
		c.runFor(300 * time.Millisecond)
		lostRangeID = c.getState().NextRangeID
	})
	_, err := c.requestMembership(verifier, meta.MembershipDecommissioning)
	testkit.RequireNoError(t, err)
	firstRangeID, err := callLeader(c, func(m *Member, done func(meta.RangeID, error)) {
		m.proposeCommand(state.UpdateDirectoryCommand{AllocatesRangeIDs: true}, func(s *state.State, err error) { done(s.NextRangeID-state.RangeIDBlockSize, err) })
	})
	if err != nil || firstRangeID < lostRangeID {
		t.Fatalf("the next block starts at range %d, with error %v; expected at least %d", firstRangeID, err, lostRangeID)
	}
}

// loseVerifierOfAJoin is loseVerifier for the entry that admits a new node.
func (c *testCluster) loseVerifierOfAJoin() (verifier, restored, joined *testNode) {
	verifier, restored = c.loseVerifier(func(lagging *testNode) {
		c.isolateNodes(lagging)
		joined = c.joinNode(testRegions[0], "joined:7400")
	})
	return verifier, restored, joined
}

func TestOverrideThatWouldAssignANodeIDTwiceIsRefused(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	verifier, restored, joined := c.loseVerifierOfAJoin()
	c.requestJoin(verifier.identity.Region)
	_, err := c.requestMembership(verifier, meta.MembershipDecommissioning)
	requireCode(t, err, meta.CodeConditionFailed)
	c.requireWait(restored, verifier)
	verifier.startProcess()
	c.waitUntil("the joined node is live", 10*time.Second, joined.process.agent.IsLive)
}

func TestRegionIsDecommissionedAfterAPowerLoss(t *testing.T) {
	c := startTestCluster(t, 9, 90, nil)
	lost := c.listNodes(func(node *state.Node) bool { return node.Identity.Region == testRegions[0] })
	for _, node := range c.nodes {
		if node.killProcess(); !slices.Contains(lost, node) {
			node.startProcess()
		}
	}
	c.runFor(2 * time.Second)
	summary, err := c.requestMembership(lost[0], meta.MembershipDecommissioning)
	testkit.RequireNoError(t, err)
	requireEqual(t, "the other awaited nodes", fmt.Sprint(summary.AwaitedNodes), fmt.Sprint([]meta.NodeID{lost[1].id}))
	for _, node := range lost[1:] {
		c.waitUntil("the decommission is accepted", 10*time.Second, func() bool {
			_, err := c.requestMembership(node, meta.MembershipDecommissioning)
			if err != nil && !isNotLeader(err) {
				requireCode(t, err, meta.CodeUnavailable)
			}
			return err == nil
		})
	}
}

func TestRefusedGroupChangesNoNode(t *testing.T) {
	c := startTestCluster(t, 6, 10, nil)
	first, last := c.nodes[0], c.nodes[3]
	requireEqual(t, "the region", first.identity.Region, last.identity.Region)
	_, err := callLeader(c, func(m *Member, done func(system.NodeSummary, error)) {
		m.SetMembership(first.id, meta.MembershipDecommissioning, done, first.id, last.id)
	})
	requireCode(t, err, meta.CodeConditionFailed)
	requireEqual(t, "the membership", c.getState().GetNode(first.id).Membership, meta.MembershipActive)
	_, err = c.setMembership(first, meta.MembershipDecommissioning)
	testkit.RequireNoError(t, err)
}

func TestRefusedGroupEndsNoWait(t *testing.T) {
	c := startTestCluster(t, 4, 10, nil)
	voters := c.listVoters()
	lost, restarted := voters[0], voters[1]
	lost.killProcess()
	restarted.restartProcess()
	c.requireWait(restarted, lost)
	var err error
	restarted.process.member.SetMembership(lost.id, meta.MembershipDecommissioning, func(_ system.NodeSummary, failure error) { err = failure }, voters[2].id)
	c.runFor(time.Second)
	requireCode(t, err, meta.CodeConditionFailed)
	c.requireWait(restarted, lost)
	_, err = c.requestMembership(lost, meta.MembershipDecommissioning)
	testkit.RequireNoError(t, err)
}
