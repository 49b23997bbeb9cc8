package store

import "github.com/tidemark-db/tidemark/internal/base/meta"

// SetDiskLow degrades the node. Puts are refused in the ranges that have no quorum without it.
func (s *Store) SetDiskLow(isLow bool) { s.health.detector.IsDiskLow = isLow }

// hasQuorumWithSpace reports whether a put can commit without the voters whose disk is low, or no disk is.
func (ps *peerSet) hasQuorumWithSpace(descriptor *meta.Descriptor) bool {
	return ps.findLowDisk(descriptor) == 0 ||
		descriptor.HasQuorum(func(member meta.Replica) bool { return ps.IsLive(member.NodeID) && !ps.isDiskLow(member.NodeID) })
}

// findLowDisk returns a live node of descriptor whose disk is low, or zero. It ignores non-voters.
func (ps *peerSet) findLowDisk(descriptor *meta.Descriptor) meta.NodeID {
	for _, member := range descriptor.Replicas {
		if !member.IsNonVoter() && ps.isDiskLow(member.NodeID) {
			return member.NodeID
		}
	}
	return 0
}

func (ps *peerSet) isDiskLow(nodeID meta.NodeID) bool {
	p := ps.GetPeer(nodeID)
	return p.IsLive() && p.Status.IsDiskLow || p == ps.Self && ps.health.detector.IsDiskLow
}
