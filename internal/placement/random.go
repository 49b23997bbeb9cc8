package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/tidemark-db/tidemark/internal/meta"
)

// newRandomLayout returns a function that stores each range on a random node of each of the first three regions.
func newRandomLayout(nodes []meta.NodeRecord) func(rangeIndex int) []meta.NodeID {
	regions := groupByRegion(nodes)
	return func(rangeIndex int) []meta.NodeID {
		random := rand.New(rand.NewPCG(uint64(rangeIndex), 1))
		var nodeIDs []meta.NodeID
		for _, region := range regions[:min(ReplicationFactor, len(regions))] {
			nodeIDs = append(nodeIDs, region.nodes[random.IntN(len(region.nodes))])
		}
		slices.Sort(nodeIDs)
		return nodeIDs
	}
}
