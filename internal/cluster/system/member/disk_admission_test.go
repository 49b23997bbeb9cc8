package member

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

func (n *testNode) openBootMarker() *restartcheck.BootMarker {
	if n.markerState == nil {
		return nil
	}
	return restartcheck.NewBootMarker(*n.markerState, func(state restartcheck.MarkerState) { *n.markerState = state })
}

func startClusterWithBootMarkers(t *testing.T, nodeCount int) *testCluster {
	t.Helper()
	c := startTestCluster(t, nodeCount, 10, nil)
	for _, node := range c.nodes {
		node.markerState = &restartcheck.MarkerState{}
		node.restartProcess()
	}
	c.waitUntilHealthy()
	c.runFor(time.Second)
	return c
}

// requestRetirement asks all members for up to 20 s, as a server on a copy does, and reports whether one has permitted it.
func (n *testNode) requestRetirement() (isRetired bool) {
	c := n.cluster
	request := system.RetireRequest{NodeID: n.id, Address: n.identity.Address, AcknowledgedCounter: n.disk.acknowledgedCounter}
	for deadline := c.now.Add(20 * time.Second); !isRetired && c.now < deadline; c.runFor(500 * time.Millisecond) {
		for _, other := range c.nodes {
			if other.process != nil {
				other.process.member.RetireCopy(request, func(err error) { isRetired = isRetired || err == nil })
			}
		}
	}
	return isRetired
}

// The third voter's epoch outlasts that of the restored node.
func TestCopyIsRetiredOnlyOnceAllGroupsHaveAMajorityWithoutIt(t *testing.T) {
	c := startTestCluster(t, 4, 10, nil)
	restored, failed := c.listNonMembers()[0], c.nodes[2]
	backup := restored.copyDisk()
	c.runFor(3 * time.Second)
	restored.restartOn(backup)
	c.runFor(2 * time.Second)
	requireErrorIs(t, restored.exitError, system.ErrStaleDisk)
	failed.killProcess()
	requireEqual(t, "whether the copy is retired", restored.requestRetirement(), false)
	requireEqual(t, "whether its ID is revoked", c.getState().GetNode(restored.id).IsRevoked(), false)
	failed.startProcess()
	requireEqual(t, "whether the copy is retired", restored.requestRetirement(), true)
	requireEqual(t, "whether its ID is revoked", c.getState().GetNode(restored.id).IsRevoked(), true)
}

func TestCopyIsNotRetiredWhileARangeMayHavePromotedItUnlisted(t *testing.T) {
	second := startSoleVoterOfTwoNodes(t).nodes[1]
	second.killProcess()
	requireEqual(t, "whether the copy is retired", second.requestRetirement(), false)
}

func TestLaterDiskStopsRolledBackVoters(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		c := startTestCluster(t, 7, 10, nil)
		c.checker = nil // The rollback gives up committed entries.
		later, voters := c.listNonMembers()[0], c.listVoters()
		var backups []testDisk
		for _, node := range voters {
			backups = append(backups, node.copyDisk())
		}
		c.runFor(2 * time.Second)
		for _, node := range voters {
			node.killProcess()
		}
		if c.runFor(time.Second); isRestarted {
			later.restartProcess()
		}
		for i, node := range voters {
			node.restartOn(backups[i])
		}
		c.runFor(10 * time.Second)
		requireErrorIs(t, later.exitError, nil)
		requireEqual(t, "whether the group has a leader", c.findLeader() != nil, false)
		stopped := slices.DeleteFunc(voters, func(node *testNode) bool { return node.process != nil })
		requireEqual(t, "the number of stopped voters", len(stopped), 3)
		c.requireWaitingCopy(stopped[0])
	}
}

func TestDeposedLeaderTakesNoDiskForAhead(t *testing.T) {
	c := startTestCluster(t, 7, 10, nil)
	deposed, node := c.getLeaderNode(), c.listNonMembers()[0]
	c.isBlocked = func(from, to meta.NodeID) bool { return from == deposed.id && to != node.id || to == deposed.id }
	// The counter is one that a successor could have acknowledged.
	heartbeat := protocol.Request{Origin: node.id, IsHeartbeat: true, Heartbeat: node.process.decodeLastHeartbeat(), AcknowledgedCounter: node.disk.storeCounter + 1}
	deposed.process.systemLoop.runTask(func() { deposed.process.member.HandleRequest(node.id, heartbeat.EncodeRequest()) })
	c.runFor(5 * time.Second)
	requireErrorIs(t, deposed.exitError, nil)
	requireErrorIs(t, node.exitError, nil)
}

func TestRestartWithinABootWaitsForNoCutOffVoter(t *testing.T) {
	c := startClusterWithBootMarkers(t, 5)
	c.isolateNodes(c.nodes[:2]...)
	c.runFor(20 * time.Second)
	c.nodes[4].restartProcess()
	c.waitUntil("the restarted voter is live", 10*time.Second, c.nodes[4].process.agent.IsLive)
}

func TestVoterThatFailedFirstReturnsWithinABootWithoutTheSecond(t *testing.T) {
	c := startClusterWithBootMarkers(t, 3)
	for _, node := range c.nodes[1:] {
		node.killProcess()
		c.runFor(20 * time.Second)
	}
	c.nodes[1].startProcess()
	c.waitUntil("the restarted voter is live", 10*time.Second, c.nodes[1].process.agent.IsLive)
}

func TestRollbackWithinABootWaitsForTheVerifier(t *testing.T) {
	c := startClusterWithBootMarkers(t, 3)
	verifier, restored, lagging := c.getLeaderNode(), c.listFollowers()[0], c.listFollowers()[1]
	backup := restored.copyDisk()
	requireKept := c.commitWithout(lagging)
	verifier.killProcess()
	c.isBlocked = nil
	restored.restartOn(backup)
	c.requireWait(restored, verifier)
	verifier.startProcess()
	requireKept()
}
