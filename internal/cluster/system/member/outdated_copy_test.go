package member

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

func TestOldCopiesAtOtherAddressesElectNoLeader(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	lagging, copied := c.listFollowers()[0], []*testNode{c.getLeaderNode(), c.listFollowers()[1]}
	disks := []testDisk{copied[0].copyDisk(), copied[1].copyDisk()}
	addresses := []string{"first-copy:7400", "second-copy:7400"}
	swapMachines := func() {
		for i, node := range copied {
			node.disk, disks[i] = disks[i], node.disk
			node.identity.Address, addresses[i] = addresses[i], node.identity.Address
			node.startProcess()
		}
	}
	c.runFor(2 * time.Second)
	requireKept := c.commitWithout(lagging)
	for _, node := range copied {
		node.killProcess()
	}
	c.runFor(time.Second)
	c.isBlocked = nil
	swapMachines()
	// Without their agents' requests, the copies stay up for long enough to vote.
	for _, node := range copied {
		node.process.agentBlockedUntil = c.now.Add(5 * time.Second)
	}
	c.runFor(10 * time.Second)
	for _, node := range copied {
		requireErrorIs(t, node.exitError, system.ErrStaleDisk)
	}
	swapMachines()
	requireKept()
}
