package system

import (
	"slices"
	"testing"
	"time"
)

func TestRestoreWithALaterCopyOfANonVoter(t *testing.T) {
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
	allocatedEnd := c.getState().nextRangeID
	later.disk.view = later.process.agent.GetView() // A server saves it at each start.
	backups[later.id-1] = later.copyDisk()
	for _, node := range c.nodes {
		node.killProcess()
	}
	c.runFor(time.Second)
	for i, node := range c.nodes {
		node.restartOn(backups[i])
	}
	c.runFor(5 * time.Second)
	for _, node := range c.nodes {
		if rangeID, _ := node.process.agent.AllocateRangeID(); rangeID < allocatedEnd {
			t.Errorf("node %d has range ID %d, although those below %d have been allocated", node.id, rangeID, allocatedEnd)
		}
	}
	if actual, expected := later.process.agent.GetView().Nodes, c.getState().getView().Nodes; !slices.Equal(actual, expected) {
		t.Errorf("the later copy has the node records %v, expected %v", actual, expected)
	}
}

func TestEpochOfALeaseOnALaterCopyEnds(t *testing.T) {
	const leaseEpoch = 3
	c := startTestCluster(t, 4, 10, nil)
	holder := c.listNonMembers()[0]
	c.waitUntil("the epoch of the lease has ended", 20*time.Second, func() bool {
		c.nodes[0].runOnStore(func(agent *Agent) { agent.RequestEpochEnd(holder.id, leaseEpoch) })
		return holder.getEpoch() > leaseEpoch
	})
}
