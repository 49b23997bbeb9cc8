package state

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// RevocationCommand revokes the ID of a node whose machine goes on under a new one, unless a later heartbeat than LastCounter has applied.
type RevocationCommand struct {
	NodeID      meta.NodeID
	LastCounter meta.DiskCounter
}

func (c RevocationCommand) applyTo(s *State) error { return c.applyAs(s, RevocationOldDisk) }

func (c RevocationCommand) applyAs(s *State, revocation RevocationState) error {
	return s.updateNode(c.NodeID, func(node *Node) error {
		if node.Liveness.Counter != c.LastCounter {
			return nil
		}
		if node.Revocation = max(node.Revocation, revocation); node.Membership < meta.MembershipDecommissioning {
			node.Membership = meta.MembershipDecommissioning
			node.markReplaced()
		}
		return nil
	})
}

// reversibleRevocationCommand is the RevocationCommand in logs of version 2, which only starts a decommission.
type reversibleRevocationCommand RevocationCommand

func (c reversibleRevocationCommand) applyTo(s *State) error {
	return RevocationCommand(c).applyAs(s, RevocationNone)
}
