package placement

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestSingleNodeWithTheLowestIDDisplacesNoRegion(t *testing.T) {
	c := newTestCluster(t, 90, 1, 2, 2, 2)
	c.requireReplicaCount(1, 0)
	c.runUntilStable()
	c.requireReplicaCount(1, 0)
}

// rejoinFormerRegion removes the only node of the oldest of four regions, adds a new one there, and returns its replica count.
func rejoinFormerRegion(t *testing.T, otherRegionSize int) int {
	t.Helper()
	c := newTestCluster(t, 90, 1, otherRegionSize, otherRegionSize)
	c.addNodes(0, 0, 0, otherRegionSize)
	c.killNode(1)
	c.runUntilStable()
	c.getNode(1).Record.Membership = meta.MembershipRemoved
	c.addNodeInRegionOf(1)
	c.runUntilStable()
	replicaCounts, _ := countByNode(c.ranges)
	return replicaCounts[meta.NodeID(len(c.nodes))]
}

func TestNodeOfAFormerRegionDisplacesNoLargerRegion(t *testing.T) {
	if replicaCount := rejoinFormerRegion(t, 2); replicaCount != 0 {
		t.Errorf("the new node has %d replicas, expected 0", replicaCount)
	}
}

func TestKnownIssueNodeOfAFormerRegionDisplacesASingleNodeRegion(t *testing.T) {
	var violation error
	if replicaCount := rejoinFormerRegion(t, 1); replicaCount != 0 {
		violation = fmt.Errorf("the new node has %d replicas, expected 0", replicaCount)
	}
	testkit.RequireKnownIssue(t, violation)
}
