package member

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

func TestDiskThatLacksTheLastProcessIsRefusedDespiteItsCounter(t *testing.T) {
	c := startTestCluster(t, 4, 10, nil)
	node := c.listNonMembers()[0]
	abandoned := node.copyDisk()
	node.restartProcess()
	c.waitUntilHealthy()
	abandoned.storeCounter = node.disk.storeCounter + 100 // It has gone on syncing without a leader.
	node.restartOn(abandoned)
	c.runFor(2 * time.Second)
	requireErrorIs(t, node.exitError, system.ErrStaleDisk)
}

func TestDiskIsAcceptedAfterManyProcessesWithoutAHeartbeat(t *testing.T) {
	c := startTestCluster(t, 4, 10, nil)
	node := c.listNonMembers()[0]
	const restartCount = 32 // twice the number of incarnations that a disk stores
	for range restartCount {
		previousIncarnations := node.disk.incarnations
		node.restartProcess()
		for slices.Equal(node.disk.incarnations, previousIncarnations) {
			c.runFor(100 * time.Microsecond)
			requireEqual(t, "the node's exit error", node.exitError, nil)
		}
	}
	c.waitUntilHealthy()
}
