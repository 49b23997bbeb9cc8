package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// HandleDirectoryEntry takes the answer to Cluster.LookUpRange. It destroys the local replica of the range
// if the directory shows that it was removed.
func (s *Store) HandleDirectoryEntry(info meta.RangeInfo) {
	s.finishSplitLookup(info)
	if r := s.replicas.getReplica(info.Descriptor.RangeID); r != nil && info.Descriptor.HasRemoved(r.group.GetID()) {
		r.handleInferredRemoval(info.Descriptor.Replicas...)
	} else if r != nil {
		r.handleCheckedDescriptor(info.Descriptor)
	}
}

// handleInferredRemoval acts on evidence of this replica's removal that does not name the range's splits.
// An unapplied entry may be one of them, so the replica then asks members for a removal notice.
func (r *localReplica) handleInferredRemoval(members ...meta.Replica) {
	if r.isRemoved || r.group.GetLastIndex() <= r.state.AppliedIndex {
		r.markRemoved()
		return
	}
	for _, member := range members {
		if member.NodeID != r.store.config.NodeID {
			r.sendToReplica(member, &envelope{kind: envelopeProbe})
		}
	}
}

func (r *localReplica) sendRemovalNotice(to meta.Replica) {
	r.sendToReplica(to, &envelope{kind: envelopeRemoved, splits: r.state.ListSplitEntries()})
}

// handleRemovalNotice keeps a replica that has a split to apply. It gets another notice when it next seeks a leader.
func (r *localReplica) handleRemovalNotice(sender meta.Replica, splits []replica.EntryID) {
	if r.leader != nil {
		r.stepDown()
	}
	if !r.applyLoggedSplit(splits, sender.ID) {
		r.markRemoved()
	}
}

// markRemoved acts on the knowledge that the range no longer includes this replica.
func (r *localReplica) markRemoved() {
	r.isRemoved = true
	r.store.pipeline.enqueueReplica(r)
}

// destroyReplica deletes the replica and its data, and leaves a tombstone so that its ID is never used again.
func (r *localReplica) destroyReplica() {
	s, descriptor := r.store, r.state.Descriptor
	r.endLeadership()
	r.endCheck()
	s.formerRanges.addRange(r.state.GetInfo())
	r.failWaiting(s.newNoReplicaError(descriptor.RangeID))
	r.isRemoved, r.isDestroyed = true, true
	r.announceLastIndex()
	r.followPeer(nil)
	r.group.ResetLog(r.state.AppliedIndex, r.state.AppliedTerm)
	s.replicas.removeReplica(r)
	s.peers.unlinkReplica(descriptor)

	// Readers check the view after reading, so it must go before the data does.
	r.replaceView(nil)
	s.commitBatch()
	s.recordFatalError(s.pipeline.batch.clearData(descriptor.Span))
	r.deleteSavedState()
	s.commitBatch()
}
