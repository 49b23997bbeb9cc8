package store

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// Puts continue while a majority has space, so they would take the space that a full follower needs to free any.
// Its leaders therefore withhold the log from the first put on. The deletions that follow it then reach the follower
// only in a snapshot, which the leader offers periodically, and the follower takes if it is smaller than its replica.

// offersPerRetention is the rate of those offers. A range's size falls at most once per expiry.
const offersPerRetention = 8

// sizeAccuracy says whether a replica's SizeBytes may still count rows that expired deletions have removed.
type sizeAccuracy uint8

const (
	sizeEstimated sizeAccuracy = iota
	sizeBeingMeasured
	sizeMeasured
)

// SetDiskFull stops the replication of puts to the node, in the ranges that have a quorum without it.
func (s *Store) SetDiskFull(isFull bool) {
	if s.health.isDiskFull = isFull; !isFull {
		s.replicas.visitAll(s.scheduler.requestReconcile)
	}
}

// isDiskFull is false for this node, whose log has every entry that it replicates.
func (ps *peerSet) isDiskFull(nodeID meta.NodeID) bool {
	p := ps.getPeer(nodeID)
	return p != nil && p.Status.IsDiskFull
}

// canWithholdPuts reports whether the node's disk is full, and the range commits without any such follower.
func (ps *peerSet) canWithholdPuts(descriptor *meta.Descriptor, nodeID meta.NodeID) bool {
	return ps.isDiskFull(nodeID) && descriptor.HasQuorum(func(member meta.Replica) bool {
		return ps.isLive(member.NodeID) && !ps.isDiskFull(member.NodeID) && !ps.isWaiting(member.NodeID, descriptor.RangeID)
	})
}

// recordFullDisk precedes the update of p.Status.
func (rp *replicator) recordFullDisk(p *peer, isFull bool) {
	if isFull != p.Status.IsDiskFull {
		for _, rangeID := range slices.Sorted(maps.Keys(p.replicas)) {
			rp.scheduler.requestReconcile(p.replicas[rangeID])
		}
	}
}

// withholdMessage reports whether an append or a snapshot message must not go to the follower, and records that.
func (rp *replicator) withholdMessage(r *localReplica, follower *raftdriver.Follower, message *raftpb.Message) bool {
	if !rp.peers.canWithholdPuts(r.state.Descriptor, follower.NodeID) {
		return false
	}
	if message.Type == raftpb.MsgSnap {
		follower.WithheldIndex = r.group.Log.GetCompactedIndex()
		return false // Raft waits for the result of the offer.
	}
	index := slices.IndexFunc(message.Entries, containsPut)
	if index >= 0 {
		follower.WithheldIndex = meta.LogIndex(message.Entries[index].Index)
	}
	return index >= 0
}

func containsPut(entry raftpb.Entry) bool {
	var command replica.Command
	return replica.DecodeEntry(&entry, &command) == nil && slices.ContainsFunc(command.Writes, func(w replica.StampedWrite) bool { return !w.IsDelete })
}

// superviseFullFollower reports whether the follower lacks a withheld entry, and then offers it snapshots instead of retransmissions.
func (rp *replicator) superviseFullFollower(r *localReplica, follower *raftdriver.Follower) bool {
	if follower.Applied >= follower.WithheldIndex || !rp.peers.canWithholdPuts(r.state.Descriptor, follower.NodeID) {
		return false
	}
	r.group.PauseReplication(follower.ID)
	interval := rp.config.Retention / offersPerRetention
	if rp.now.Sub(follower.WaitingSince) >= interval {
		follower.WaitingSince = rp.now
		rp.sources.requestSnapshot(r, follower.Replica)
	}
	rp.scheduler.scheduleWake(r, follower.WaitingSince.Add(interval))
	return true
}

// refreshSize starts a measurement if the size is only estimated.
func (sp *splitter) refreshSize(r *localReplica) {
	if r.sizeAccuracy != sizeEstimated {
		return
	}
	r.sizeAccuracy = sizeBeingMeasured
	sp.measureSize(r, func(_ []byte, isCurrent bool) {
		if isCurrent && r.sizeAccuracy == sizeBeingMeasured {
			r.sizeAccuracy = sizeMeasured
		} else {
			r.sizeAccuracy = sizeEstimated
		}
	})
}

// reviewOfferOnFullDisk is ReviewOffer for a needed snapshot. It leaves at least the scratch space of a merge,
// without which the replaced data would never be freed. Twice the size covers a concurrent transfer.
func (sd *snapshotDestination) reviewOfferOnFullDisk(header *snapshot.Offer) (after hlc.Timestamp, isNeeded bool) {
	r := sd.replicas.GetReplica(header.State.Descriptor.RangeID)
	if r == nil {
		return 0, false
	}
	if r.unmeasuredBytes > 0 {
		r.sizeAccuracy = sizeEstimated
	}
	sd.splitter.refreshSize(r)
	remainingBytes := sd.deps.Engine.GetFreeBytes() - 2*header.State.SizeBytes
	if r.sizeAccuracy == sizeMeasured && header.State.SizeBytes < r.state.SizeBytes {
		return 0, remainingBytes >= sd.config.BufferBytes
	}
	return r.getIncrementStart(&header.State), header.IsNeededForQuorum && remainingBytes >= 2*sd.config.BufferBytes
}
