package store

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store/requeststore"
	"github.com/tidemark-db/tidemark/internal/kv/watch"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// applier applies committed entries.
type applier struct {
	*environment
	scheduler *scheduler
	pacer     *pacer
	storage   *storage
	log       *logWriter
	views     *viewPublisher
	closing   *closer
	retention *retainer
	lifecycle *lifecycle

	loader  inputLoader
	command replica.Command
	effect  replica.Effect
	// appliedRowCount is the sum of countRows over all applied commands.
	appliedRowCount int
}

// applyBatch is the one batch into which all replicas apply. It implements replica.Data.
type applyBatch struct {
	*mvcc.Batch
	data     *mvcc.Store
	requests requeststore.Store
	feed     *watch.Feed
}

func (b *applyBatch) WriteVersion(write *replica.StampedWrite) int64 {
	b.reportWrite(write)
	switch {
	case write.IsRangeDelete:
		b.DeleteRange(write.GetDeletedSpan(), write.Timestamp)
	case write.IsDelete:
		b.Delete(write.Key, write.Timestamp)
	default:
		b.PutExpiring(write.Key, write.Value, write.Timestamp, write.GetExpiresAt(write.Timestamp))
	}
	return history.GetVersionSize(write.Key, write.Value)
}

func (b *applyBatch) GetVersionTimestamp(key []byte, at hlc.Timestamp) (hlc.Timestamp, error) {
	b.Commit()
	version, err := b.data.GetVersionLifetime(key, at-1)
	return version.GetVersionAt(at), err
}

func (b *applyBatch) GetCounter(key []byte, at hlc.Timestamp) (counter replica.Counter, err error) {
	b.Commit()
	err = b.data.Get([][]byte{key}, at, &counter)
	return counter, err
}

// applyAllCommitted applies whatever is durably committed, as recovery would before the next record.
// Only a delayed apply can have left anything.
func (ap *applier) applyAllCommitted(r *localReplica) {
	ap.applyThrough(r, meta.LogIndex(r.group.GetHardState().Commit))
	ap.storage.commitBatch()
	ap.views.publishView(r)
}

// applyThrough is applyEntries without applyInputs, so it may wait for the disk. It serves recovery and applyAllCommitted.
func (ap *applier) applyThrough(r *localReplica, index meta.LogIndex) {
	ap.applyEntries(r, index, &ap.storage.batch, math.MaxInt)
}

// applyEntries applies the entries through index into the batch, but no further one after maxRowCount rows.
// The caller commits the batch, then publishes a view.
func (ap *applier) applyEntries(r *localReplica, index meta.LogIndex, data replica.Data, maxRowCount int) {
	if index <= r.state.AppliedIndex {
		return
	}
	if r.group.Log.GetCompactedIndex() > r.state.AppliedIndex || index > r.group.Log.GetLastIndex() {
		ap.recordFatalError(fmt.Errorf("range %d: the log lacks committed entries %d to %d", r.getRangeID(), r.state.AppliedIndex+1, index))
		return
	}
	entries := r.group.Log.GetEntriesAfter(r.state.AppliedIndex)[:index-r.state.AppliedIndex]
	for i, startCount := 0, ap.appliedRowCount; i < len(entries) && ap.err == nil && ap.appliedRowCount-startCount < maxRowCount; i++ {
		if err := ap.applyEntry(r, &entries[i], data); err != nil {
			ap.recordFatalError(fmt.Errorf("applying entry %d of range %d: %w", entries[i].Index, r.getRangeID(), err))
		}
	}
	ap.log.markDirty(r)
}

func (ap *applier) applyEntry(r *localReplica, entry *raftpb.Entry, data replica.Data) error {
	if observer := ap.deps.RaftObserver; observer != nil {
		observer.ObserveApply(r.getRangeID(), entry)
	}
	command, effect := &ap.command, &ap.effect
	if err := replica.DecodeEntry(entry, command); err != nil {
		return err
	}
	holder := r.state.Lease.Holder
	previous := previousState{Descriptor: r.state.Descriptor, Leaseholder: holder.NodeID, LeaseEpoch: holder.Epoch}
	if err := r.machine.Apply(meta.Term(entry.Term), command, data, effect); err != nil {
		return err
	}
	r.recordOutcome(entry, effect)
	ap.pacer.writeCount += len(command.Writes) + len(command.Resolutions)
	ap.appliedRowCount += countRows(command)
	if command.IsControl() {
		ap.scheduler.requestReconcile(r)
	}
	if effect.IsRejected {
		return nil
	}
	if timestamp, isStamped := command.GetFirstTimestamp(); isStamped {
		// The other side of every promise: if one was false, stop rather than answer wrongly again.
		if closed := r.getClosed(); timestamp <= closed {
			return fmt.Errorf("timestamp %d is not above the closed timestamp %d", timestamp, closed)
		}
		ap.retention.scheduleMaintenance(r)
	}
	if int(command.Kind) < len(commandHandlers) && commandHandlers[command.Kind] != nil {
		commandHandlers[command.Kind](ap, r, previous)
	}
	return nil
}

// countRows counts a step as the rows that it writes or has read, and anything else as one.
func countRows(command *replica.Command) int {
	rowCount := len(command.Writes) + len(command.Resolutions)
	for i := range command.Writes {
		if step := command.Writes[i].Step; step != nil {
			rowCount += max(step.Part.CountItems()-1, 0)
		}
	}
	return rowCount
}
