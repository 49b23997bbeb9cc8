// Package peers holds what a node knows about each node with which it shares a range, and its messages to them.
// It knows no replica, and does no I/O of its own. Everything here costs time per peer, never per range.
package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
)

// Peer is a node that shares a range with this one.
// This node is its own peer, so that leaseholder and follower reads get their promises the same way.
type Peer struct {
	ID meta.NodeID
	// IsReadOnly and Region are those of the last interval.
	IsReadOnly bool
	// SharedRanges have a replica both here and on the peer. It stays empty for this node.
	SharedRanges meta.RangeSet

	peerhealth.Peer
	// StartEpoch is the highest Update.StartEpoch that the peer has reported.
	StartEpoch meta.Epoch
	Waits      Waits
	Relayed    RelayedRequests
	// LateUntil is until when no request relies on this peer alone, because its acknowledgement was late.
	LateUntil hlc.Instant

	// Sender builds this node's closed timestamp updates for the peer.
	Sender closedts.Sender
	// Stream is nil until the peer has sent an update.
	Stream *closedts.Stream
	// FollowerCount is the number of local replicas that follow Stream.
	FollowerCount int

	outbox outbox
	credit credit
}

// WaitVersion counts the waits for a verifier that a process has reported and that have ended.
type WaitVersion uint64

// Waits holds the ranges whose replica on a peer was waiting for a verifier at Version.
type Waits struct {
	Version WaitVersion
	Ranges  map[meta.RangeID]bool
}

// RelayedRequests tracks the requests for the maximum closed timestamps of one unreachable peer.
type RelayedRequests struct {
	PeriodEnd, AnsweredAt hlc.Instant
	// Count is the number of requests in the period that ends at PeriodEnd.
	Count int
}

const recentPeerCount = 256

// Set holds the peers of this node.
type Set struct {
	Self *Peer
	// All is in ascending order of ID, and includes Self. Only the Set modifies it.
	All []*Peer

	now     *hlc.Instant
	timeout time.Duration
	byID    map[meta.NodeID]*Peer
	// recent is a direct-mapped cache of byID, which a write consults some twenty times.
	recent [recentPeerCount]*Peer
}

// Initialize takes the time without an update after which a peer has failed, and the variable in which the caller keeps the time.
func (s *Set) Initialize(self meta.NodeID, timeout time.Duration, now *hlc.Instant) {
	s.now, s.timeout, s.byID = now, timeout, map[meta.NodeID]*Peer{}
	s.Self = s.GetOrCreate(self)
	s.Self.SetState(peerhealth.StateLive, 0)
}

// RemovePeers calls isUnused once for each peer but Self, in order, and forgets those for which it returns true.
func (s *Set) RemovePeers(isUnused func(*Peer) bool) {
	s.All = slices.DeleteFunc(s.All, func(p *Peer) bool {
		if p == s.Self || !isUnused(p) {
			return false
		}
		delete(s.byID, p.ID)
		s.recent[p.ID%recentPeerCount] = nil
		return true
	})
}

// GetPeer returns nil for an unknown node.
func (s *Set) GetPeer(id meta.NodeID) *Peer {
	slot := &s.recent[id%recentPeerCount]
	if *slot == nil || (*slot).ID != id {
		*slot = s.byID[id]
	}
	return *slot
}

// GetOrCreate adds an unknown node.
func (s *Set) GetOrCreate(id meta.NodeID) *Peer {
	p := s.GetPeer(id)
	if p == nil {
		p = &Peer{ID: id}
		s.byID[id] = p
		s.All = append(s.All, p)
		slices.SortFunc(s.All, func(a, b *Peer) int { return cmp.Compare(a.ID, b.ID) })
	}
	return p
}

// LinkReplica records that a local replica is shared with the nodes of descriptor.
func (s *Set) LinkReplica(descriptor *meta.Descriptor) {
	for _, member := range descriptor.Replicas {
		if member.NodeID != s.Self.ID {
			s.GetOrCreate(member.NodeID).SharedRanges.AddRange(descriptor.RangeID)
		}
	}
}

// UnlinkReplica reverses LinkReplica.
func (s *Set) UnlinkReplica(descriptor *meta.Descriptor) {
	for _, member := range descriptor.Replicas {
		s.byID[member.NodeID].SharedRanges.RemoveRange(descriptor.RangeID)
	}
}
