package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
)

// peer is a node that shares a range with this one. Failure detection is per peer, never per range.
// This node is its own peer, so that leaseholder and follower reads get their promises the same way.
type peer struct {
	id meta.NodeID
	// isReadOnly and Region are those of the last interval.
	isReadOnly bool
	// sharedRanges have a replica both here and on the peer. It stays empty for this node.
	sharedRanges meta.RangeSet

	peerhealth.Peer
	// startEpoch is the highest health.startEpoch that the peer has reported.
	startEpoch meta.Epoch
	waits      peerWaits
	relayed    relayedRequests

	sender closedts.Sender
	// stream is nil until the peer has sent an update.
	stream *closedts.Stream
	// followerCount is the number of local replicas that follow stream.
	followerCount int

	outbox outbox
}

const recentPeerCount = 256

// peerSet holds the peers of this node.
type peerSet struct {
	*environment
	health *health

	self *peer
	byID map[meta.NodeID]*peer
	// recent is a direct-mapped cache of byID, which a write consults some twenty times.
	recent [recentPeerCount]*peer
	// all is in ascending order of ID, and includes self.
	all []*peer
}

func (ps *peerSet) initializeSet(self meta.NodeID) {
	ps.byID = map[meta.NodeID]*peer{}
	ps.self = ps.getOrCreate(self)
	ps.self.SetState(peerhealth.StateLive, 0)
}

func (ps *peerSet) getPeer(id meta.NodeID) *peer {
	slot := &ps.recent[id%recentPeerCount]
	if *slot == nil || (*slot).id != id {
		*slot = ps.byID[id]
	}
	return *slot
}

// forgetPeer leaves the removal from all to the caller.
func (ps *peerSet) forgetPeer(id meta.NodeID) {
	delete(ps.byID, id)
	ps.recent[id%recentPeerCount] = nil
}

func (ps *peerSet) getOrCreate(id meta.NodeID) *peer {
	p := ps.getPeer(id)
	if p == nil {
		p = &peer{id: id}
		ps.byID[id] = p
		ps.all = append(ps.all, p)
		slices.SortFunc(ps.all, func(a, b *peer) int { return cmp.Compare(a.id, b.id) })
	}
	return p
}

func (ps *peerSet) isLive(id meta.NodeID) bool {
	p := ps.getPeer(id)
	return p != nil && p.IsLive()
}

// isReachable is isLive, but also true for a peer that is heard and has only just failed. A rise of the delay to it looks like that,
// and repairing a gap in its log would then take three slow round trips.
func (ps *peerSet) isReachable(id meta.NodeID) bool {
	p := ps.getPeer(id)
	return p != nil && (p.IsLive() || p.HasFailedRecently(ps.now) && ps.hasRecentUpdate(p))
}

func (ps *peerSet) areAllLive(descriptor *meta.Descriptor) bool {
	return !slices.ContainsFunc(descriptor.Replicas, func(member meta.Replica) bool { return !ps.isLive(member.NodeID) })
}

// countUnreachable returns the number of peers outside read-only regions that share a range and are not live.
func (ps *peerSet) countUnreachable() (count int) {
	for _, p := range ps.all {
		if !p.IsLive() && p.sharedRanges.GetCount() > 0 && !p.isReadOnly {
			count++
		}
	}
	return count
}

// linkReplica records that r is shared with the nodes of descriptor.
func (ps *peerSet) linkReplica(descriptor *meta.Descriptor) {
	for _, member := range descriptor.Replicas {
		if member.NodeID != ps.self.id {
			ps.getOrCreate(member.NodeID).sharedRanges.AddRange(descriptor.RangeID)
		}
	}
}

func (ps *peerSet) unlinkReplica(descriptor *meta.Descriptor) {
	for _, member := range descriptor.Replicas {
		ps.byID[member.NodeID].sharedRanges.RemoveRange(descriptor.RangeID)
	}
}

// findShortestRoundTrip returns that of the nearest live peer, or zero if there is none.
func (ps *peerSet) findShortestRoundTrip() (shortest time.Duration) {
	for _, p := range ps.all {
		if p.IsLive() && p.GetRoundTrip() > 0 && (shortest == 0 || p.GetRoundTrip() < shortest) {
			shortest = p.GetRoundTrip()
		}
	}
	return shortest
}

func (ps *peerSet) hasRecentUpdate(p *peer) bool {
	return !p.HasTimedOut(ps.now, ps.config.PeerTimeout)
}

// getSuspicionTime is peerhealth.Peer.GetSuspicionTime for any node.
func (ps *peerSet) getSuspicionTime(nodeID meta.NodeID) hlc.Instant {
	if p := ps.getPeer(nodeID); p != nil {
		return p.GetSuspicionTime(ps.config.PeerTimeout)
	}
	return 0
}

// isAcceptingLeases reports whether a node is live and will take leases.
func (ps *peerSet) isAcceptingLeases(nodeID meta.NodeID) bool {
	if nodeID == ps.config.NodeID {
		return ps.health.acceptsLeases()
	}
	p := ps.getPeer(nodeID)
	return p != nil && p.IsAcceptingLeases()
}

// hasLiveQuorum reports whether a quorum of the descriptor's voters is live, this node included.
func (ps *peerSet) hasLiveQuorum(descriptor *meta.Descriptor) bool {
	return descriptor.HasQuorum(func(member meta.Replica) bool { return ps.isReplicaLive(member.NodeID, descriptor.RangeID) })
}
