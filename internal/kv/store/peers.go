package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
)

// peerSet adds the questions that concern this node's health or one of its replicas.
type peerSet struct {
	*environment
	health *health

	peers.Set
}

// isAcceptingLeases reports whether a node is live and will take leases.
func (ps *peerSet) isAcceptingLeases(nodeID meta.NodeID) bool {
	if nodeID == ps.config.NodeID {
		return ps.health.acceptsLeases()
	}
	p := ps.GetPeer(nodeID)
	return p != nil && p.IsAcceptingLeases()
}
