package member

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// After an override, the stopped node's ID can belong to a later one.
func TestOtherStoreDoesNotTakeOverANodeID(t *testing.T) {
	c := startTestCluster(t, 4, 10, nil)
	node := c.listNonMembers()[0]
	owner, disk := node.identity, node.copyDisk()
	node.identity = c.newIdentity(owner.Region, "stopped:7400")
	disk.storeCounter += 1000
	node.restartOn(disk)
	c.runFor(5 * time.Second)
	requireEqual(t, "the recorded address", c.getState().GetNode(node.id).Identity.Address, owner.Address)
	requireErrorIs(t, node.exitError, system.ErrDuplicateNode)
}

// The disks may be block-level copies, whose originals run elsewhere.
func TestMajorityAtNewAddressesElectsNoLeader(t *testing.T) {
	for movedCount := 1; movedCount <= 3; movedCount++ {
		c := startTestCluster(t, 3, 10, nil)
		for i, node := range c.nodes {
			if node.killProcess(); i < movedCount {
				node.identity.Address = "moved-" + node.identity.Address
			}
		}
		c.startAll()
		c.runFor(20 * time.Second)
		requireEqual(t, fmt.Sprint("whether a leader exists with ", movedCount, " moved nodes"), c.findLeader() != nil, movedCount == 1)
		requireEqual(t, "whether the first moved node is live", c.nodes[0].process.agent.IsLive(), movedCount == 1)
	}
}

func TestLaggingMemberAcceptsNodesThatHaveMovedTwice(t *testing.T) {
	c := startTestCluster(t, 5, 10, nil)
	c.nodes[4].killProcess()
	c.runFor(6 * time.Second)
	for range 2 {
		for _, node := range c.nodes[:4] {
			node.identity.Address = "moved-" + node.identity.Address
			node.restartProcess()
			c.waitUntilHealthy()
		}
	}
	for _, node := range c.nodes {
		node.restartProcess()
	}
	c.waitUntilHealthy()
	for _, node := range c.nodes {
		requireErrorIs(t, node.exitError, nil)
	}
}

func TestDivergenceReportEndsNoWaitOfMembersThatLackNodeRecords(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	verifier, restored, joined := c.loseVerifierOfAJoin()
	restored.process.member.ReportDivergence(verifier.id)
	c.requireWait(restored, verifier)
	verifier.startProcess()
	c.waitUntil("the joined node is live", 10*time.Second, joined.process.agent.IsLive)
}
