package placement

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// region is a non-empty set of nodes in one failure domain.
type region struct {
	name  meta.Region
	nodes []meta.NodeID
	// share is the mean number of replicas that one range has in the region.
	share float64
}

// getNodeShare returns the fraction of all ranges that one node of the region stores.
func (r region) getNodeShare() float64 { return r.share / float64(len(r.nodes)) }

// groupByRegion returns the regions of nodes, in name order, with their shares of the replicas.
func groupByRegion(nodes []meta.NodeRecord) []region {
	nodesByRegion := make(map[meta.Region][]meta.NodeID)
	for _, node := range nodes {
		nodesByRegion[node.Region] = append(nodesByRegion[node.Region], node.ID)
	}
	regions := make([]region, 0, len(nodesByRegion))
	for _, name := range slices.Sorted(maps.Keys(nodesByRegion)) {
		slices.Sort(nodesByRegion[name])
		regions = append(regions, region{name: name, nodes: nodesByRegion[name]})
	}
	assignShares(regions, min(ReplicationFactor, len(nodes)))
	return regions
}

// assignShares divides replicaCount among the regions in proportion to their node counts,
// as far as that leaves each range in as many regions as possible.
func assignShares(regions []region, replicaCount int) {
	maxShare := float64(max(1, replicaCount-len(regions)+1))
	remainingShare, remainingNodeCount := float64(replicaCount), 0
	bySize := make([]*region, len(regions))
	for i := range regions {
		bySize[i] = &regions[i]
		remainingNodeCount += len(regions[i].nodes)
	}
	slices.SortStableFunc(bySize, func(a, b *region) int { return len(b.nodes) - len(a.nodes) })
	for _, region := range bySize {
		region.share = min(maxShare, remainingShare*float64(len(region.nodes))/float64(remainingNodeCount))
		remainingShare -= region.share
		remainingNodeCount -= len(region.nodes)
	}
}
