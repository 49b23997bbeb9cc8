package store

import (
	"bytes"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// A merge moves no data: the left replica takes over the rows of the frozen replica on its node. So a node appends
// a replica.MergeCommit only while it has that replica, and keeps the replica for as long as its log has the entry.
// A node without it, which takes an old disk, gets a snapshot of the merged range instead.

// findFrozenReplica returns the right replica of attempt id, or nil.
func (ix *replicaIndex) findFrozenReplica(id replica.MergeID) *localReplica {
	right := ix.GetReplica(id.Right.RangeID)
	if right == nil || right.isRemoved() || right.incomingDescriptor != nil || !right.state.IsInPhase(id, replica.PhaseFrozen) {
		return nil
	}
	return right
}

// canAppendEntries reports whether the node has the frozen replica of each merge that entries would add to the log of r.
func (ix *replicaIndex) canAppendEntries(r *localReplica, entries []raftpb.Entry) bool {
	for i := range entries {
		if id, isCommit := replica.FindMergeCommit(&entries[i]); isCommit && meta.LogIndex(entries[i].Index) > r.state.AppliedIndex && ix.findFrozenReplica(id) == nil {
			return false
		}
	}
	return true
}

// findAbsorber returns the left replica whose log may hold the unapplied merge of r, or nil.
func (ix *replicaIndex) findAbsorber(r *localReplica) *localReplica {
	if !r.state.IsFrozen() {
		return nil
	}
	left := ix.GetReplica(r.state.Merge.LeftID)
	if left == nil || !left.isInstalled() {
		return nil
	}
	isLogged := slices.ContainsFunc(left.group.Log.GetEntriesAfter(left.state.AppliedIndex), func(entry raftpb.Entry) bool {
		id, isCommit := replica.FindMergeCommit(&entry)
		return isCommit && id == r.state.Merge.MergeID
	})
	// Raft may hold entries that the log does not show yet.
	if isLogged || left.state.Descriptor.Version < r.state.Merge.MergedVersion && (left.isPersisting() || left.group.HasReady()) {
		return left
	}
	return nil
}

func (ap *applier) handleMergeStep(r *localReplica, previous previousState) {
	if merge := ap.command.Merge; merge.Step == replica.MergeCommit {
		ap.lifecycle.handleMerge(r, merge.ID)
	}
	if r.state.Descriptor != previous.Descriptor {
		ap.lifecycle.handleDescriptorChange(r, previous.Descriptor)
		ap.views.publishToDirectory(r, r.state.GetInfo())
	}
}

// handleMerge gives left, which has applied the merge, the data of the frozen replica.
func (lf *lifecycle) handleMerge(left *localReplica, id replica.MergeID) {
	right := lf.replicas.findFrozenReplica(id)
	if right == nil {
		lf.recordFatalError(fmt.Errorf("range %d merges with range %d, of which the node has no frozen replica", left.getRangeID(), id.Right.RangeID))
		return
	}
	left.state.CollectionThreshold = max(left.state.CollectionThreshold, right.state.CollectionThreshold)
	left.state.SizeBytes += right.state.SizeBytes
	left.unmeasuredBytes += right.unmeasuredBytes
	left.deletedKeyCount += right.deletedKeyCount
	left.sizeAccuracy, left.splitOffSearch, left.sampler = sizeEstimated, nil, nil
	left.requestsDeletedAt = left.state.LastWrite
	if left.leader != nil {
		lf.counts.RangeMergeCount++
	}
	lf.storage.commitBatch()
	lf.views.publishView(left)
	lf.retireMergedReplica(right, left.state.GetInfo())
}

// retireMergedReplica ends a replica whose keys belong to successor. It deletes no row.
func (lf *lifecycle) retireMergedReplica(r *localReplica, successor meta.RangeInfo) {
	lf.detachReplica(r, successor)
	if lf.health.isVerified() {
		lf.deps.Cluster.WithdrawRange(r.getRangeID())
	}
	lf.storage.local.DeleteReplica(r.group.GetID(), &r.machine, &r.savedRequests)
}

// getReservedSpan returns the keys that no other replica of the node may get.
func (r *localReplica) getReservedSpan() meta.Span {
	if incoming := r.incomingDescriptor; incoming != nil && incoming.RangeID == r.getRangeID() && incoming.Span.ContainsSpan(r.state.Descriptor.Span) {
		return incoming.Span
	}
	return r.state.Descriptor.Span
}

// admitWiderSpan reports whether a snapshot for an existing replica may replace all other replicas that it overlaps.
func (sd *snapshotDestination) admitWiderSpan(header *snapshot.Offer) bool {
	descriptor := header.State.Descriptor
	sender, _ := descriptor.FindReplica(header.From)
	for _, other := range sd.replicas.listOverlapping(descriptor) {
		if !descriptor.Supersedes(other.state.Descriptor) || other.incomingDescriptor != nil || other.isRemoved() {
			return false
		}
		if absorber := sd.replicas.findAbsorber(other); absorber != nil && !descriptor.Span.ContainsKey(absorber.state.Descriptor.Span.Start) {
			return false
		}
		if other.check != nil && !other.isHeldElsewhere(descriptor.Span.End) {
			sd.checks.requestSplitOffRanges(other, sender.NodeID)
			return false
		}
	}
	return true
}

// retireOverlappedReplicas precedes the installation of a snapshot of state. It deletes only the rows that the snapshot does not replace.
func (lf *lifecycle) retireOverlappedReplicas(state *replica.State) {
	span := state.Descriptor.Span
	for _, other := range lf.replicas.listOverlapping(state.Descriptor) {
		lf.retireMergedReplica(other, state.GetInfo())
		if otherSpan := other.state.Descriptor.Span; !span.ContainsSpan(otherSpan) {
			lf.storage.commitBatch()
			lf.dropSpan(meta.Span{Start: span.End, End: otherSpan.End})
		}
	}
}

// removeSupersededReplicas starts the removal of the replicas whose merge descriptor proves, and that this node has missed.
// Each stays until other nodes, of which informer is asked first, have reported newer replicas of all its keys.
func (wc *restartChecks) removeSupersededReplicas(descriptor *meta.Descriptor, informer meta.NodeID) {
	for _, r := range wc.replicas.listOverlapping(descriptor) {
		if r.isInstalled() && !r.isRemoved() && descriptor.Supersedes(r.state.Descriptor) {
			wc.removeIfHeldElsewhere(r, informer, bytes.Clone(r.state.Descriptor.Span.Start))
		}
	}
}
