package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

// peer is a node that shares a range with this one. Failure detection is per peer, never per range.
// This node is its own peer, so that leaseholder and follower reads get their promises the same way.
type peer struct {
	id meta.NodeID
	// replicas are the local replicas of the shared ranges. It stays empty for this node.
	replicas map[meta.RangeID]*localReplica

	// receivedAt is when the last beacon arrived, and status what it said.
	receivedAt hlc.Instant
	status     beaconStatus
	// isLive means that beacons flow both ways and the peer takes part in Raft.
	isLive bool
	// liveSince and failedAt are when isLive last became true and false.
	liveSince, failedAt hlc.Instant
	// caughtUpAt is catchUpQuietPeriod after the peer's last late beacon, or the last snapshot for one of its voters.
	caughtUpAt hlc.Instant
	// isServing means that the peer is live and that its stream's epoch is not known to have ended.
	isServing bool
	// clockLead is the peer's monotonic clock at sending minus this node's at receipt.
	clockLead time.Duration
	// baseRoundTrip follows getRoundTrip down at once and up slowly, so that it excludes most queueing.
	baseRoundTrip time.Duration
	// startEpoch is the highest witnessChecks.startEpoch that the peer has reported.
	startEpoch meta.Epoch

	sender closedts.Sender
	// stream is nil until the peer has sent an update.
	stream *closedts.Stream
	// followerCount is the number of local replicas that follow stream.
	followerCount int

	outbox outbox
}

// getRoundTrip adds the two one-way measurements, whose clock offsets cancel.
func (p *peer) getRoundTrip() time.Duration { return -(p.clockLead + p.status.clockLead) }

// updateBaseRoundTrip follows each beacon.
func (p *peer) updateBaseRoundTrip() {
	const riseDivisor = 4
	if sample := p.getRoundTrip(); p.isLive && p.baseRoundTrip > 0 {
		p.baseRoundTrip = min(sample, p.baseRoundTrip+(sample-p.baseRoundTrip)/riseDivisor)
	} else {
		p.baseRoundTrip = sample
	}
}

const recentPeerCount = 256

type peerSet struct {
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
	ps.self.isLive = true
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
		p = &peer{id: id, replicas: map[meta.RangeID]*localReplica{}}
		ps.byID[id] = p
		ps.all = append(ps.all, p)
		slices.SortFunc(ps.all, func(a, b *peer) int { return cmp.Compare(a.id, b.id) })
	}
	return p
}

func (ps *peerSet) isLive(id meta.NodeID) bool {
	p := ps.getPeer(id)
	return p != nil && p.isLive
}

func (ps *peerSet) areAllLive(descriptor *meta.Descriptor) bool {
	return !slices.ContainsFunc(descriptor.Replicas, func(member meta.Replica) bool { return !ps.isLive(member.NodeID) })
}

// countUnreachable returns the number of peers that share a range and are not live.
func (ps *peerSet) countUnreachable() (count int) {
	for _, p := range ps.all {
		if !p.isLive && len(p.replicas) > 0 {
			count++
		}
	}
	return count
}

// linkReplica records that r is shared with the nodes of descriptor.
func (ps *peerSet) linkReplica(r *localReplica, descriptor *meta.Descriptor) {
	for _, member := range descriptor.Replicas {
		if member.NodeID != ps.self.id {
			ps.getOrCreate(member.NodeID).replicas[descriptor.RangeID] = r
		}
	}
}

func (ps *peerSet) unlinkReplica(descriptor *meta.Descriptor) {
	for _, member := range descriptor.Replicas {
		delete(ps.byID[member.NodeID].replicas, descriptor.RangeID)
	}
}

// findShortestRoundTrip returns that of the nearest live peer, or zero if there is none.
func (ps *peerSet) findShortestRoundTrip() (shortest time.Duration) {
	for _, p := range ps.all {
		if p.isLive && p.baseRoundTrip > 0 && (shortest == 0 || p.baseRoundTrip < shortest) {
			shortest = p.baseRoundTrip
		}
	}
	return shortest
}
