package placement

import "github.com/tidemark-db/tidemark/internal/meta"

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
