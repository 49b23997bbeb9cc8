package store

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store/requeststore"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// applyBatch is the one batch into which all replicas apply. It implements replica.Data.
type applyBatch struct {
	*mvcc.Batch
	data     *mvcc.Store
	requests requeststore.Store
}

func (b *applyBatch) WriteVersion(write *replica.StampedWrite) int64 {
	if write.IsDelete {
		b.Delete(write.Key, write.Timestamp)
	} else {
		b.Put(write.Key, write.Value, write.Timestamp)
	}
	return history.GetVersionSize(write.Key, write.Value)
}

func (b *applyBatch) GetVersionTimestamp(key []byte, at hlc.Timestamp) (hlc.Timestamp, error) {
	b.Commit()
	return b.data.GetVersionTimestamp(key, at)
}

func (s *Store) commitBatch() {
	if s.err == nil {
		s.pipeline.batch.Commit()
	}
}

// applyAllCommitted applies whatever is durably committed, as recovery would before the next record.
// Only a delayed apply can have left anything.
func (r *localReplica) applyAllCommitted() {
	r.applyThrough(meta.LogIndex(r.group.GetHardState().Commit))
	r.store.commitBatch()
	r.publishView()
}

// applyThrough is applyEntries without applyInputs, so it may wait for the disk. It serves recovery and delayed applies.
func (r *localReplica) applyThrough(index meta.LogIndex) {
	r.applyEntries(index, &r.store.pipeline.batch)
}

// applyEntries applies the entries through index into the batch. The caller commits the batch, then publishes a view.
func (r *localReplica) applyEntries(index meta.LogIndex, data replica.Data) {
	s := r.store
	if index <= r.state.AppliedIndex {
		return
	}
	if r.group.Log.GetCompactedIndex() > r.state.AppliedIndex || index > r.group.Log.GetLastIndex() {
		s.recordFatalError(fmt.Errorf("range %d: the log lacks committed entries %d to %d", r.getRangeID(), r.state.AppliedIndex+1, index))
		return
	}
	entries := r.group.Log.GetEntriesAfter(r.state.AppliedIndex)[:index-r.state.AppliedIndex]
	for i := 0; i < len(entries) && s.err == nil; i++ {
		if err := r.applyEntry(&entries[i], data); err != nil {
			s.recordFatalError(fmt.Errorf("applying entry %d of range %d: %w", entries[i].Index, r.getRangeID(), err))
		}
	}
	r.markDirty()
}

func (r *localReplica) applyEntry(entry *raftpb.Entry, data replica.Data) error {
	p := &r.store.pipeline
	if observer := r.store.deps.RaftObserver; observer != nil {
		observer.ObserveApply(r.getRangeID(), entry)
	}
	command, effect := &p.command, &p.effect
	if err := replica.DecodeEntry(entry, command); err != nil {
		return err
	}
	previous := r.state.GetInfo()
	previousEpoch := r.state.Lease.Holder.Epoch
	if err := r.machine.Apply(meta.Term(entry.Term), command, data, effect); err != nil {
		return err
	}
	r.recordOutcome(entry, effect)
	p.pacer.writeCount += len(command.Writes)
	if command.Kind != replica.CommandWrite {
		r.requestReconcile()
	}
	if effect.IsRejected {
		return nil
	}
	if timestamp, isStamped := command.GetFirstTimestamp(); isStamped {
		// The other side of every promise: if one was false, stop rather than answer wrongly again.
		if closed := r.getClosed(); timestamp <= closed {
			return fmt.Errorf("timestamp %d is not above the closed timestamp %d", timestamp, closed)
		}
		r.scheduleMaintenance()
	}
	switch command.Kind {
	case replica.CommandLease:
		r.handleLeaseChange(previous.Leaseholder, previousEpoch)
	case replica.CommandSplit:
		r.handleSplit(previous.Descriptor, effect.Right)
	case replica.CommandChangeReplicas:
		r.group.ApplyDescriptor(previous.Descriptor)
		r.handleDescriptorChange(previous.Descriptor)
		r.publishToDirectory(r.state.GetInfo())
		if r.state.Descriptor.HasRemoved(r.group.GetID()) {
			r.markRemoved()
		}
	case replica.CommandExpireRequests, replica.CommandNone, replica.CommandWrite:
	}
	return nil
}

func (r *localReplica) handleLeaseChange(previousNode meta.NodeID, previousEpoch meta.Epoch) {
	r.markChanged()
	// The directory already names the planned holder of a new cluster's range.
	if previousEpoch != 0 || previousNode != r.state.Lease.Holder.NodeID {
		r.publishToDirectory(r.state.GetInfo())
	}
}

// publishOnServing reports the changes that an earlier leader may have failed to report, and that this
// replica may know only from a snapshot. The directory already holds the first lease of a new cluster's range.
func (r *localReplica) publishOnServing() {
	if r.state.Lease.Sequence > 1 || r.state.Descriptor.Generation > 1 {
		r.publishToDirectory(r.state.GetInfo())
	}
}

// publishToDirectory reports a change, on the leader and the holder. If both fail first, publishOnServing reports it.
func (r *localReplica) publishToDirectory(ranges ...meta.RangeInfo) {
	s := r.store
	if s.health.isVerified() && (r.leader != nil || r.state.Lease.Holder == s.getHolder()) {
		for _, info := range ranges {
			s.deps.Cluster.PublishRange(info)
		}
	}
}
