package system

import (
	"testing"
	"time"
)

func TestLookupsBeyondTheSizeOfOneReplyAreAnswered(t *testing.T) {
	const rangeCount = 100
	c := startTestCluster(t, 3, rangeCount, func(config *Config) { config.ChunkBytes = 1 << 10 })
	ranges, _ := c.getState().directory.ListPage(nil, rangeCount)
	node := c.listFollowers()[0]
	node.runOnStore(func(agent *Agent) {
		for _, info := range ranges {
			agent.LookUpRange(info.Descriptor.RangeID)
		}
	})
	c.runFor(5 * time.Second)
	requireEqual(t, "the number of answered lookups", len(node.process.store.entries), rangeCount)
}
