package placement

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestSingleNodeWithTheLowestIDDisplacesNoRegion(t *testing.T) {
	c := newTestCluster(t, 90, 1, 2, 2, 2)
	c.requireReplicaCount(1, 0)
	c.runUntilStable()
	c.requireReplicaCount(1, 0)
}

func TestNodeOfAFormerRegionDisplacesNoRegion(t *testing.T) {
	for _, otherRegionSize := range []int{1, 2} {
		c := newTestCluster(t, 90, 1, otherRegionSize, otherRegionSize)
		c.addNodes(0, 0, 0, otherRegionSize)
		c.nodes[len(c.nodes)-otherRegionSize].Record.StartsRegion = true
		c.killNode(1)
		c.runUntilStable()
		c.getNode(1).Record.Membership = meta.MembershipRemoved
		c.addNodeInRegionOf(1)
		c.nodes[len(c.nodes)-1].Record.StartsRegion = true
		c.runUntilStable()
		c.requireReplicaCount(meta.NodeID(len(c.nodes)), 0)
	}
}
