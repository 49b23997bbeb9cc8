package store

import (
	"bytes"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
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

// isNeededForQuorum reports whether r cannot commit without target. For a first copy, a full follower counts until it lacks a withheld put.
// Otherwise one disk that is full for a moment would make the other scarce disks take a copy of each of its ranges.
func (ss *snapshotSource) isNeededForQuorum(r *localReplica, target meta.Replica) bool {
	if !target.IsVoter() || ss.peers.HasQuorumWithout(r.state.Descriptor, target.NodeID) {
		return false
	}
	return !r.isEmptyFollower(target.ID) || !r.state.Descriptor.HasQuorum(func(member meta.Replica) bool {
		follower := r.findFollower(member.ID)
		isCurrent := follower != nil && follower.Applied != 0 && follower.Applied >= follower.WithheldIndex
		return member.ID != target.ID && ss.peers.IsReplicaLive(member.NodeID, r.getRangeID()) && (isCurrent || !ss.peers.IsDiskFull(member.NodeID))
	})
}

// recordFullDisk precedes the update of p.Status.
func (rp *replicator) recordFullDisk(p *peers.Peer, isFull bool) {
	if isFull != p.Status.IsDiskFull {
		for _, r := range rp.replicas.listShared(p) {
			rp.scheduler.requestReconcile(r)
		}
	}
}

// withholdMessage reports whether a message must not go to the follower, and records that.
func (rp *replicator) withholdMessage(r *localReplica, follower *raftdriver.Follower, message *raftpb.Message) bool {
	if !rp.peers.CanWithholdPuts(r.state.Descriptor, follower.NodeID) {
		return false
	}
	index := slices.IndexFunc(message.Entries, containsPut)
	if index >= 0 {
		follower.WithheldIndex = meta.LogIndex(message.Entries[index].Index)
	}
	return index >= 0
}

func containsPut(entry raftpb.Entry) bool {
	var command replica.Command
	return replica.DecodeEntry(&entry, &command) == nil && slices.ContainsFunc(command.Writes, func(w replica.StampedWrite) bool { return w.HasPut() })
}

// superviseFullFollower reports whether the follower lacks a withheld entry, and then offers it snapshots instead of retransmissions.
func (rp *replicator) superviseFullFollower(r *localReplica, follower *raftdriver.Follower) bool {
	if follower.Applied >= follower.WithheldIndex || !rp.peers.CanWithholdPuts(r.state.Descriptor, follower.NodeID) {
		return false
	}
	r.group.PauseReplication(follower.ID)
	interval := rp.getRetention() / offersPerRetention
	if rp.now.Sub(follower.WaitingSince) >= interval {
		follower.WaitingSince = rp.now
		rp.sources.requestSnapshot(r, follower.Replica)
	}
	rp.scheduler.scheduleWake(r, follower.WaitingSince.Add(interval))
	return true
}

// prepareOfferToFullDisk reports whether the offer may be sent now. One that the target can refuse needs an accurate size.
func (ss *snapshotSource) prepareOfferToFullDisk(r *localReplica, target meta.Replica) bool {
	if ss.splitter.refreshSize(r); !ss.peers.CanWithholdPuts(r.state.Descriptor, target.NodeID) {
		return true
	}
	if follower := r.findFollower(target.ID); follower != nil {
		follower.WithheldIndex = r.state.AppliedIndex
	}
	return r.sizeAccuracy == sizeMeasured
}

// refreshSize starts a measurement if the size is only estimated.
func (sp *splitter) refreshSize(r *localReplica) {
	if r.sizeAccuracy != sizeEstimated {
		return
	}
	r.sizeAccuracy = sizeBeingMeasured
	sp.measureSize(r, func(_ measurement, isCurrent bool) {
		if isCurrent && r.sizeAccuracy == sizeBeingMeasured {
			r.sizeAccuracy = sizeMeasured
		} else {
			r.sizeAccuracy = sizeEstimated
		}
	})
}

// splitOffRange is the last offer of a range that has split from a local replica, which lacks that entry.
type splitOffRange struct {
	rangeID           meta.RangeID
	end               []byte
	sizeBytes         int64
	isNeededForQuorum bool
}

// recordSplitOffRange takes any offer that is refused.
func (sd *snapshotDestination) recordSplitOffRange(header *snapshot.Offer) {
	descriptor := header.State.Descriptor
	r := sd.replicas.findReplica(0, descriptor.Span.Start)
	if r == nil || r.getRangeID() == descriptor.RangeID || !sd.health.isDiskFull && !r.isHeldBack {
		return
	}
	if r.splitOffRanges == nil {
		r.splitOffRanges = map[string]splitOffRange{}
	}
	r.splitOffRanges[string(descriptor.Span.Start)] = splitOffRange{
		rangeID: descriptor.RangeID, end: bytes.Clone(descriptor.Span.End), sizeBytes: header.State.SizeBytes, isNeededForQuorum: header.IsNeededForQuorum,
	}
}

func (r *localReplica) isNeededBySplitOffRange() bool {
	for _, splitOff := range r.splitOffRanges {
		if splitOff.isNeededForQuorum {
			return true
		}
	}
	return false
}

// getBytesFreedBy compares r with all ranges that now have its keys, because the snapshot removes their rows too.
func (r *localReplica) getBytesFreedBy(header *snapshot.Offer) int64 {
	span, sizeBytes := header.State.Descriptor.Span, header.State.SizeBytes
	for !span.ContainsSpan(r.state.Descriptor.Span) {
		next, isOffered := r.splitOffRanges[string(span.End)]
		if !isOffered {
			return 0
		}
		span.End, sizeBytes = next.end, sizeBytes+next.sizeBytes
	}
	if r.sizeAccuracy != sizeMeasured {
		return 0
	}
	return r.state.SizeBytes - sizeBytes
}

// awaitSplitOffRanges lets snapshots restore the rows that one of r removes, although the disk is low.
func (sd *snapshotDestination) awaitSplitOffRanges(r *localReplica) {
	delete(sd.awaitedRanges, r.getRangeID())
	for _, start := range slices.Sorted(maps.Keys(r.splitOffRanges)) {
		if sd.awaitedRanges == nil {
			sd.awaitedRanges = map[meta.RangeID]bool{}
		}
		sd.awaitedRanges[r.splitOffRanges[start].rangeID] = true
	}
	r.splitOffRanges = nil
}

// hasSpaceForNewReplica lets a low disk take a voter, which is usually the right half of a missed split.
func (sd *snapshotDestination) hasSpaceForNewReplica(header *snapshot.Offer) bool {
	if member, _ := header.State.Descriptor.FindReplica(header.To); member.IsVoter() && !sd.health.isDiskFull {
		return true
	}
	return !sd.health.detector.IsDiskLow || header.IsNeededForQuorum || sd.awaitedRanges[header.State.Descriptor.RangeID]
}

// reviewOfferOnFullDisk is ReviewOffer for a needed snapshot, also for a new replica on a low disk. It leaves the scratch space of a merge,
// without which the replaced data would never be freed. Twice the size covers a concurrent transfer.
func (sd *snapshotDestination) reviewOfferOnFullDisk(header *snapshot.Offer) (after hlc.Timestamp, isNeeded bool) {
	sizeBytes, isNeededForQuorum := header.State.SizeBytes, header.IsNeededForQuorum
	if r := sd.replicas.GetReplica(header.State.Descriptor.RangeID); r != nil {
		if r.unmeasuredBytes > 0 {
			r.sizeAccuracy = sizeEstimated
		}
		sd.splitter.refreshSize(r)
		isNeededForQuorum = isNeededForQuorum || r.isNeededBySplitOffRange()
		switch freedBytes := r.getBytesFreedBy(header); {
		case freedBytes > 0 && (isNeededForQuorum || sd.merges.common.admitOffer(r, header.State.CollectionThreshold, freedBytes)):
		case !isNeededForQuorum:
			return 0, false
		case r.getIncrementStart(&header.State) != 0:
			after, sizeBytes = r.state.LastWrite, max(sizeBytes-r.state.SizeBytes, 0)
		}
	}
	scratchBytes := sd.config.BufferBytes
	if !isNeededForQuorum {
		scratchBytes += engine.MaxTableBytes
	}
	return after, sd.deps.Engine.GetFreeBytes()-2*sizeBytes >= scratchBytes
}
