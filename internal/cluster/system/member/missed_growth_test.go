package member

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
)

// growWithoutSecondNode copies node 1's disk while node 2 is a stopped learner, and grows the cluster to nodeCount nodes.
// At its return, only nodes 2 and 3 run, as they have for 6 s.
func growWithoutSecondNode(t *testing.T, nodeCount int) (c *testCluster, backup testDisk) {
	t.Helper()
	c = startTestCluster(t, 1, 1, nil)
	first, second := c.nodes[0], c.joinNode(testRegions[1], "second:7400")
	c.waitUntilHealthy()
	info, _ := c.getState().Directory.FindID(1)
	info.Descriptor = info.Descriptor.CloneNextVersion()
	added := info.Descriptor.Replicas[0]
	added.NodeID, added.ID = second.id, added.ID+1
	info.Descriptor.Replicas = append(info.Descriptor.Replicas, added)
	first.runOnStore(func(agent *agent.Agent) { agent.PublishRange(info) })
	c.waitUntil("the second node is a learner", 5*time.Second, second.process.member.hasState)
	// The learner syncs its snapshot, but cannot acknowledge it, so it is not promoted.
	c.interceptMessage = func(_, _ meta.NodeID, channel meta.Channel, _ []byte) bool { return channel == meta.ChannelSystemRaft }
	c.runFor(100 * time.Millisecond)
	second.killProcess()
	requireEqual(t, "the copy's voter count", len(c.listVoters()), 1)
	backup = first.copyDisk()

	// As in node.Deliver, the member decides on the senders that its agent's view lacks.
	c.interceptMessage = func(from, to meta.NodeID, _ meta.Channel, _ []byte) (isDropped bool) {
		if p := c.getNode(to).process; p != nil && p.agent.GetView().IsUnknownToSoleNode(to, from) {
			p.systemLoop.Post(func() {})
			return !p.member.AdmitSender(from)
		}
		return false
	}
	for index := 2; index < nodeCount; index++ {
		c.joinNode(testRegions[index%len(testRegions)], fmt.Sprintf("later-%d:7400", index))
	}
	c.runFor(6 * time.Second)
	first.killProcess()
	for _, node := range c.nodes[3:] {
		node.killProcess()
	}
	second.startProcess()
	c.runFor(6 * time.Second)
	return c, backup
}

// The only range has no majority without node 1.
func TestCopyWaitsBesideASecondNodeThatMissedGrowth(t *testing.T) {
	for _, nodeCount := range []int{3, 4} {
		c, backup := growWithoutSecondNode(t, nodeCount)
		c.nodes[0].disk, c.nodes[0].exitError = backup, system.ErrStaleDisk
		c.startAll()
		requireEqual(t, "whether the copy is retired", c.nodes[0].requestRetirement(), false)
		for _, node := range c.nodes[1:] {
			requireErrorIs(t, node.exitError, nil)
		}
	}
}

// Node 1 returns on its current disk.
func TestSecondNodeThatMissedGrowthCatchesUp(t *testing.T) {
	for _, nodeCount := range []int{3, 4} {
		c, _ := growWithoutSecondNode(t, nodeCount)
		for _, node := range c.nodes {
			if node.process == nil {
				node.startProcess()
			}
		}
		c.waitUntilHealthy()
		c.runFor(10 * time.Second)
		for _, node := range c.nodes {
			requireErrorIs(t, node.exitError, nil)
			requireEqual(t, "the view's node count", len(node.process.agent.GetView().Nodes), nodeCount)
		}
	}
}
