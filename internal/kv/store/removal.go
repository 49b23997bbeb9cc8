package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// HandleDirectoryEntry takes the answer to Cluster.LookUpRange.
func (s *Store) HandleDirectoryEntry(info meta.RangeInfo) {
	s.splitter.finishSplitLookup(info)
	if r := s.replicas.GetReplica(info.Descriptor.RangeID); r != nil {
		s.mover.recordListedDescriptor(r, info.Descriptor)
	}
	if r := s.replicas.GetReplica(info.Descriptor.RangeID); r != nil && info.Descriptor.HasRemoved(r.group.GetID()) && !r.isAwaitingFirstDirectoryEntry() {
		s.lifecycle.handleInferredRemoval(r, info.Descriptor.Replicas...)
	} else if r != nil {
		// Verifier checks start at the verification, and must get each entry that later counts as unchanged.
		if s.health.isVerified() && !info.Descriptor.HasRemoved(r.group.GetID()) {
			r.listedVersion = info.Descriptor.Version
		}
		s.checks.handleListedDescriptor(r, info.Descriptor)
	}
}

// handleInferredRemoval asks members for a removal notice. Other evidence names no split, which an unapplied entry may be,
// and does not show that any node still holds the range.
func (lf *lifecycle) handleInferredRemoval(r *localReplica, members ...meta.Replica) {
	if r.isRemoved() {
		return
	}
	for _, member := range members {
		if member.NodeID != lf.config.NodeID {
			lf.outboxes.sendToReplica(r, member, &envelope{kind: envelopeProbe})
		}
	}
}

// handleRemovalNotice keeps a replica that has a split to apply, or rows that no other node has reported.
// It gets another notice when it next seeks a leader.
func (lf *lifecycle) handleRemovalNotice(r *localReplica, sender meta.Replica, splits []replica.EntryID, spanEnd []byte) {
	if r.leader != nil {
		lf.roles.stepDown(r)
	}
	if !lf.splitter.applyLoggedSplit(r, splits, sender.ID) {
		lf.checks.removeIfHeldElsewhere(r, sender.NodeID, spanEnd)
	}
}

// destroyReplica deletes the replica and its data, and leaves a tombstone so that its ID is never used again.
func (lf *lifecycle) destroyReplica(r *localReplica) {
	lf.detachReplica(r, r.state.GetInfo())
	lf.storage.commitBatch()
	lf.dropSpan(r.state.Descriptor.Span)
	lf.health.relief.recordDestroyedReplica(r.state.SizeBytes, lf.now)
	lf.storage.local.DeleteReplica(r.group.GetID(), &r.machine, &r.savedRequests)
	lf.storage.commitBatch()
}

// dropSpan deletes the data of span, in which the node may still be a voter of a range that it has missed the split of.
func (lf *lifecycle) dropSpan(span meta.Span) {
	lf.recordFatalError(lf.storage.batch.clearData(span))
	lf.storage.local.AddDroppedSpan(span)
}

// detachReplica ends the replica's work and its view. Requests for it are redirected to successor.
func (lf *lifecycle) detachReplica(r *localReplica, successor meta.RangeInfo) {
	descriptor := r.state.Descriptor
	lf.roles.endLeadership(r)
	lf.checks.endCheck(r)
	lf.replicas.former.addRange(descriptor.RangeID, successor)
	lf.waiting.failWaiting(r, lf.replicas.newNoReplicaError(descriptor.RangeID))
	r.membership = membershipDestroyed
	lf.closing.announceLastIndex(r)
	r.followPeer(nil)
	r.group.ResetLog(r.state.AppliedIndex, r.state.AppliedTerm)
	lf.replicas.RemoveReplica(descriptor)
	lf.peers.UnlinkReplica(descriptor)

	// Readers check the view after reading, so it must go before the data does.
	lf.views.replaceView(r, nil)
}
