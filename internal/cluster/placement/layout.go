package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// positionTolerance absorbs the rounding errors of summed shares.
const positionTolerance = 1e-9

// permutation lays the nodes along the interval [0, replicaCount), by region and zone, each with
// a length equal to its share. The copyset at position p in [0, 1) is the nodes at p, p+1 and p+2
// (systematic sampling). A node, zone or region no longer than 1 is therefore never chosen twice,
// and uniform positions give each node exactly its share.
type permutation []segment

// segment is one node's part of a permutation. It starts where the previous one ends.
type segment struct {
	nodeID meta.NodeID
	end    float64
}

func newPermutation(regions []*domain, random *rand.Rand) permutation {
	var segments permutation
	end := 0.0
	for _, regionIndex := range random.Perm(len(regions)) {
		region := regions[regionIndex]
		for _, zoneIndex := range random.Perm(len(region.zones)) {
			zone := region.zones[zoneIndex]
			for _, nodeIndex := range random.Perm(len(zone.nodes)) {
				end += zone.getNodeShare()
				segments = append(segments, segment{nodeID: zone.nodes[nodeIndex], end: end})
			}
		}
	}
	return segments
}

// getCopyset returns the sorted nodes at position, which is in [0, 1).
func (p permutation) getCopyset(position float64) []meta.NodeID {
	nodeIDs := make([]meta.NodeID, min(VoterCount, len(p)))
	for i := range nodeIDs {
		offset := math.Mod(position+positionTolerance, 1) + float64(i)
		nodeIDs[i] = p[sort.Search(len(p)-1, func(j int) bool { return p[j].end > offset })].nodeID
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// layout is the copysets of a new cluster. Ranges are dealt in blocks, each of which covers one
// permutation at equal distances, so that every block reaches all nodes.
type layout struct {
	permutations []permutation
	blockSize    int
}

// newLayout uses as many permutations as keep every node within peerLimit, and at least one.
func newLayout(nodes []meta.NodeRecord, peerLimit int) layout {
	spareRegions := ListSpareRegions(nodes)
	regions := groupByRegion(slices.DeleteFunc(slices.Clone(nodes), func(node meta.NodeRecord) bool { return slices.Contains(spareRegions, node.Region) }))
	var result layout
	for _, zone := range listZones(regions) {
		result.blockSize = max(result.blockSize, int(math.Ceil(1/zone.getNodeShare()-positionTolerance)))
	}
	random := rand.New(rand.NewPCG(1, 1))
	peers := make(peerGraph)
	for range peerLimit {
		candidate := newPermutation(regions, random)
		for _, segment := range candidate {
			peers.addCopyset(candidate.getCopyset(math.Mod(segment.end, 1)))
		}
		if len(result.permutations) > 0 && peers.getMaxPeerCount() > peerLimit {
			break
		}
		result.permutations = append(result.permutations, candidate)
	}
	return result
}

// getCopyset returns the sorted nodes of the range with the given index in key order.
func (l layout) getCopyset(rangeIndex int) []meta.NodeID {
	block := rangeIndex / l.blockSize
	// Multiples of the golden ratio are spread evenly modulo 1. That evens out the nodes
	// of unequal regions, whose shares are not multiples of 1/blockSize.
	phase := math.Mod(0.5+float64(block/len(l.permutations))*math.Phi, 1)
	position := (float64(rangeIndex%l.blockSize) + phase) / float64(l.blockSize)
	return l.permutations[block%len(l.permutations)].getCopyset(position)
}

// peerGraph counts, for each node and each of its peers, the copysets that contain both.
type peerGraph map[meta.NodeID]map[meta.NodeID]int

func (g peerGraph) addCopyset(nodeIDs []meta.NodeID) {
	for _, nodeID := range nodeIDs {
		if g[nodeID] == nil {
			g[nodeID] = make(map[meta.NodeID]int)
		}
		for _, peerID := range nodeIDs {
			if peerID != nodeID {
				g[nodeID][peerID]++
			}
		}
	}
}

func (g peerGraph) getMaxPeerCount() int {
	maxPeerCount := 0
	for _, peers := range g {
		maxPeerCount = max(maxPeerCount, len(peers))
	}
	return maxPeerCount
}
