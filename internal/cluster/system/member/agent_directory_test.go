package member

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
)

func TestLookupsBeyondTheSizeOfOneReplyAreAnswered(t *testing.T) {
	const rangeCount = 100
	c := startTestCluster(t, 3, rangeCount, func(config *system.Config) { config.ChunkBytes = 1 << 10 })
	ranges, _ := c.getState().Directory.ListPage(nil, rangeCount)
	node := c.listFollowers()[0]
	node.runOnStore(func(agent *agent.Agent) {
		for _, info := range ranges {
			agent.LookUpRange(info.Descriptor.RangeID)
		}
	})
	c.runFor(5 * time.Second)
	requireEqual(t, "the number of answered lookups", len(node.process.store.entries), rangeCount)
}

func TestLookupReturnsOnlyANewerEntry(t *testing.T) {
	c := startTestCluster(t, 3, 3, nil)
	ranges, _ := c.getState().Directory.ListPage(nil, 3)
	node := c.listFollowers()[0]
	node.runOnStore(func(agent *agent.Agent) {
		left, right := splitRange(ranges[0], 1000)
		agent.PublishRange(left)
		agent.PublishRange(right)
		agent.LookUpRange(ranges[1].Descriptor.RangeID)
		for _, info := range ranges {
			agent.LookUpNewerRange(info.Descriptor.RangeID, info.Descriptor.Version)
		}
	})
	c.runFor(5 * time.Second)
	requireEqual(t, "the number of entries for the split range and the unconditional lookup", len(node.process.store.entries), 2)
	requireEqual(t, "the number of unchanged ranges", node.process.store.unchangedCount, 1)
}
