package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

// This file chooses among the peers of one replica.

// findAnnouncer returns the live peer that announces the range, and the index that it announces.
func (ps *peerSet) findAnnouncer(r *localReplica) (*peers.Peer, meta.LogIndex) {
	var announcer *peers.Peer
	var highest meta.LogIndex
	for _, member := range r.state.Descriptor.Replicas {
		if p := ps.GetPeer(member.NodeID); p.IsServing() {
			if index, _ := p.Stream.GetIndex(r.getRangeID()); index > highest {
				announcer, highest = p, index
			}
		}
	}
	return announcer, highest
}

// findNearFollower returns the follower with the shorter round trip, or nil unless this replica leads two besides the non-voters.
func (ps *peerSet) findNearFollower(r *localReplica) (near *raftdriver.Follower, nearPeer *peers.Peer) {
	if r.leader == nil {
		return nil, nil
	}
	followerCount := 0
	for i := range r.leader.followers {
		if follower := &r.leader.followers[i]; !follower.IsNonVoter() {
			followerCount++
			if p := ps.GetPeer(follower.NodeID); near == nil || p.GetRoundTrip() < nearPeer.GetRoundTrip() {
				near, nearPeer = follower, p
			}
		}
	}
	if followerCount != 2 {
		return nil, nil
	}
	return near, nearPeer
}

// detectLateFollower runs before a report that some follower has applied an index is recorded.
func (ps *peerSet) detectLateFollower(r *localReplica, applied meta.LogIndex) {
	now := ps.now
	r.leader.progress.RecordReport(applied, now)
	near, p := ps.findNearFollower(r)
	if near != nil && near.Applied != 0 && near.Applied < applied && now.Sub(near.WaitingSince) > p.GetRoundTrip()+lateMargin {
		p.LateUntil = now.Add(lateDuration)
	}
}

// isCaughtUp reports whether a follower is live and close enough to the log's end to vote or lead.
func (ps *peerSet) isCaughtUp(r *localReplica, follower *raftdriver.Follower) bool {
	isAdvancing := follower.Applied >= r.group.Log.GetCompactedIndex() && follower.Applied+maxCaughtUpEntries >= r.group.GetLastIndex()
	return ps.IsLive(follower.NodeID) && isAdvancing
}

// findEligibleFollower returns the follower on a node if it is a caught-up voter that accepts leases, or nil.
// The range's writes wait for as long as its new leaseholder lags, so that lag counts in time too.
func (ps *peerSet) findEligibleFollower(r *localReplica, nodeID meta.NodeID) *raftdriver.Follower {
	member, _ := r.state.Descriptor.FindNode(nodeID)
	follower := r.findFollower(member.ID)
	if follower == nil || !follower.IsVoter() || !ps.isAcceptingLeases(nodeID) || ps.now >= ps.GetSuspicionTime(nodeID) {
		return nil
	}
	isHolder := nodeID == r.state.Lease.Holder.NodeID
	if !isHolder && r.leader.progress.IsLagging(follower.Applied, ps.now) {
		return nil
	}
	// A new leader has a report from only one follower yet, so it assumes that the holder is caught up.
	if ps.isCaughtUp(r, follower) || follower.Applied == 0 && isHolder {
		return follower
	}
	return nil
}

// hasPrecedence reports whether a node should lead r's range rather than other.
func (ps *peerSet) hasPrecedence(r *localReplica, nodeID, other meta.NodeID) bool {
	if isOtherSuspect := ps.isSuspect(other); isOtherSuspect != ps.isSuspect(nodeID) {
		return isOtherSuspect
	}
	return r.getPriority(nodeID) > r.getPriority(other)
}

// chooseSuccessor returns an eligible follower among those that accept allows, or nil. Ranges choose differently.
func (ps *peerSet) chooseSuccessor(r *localReplica, accept func(meta.NodeID) bool) *raftdriver.Follower {
	var best *raftdriver.Follower
	for _, member := range r.state.Descriptor.Replicas {
		follower := ps.findEligibleFollower(r, member.NodeID)
		if follower != nil && accept(member.NodeID) && (best == nil || ps.hasPrecedence(r, follower.NodeID, best.NodeID)) {
			best = follower
		}
	}
	return best
}

// findShared returns the replica of a range that this node shares with p, or nil.
func (ix *replicaIndex) findShared(p *peers.Peer, rangeID meta.RangeID) *localReplica {
	if !p.SharedRanges.ContainsRange(rangeID) {
		return nil
	}
	return ix.GetReplica(rangeID)
}

// listShared returns the replicas that this node shares with p, in ascending order of range ID.
func (ix *replicaIndex) listShared(p *peers.Peer) []*localReplica {
	rangeIDs := p.SharedRanges.ListRanges()
	replicas := make([]*localReplica, len(rangeIDs))
	for i, rangeID := range rangeIDs {
		replicas[i] = ix.GetReplica(rangeID)
	}
	return replicas
}
