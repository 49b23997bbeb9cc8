package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// regionCluster knows only the nodes in regions.
type regionCluster struct {
	Cluster
	regions map[meta.NodeID]meta.Region
}

func (c regionCluster) GetNode(nodeID meta.NodeID) (meta.NodeRecord, bool) {
	region, isKnown := c.regions[nodeID]
	return meta.NodeRecord{ID: nodeID, Region: region}, isKnown
}

// Node 4 is to replace node 2, and node 5 to replace node 3. In place of node 2, node 5 would give its region the majority.
func TestSwapWaitsForTheRegionOfEachTarget(t *testing.T) {
	s := openEmptyStore(t)
	cluster := regionCluster{regions: map[meta.NodeID]meta.Region{1: "a", 2: "b", 3: "c", 4: "b"}}
	s.deps.Cluster = cluster
	replicas := []meta.Replica{{NodeID: 1, ID: 1}, {NodeID: 2, ID: 2}, {NodeID: 3, ID: 3}, {NodeID: 5, ID: 4, Role: meta.RoleLearner}}
	canReplace := func(outgoing meta.Replica) bool {
		return s.mover.keepsRegionSpread(&meta.Descriptor{Replicas: replicas}, []meta.NodeID{1, 4, 5}, replicas[3], outgoing)
	}
	if canReplace(replicas[1]) {
		t.Error("node 5 may replace node 2 while its region is unknown")
	}
	if cluster.regions[5] = "c"; canReplace(replicas[1]) || !canReplace(replicas[2]) {
		t.Error("expected that node 5 may replace only node 3, which is in its region")
	}
}
