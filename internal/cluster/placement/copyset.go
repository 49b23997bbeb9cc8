package placement

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// maxCopysetSize is enough for a range that has gained all its new voters and lost no old one.
const maxCopysetSize = 2 * ReplicationFactor

// copyset is a comparable set of nodes: ascending IDs, followed by zeros.
type copyset [maxCopysetSize]meta.NodeID

func newCopyset(nodeIDs []meta.NodeID) copyset {
	var set copyset
	for _, nodeID := range nodeIDs {
		set = set.addNode(nodeID)
	}
	return set
}

func (c *copyset) listNodes() []meta.NodeID {
	if size := slices.Index(c[:], 0); size >= 0 {
		return c[:size]
	}
	return c[:]
}

// addNode returns the set with nodeID. A full set is returned unchanged.
func (c copyset) addNode(nodeID meta.NodeID) copyset {
	nodeIDs := c.listNodes()
	if position, isPresent := slices.BinarySearch(nodeIDs, nodeID); !isPresent && len(nodeIDs) < len(c) {
		copy(c[position+1:], c[position:])
		c[position] = nodeID
	}
	return c
}
