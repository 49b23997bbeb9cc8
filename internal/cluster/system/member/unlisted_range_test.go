package member

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
)

func TestRangesThatTheDirectoryOrTheNodesLackAreUnderReplicated(t *testing.T) {
	c := startTestCluster(t, 3, 1, nil)
	left, right := c.splitFirstRange()
	requireCount := func(replicaCount, expected int) {
		t.Helper()
		for _, node := range c.nodes {
			node.process.store.load.ReplicaCount = replicaCount
		}
		c.runFor(2 * time.Second)
		requireEqual(t, "the under-replicated count", c.getSummary().UnderReplicatedCount, expected)
	}
	requireCount(1, 0)
	c.nodes[0].runOnStore(func(agent *agent.Agent) { agent.PublishRange(left) })
	requireCount(1, 1)
	c.nodes[0].runOnStore(func(agent *agent.Agent) { agent.PublishRange(right) })
	requireCount(1, 1)
	requireCount(2, 0)
}

func TestGapInTheDirectoryIsUnavailable(t *testing.T) {
	c := startTestCluster(t, 3, 1, nil)
	left, right := c.splitFirstRange()
	requireCount := func(delay time.Duration, expected int) {
		t.Helper()
		c.runFor(delay)
		summary := c.getSummary()
		requireEqual(t, "the unavailable count", summary.UnavailableCount, expected)
		requireEqual(t, "HasDirectoryGap", summary.HasDirectoryGap, expected > 0)
	}
	requireCount(5*time.Second, 0)
	c.nodes[0].runOnStore(func(agent *agent.Agent) { agent.PublishRange(left) })
	requireCount(time.Second, 0)
	requireCount(3*time.Second, 1)
	c.nodes[0].runOnStore(func(agent *agent.Agent) { agent.PublishRange(right) })
	requireCount(time.Second, 0)
}
