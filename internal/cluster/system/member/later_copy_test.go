package member

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

func TestRestoreWithALaterCopyOfANonVoterWaitsForARecovery(t *testing.T) {
	c := startTestCluster(t, 7, 10, nil)
	c.checker = nil // The restore gives up committed entries.
	c.runFor(time.Second)
	later, restarted := c.listNonMembers()[0], c.listNonMembers()[1]
	var backups []testDisk
	for _, node := range c.nodes {
		backups = append(backups, node.copyDisk())
	}
	for range 10 {
		restarted.restartProcess()
		c.runFor(2 * time.Second)
	}
	later.disk.view = later.process.agent.GetView() // A server saves it at each start.
	backups[later.id-1] = later.copyDisk()
	for _, node := range c.nodes {
		node.killProcess()
	}
	c.runFor(time.Second)
	for i, node := range c.nodes {
		node.restartOn(backups[i])
	}
	c.runFor(15 * time.Second)
	requireEqual(t, "whether the group has a leader", c.findLeader() != nil, false)
	isStale := func(node *testNode) bool { return errors.Is(node.exitError, system.ErrStaleDisk) }
	requireEqual(t, "whether a voter has found its disk to be old", slices.ContainsFunc(c.nodes, isStale), true)
	requireErrorIs(t, later.exitError, nil)
	requireEqual(t, "whether the later copy is live", later.process.agent.IsLive(), false)
}
