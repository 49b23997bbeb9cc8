package peers

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// IsLive is false for an unknown node.
func (s *Set) IsLive(id meta.NodeID) bool {
	p := s.GetPeer(id)
	return p != nil && p.IsLive()
}

// IsReachable is IsLive, but also true for a peer that is heard and has only just failed. A rise of the delay to it looks like that,
// and repairing a gap in its log would then take three slow round trips.
func (s *Set) IsReachable(id meta.NodeID) bool {
	p := s.GetPeer(id)
	return p != nil && (p.IsLive() || p.HasFailedRecently(*s.now) && s.HasRecentUpdate(p))
}

// AreAllLive reports whether all nodes of descriptor are live.
func (s *Set) AreAllLive(descriptor *meta.Descriptor) bool {
	return !slices.ContainsFunc(descriptor.Replicas, func(member meta.Replica) bool { return !s.IsLive(member.NodeID) })
}

// CountUnreachable returns the number of peers outside read-only regions that share a range and are not live.
func (s *Set) CountUnreachable() (count int) {
	for _, p := range s.All {
		if !p.IsLive() && p.SharedRanges.GetCount() > 0 && !p.IsReadOnly {
			count++
		}
	}
	return count
}

// FindShortestRoundTrip returns that of the nearest live peer, or zero if there is none.
func (s *Set) FindShortestRoundTrip() (shortest time.Duration) {
	for _, p := range s.All {
		if p.IsLive() && p.GetRoundTrip() > 0 && (shortest == 0 || p.GetRoundTrip() < shortest) {
			shortest = p.GetRoundTrip()
		}
	}
	return shortest
}

// FindRegionRoundTrip returns the shortest last round trip to the other live peers of p's region, or zero.
func (s *Set) FindRegionRoundTrip(p *Peer) (shortest time.Duration) {
	for _, other := range s.All {
		roundTrip := other.GetLastRoundTrip()
		if other != p && other.IsLive() && roundTrip > 0 && (shortest == 0 || roundTrip < shortest) && other.Region == p.Region {
			shortest = roundTrip
		}
	}
	return shortest
}

// HasRecentUpdate reports whether p has sent an update within the timeout.
func (s *Set) HasRecentUpdate(p *Peer) bool {
	return !p.HasTimedOut(*s.now, s.timeout)
}

// GetSuspicionTime is peerhealth.Peer.GetSuspicionTime for any node.
func (s *Set) GetSuspicionTime(nodeID meta.NodeID) hlc.Instant {
	if p := s.GetPeer(nodeID); p != nil {
		return p.GetSuspicionTime(s.timeout)
	}
	return 0
}

// IsFit reports whether a peer may get a lease that could also stay where it is.
func (s *Set) IsFit(nodeID meta.NodeID) bool {
	p := s.GetPeer(nodeID)
	return p != nil && !p.Status.IsDegraded && !p.Status.IsStarting && !p.Status.Service.IsShortOfCPU()
}

// IsFitOrOnProbation reports whether a peer may get a lease that would otherwise stay on an impaired node.
func (s *Set) IsFitOrOnProbation(nodeID meta.NodeID) bool {
	p := s.GetPeer(nodeID)
	return p != nil && !p.Status.IsStarting && !p.Status.IsImpaired
}

// IsDiskFull is false for this node, whose log has every entry that it replicates.
func (s *Set) IsDiskFull(nodeID meta.NodeID) bool {
	p := s.GetPeer(nodeID)
	return p != nil && p.Status.IsDiskFull
}

// IsWaiting reports whether the range's replica on a node is known to wait for a verifier.
func (s *Set) IsWaiting(nodeID meta.NodeID, rangeID meta.RangeID) bool {
	p := s.GetPeer(nodeID)
	return p != nil && p.Waits.Ranges != nil && p.Waits.Ranges[rangeID]
}

// IsReplicaLive reports whether the range's replica on a node can take part in Raft.
func (s *Set) IsReplicaLive(nodeID meta.NodeID, rangeID meta.RangeID) bool {
	return s.IsLive(nodeID) && !s.IsWaiting(nodeID, rangeID)
}

// HasLiveQuorum reports whether a quorum of the descriptor's voters is live, this node included.
func (s *Set) HasLiveQuorum(descriptor *meta.Descriptor) bool {
	return descriptor.HasQuorum(func(member meta.Replica) bool { return s.IsReplicaLive(member.NodeID, descriptor.RangeID) })
}

// CanWithholdPuts reports whether the node's disk is full, and the range commits without any such follower.
func (s *Set) CanWithholdPuts(descriptor *meta.Descriptor, nodeID meta.NodeID) bool {
	return s.IsDiskFull(nodeID) && s.HasQuorumWithout(descriptor, nodeID)
}

// HasQuorumWithout also omits the followers whose disk is full.
func (s *Set) HasQuorumWithout(descriptor *meta.Descriptor, nodeID meta.NodeID) bool {
	return descriptor.HasQuorum(func(member meta.Replica) bool {
		return member.NodeID != nodeID && s.IsLive(member.NodeID) && !s.IsDiskFull(member.NodeID) && !s.IsWaiting(member.NodeID, descriptor.RangeID)
	})
}
