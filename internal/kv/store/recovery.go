package store

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
	"github.com/tidemark-db/tidemark/internal/kv/store/localstate"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// replayBatchBytes is how much log is replayed into one batch.
const replayBatchBytes = 256 << 10

// recovery loads the replicas at the start, and replaces them in a Rebuild.
type recovery struct {
	*environment
	replicas   *replicaIndex
	exclusions *restartcheck.Exclusions
	storage    *storage
	log        *logWriter
	watermarks *watermarkSaver
	views      *viewPublisher
	retention  *retainer
	compactor  *logCompactor
	lifecycle  *lifecycle
	applier    *applier
}

// recoverReplicas loads the saved replicas, then replays the log over them.
func (rv *recovery) recoverReplicas() error {
	if exists, err := rv.storage.local.CheckIdentity(rv.config.NodeID); err != nil {
		return err
	} else if !exists {
		return errors.New("the engine holds no store")
	}
	if err := rv.storage.local.LoadReplicas(rv.addSavedReplica); err != nil {
		return err
	}
	if err := rv.migrateVersions(); err != nil {
		return fmt.Errorf("migrating the versions of format 1: %w", err)
	}
	firstSegment, err := rv.storage.local.ReadFirstSegment()
	if err != nil {
		return err
	}
	rv.compactor.recoverQueues(rv.replicas)
	err = rv.storage.data.RunWithoutCache(func() error {
		defer rv.storage.commitBatch()
		return rv.deps.Log.Replay(firstSegment, rv.replayRecord)
	})
	if err != nil {
		return fmt.Errorf("replaying the Raft log: %w", err)
	}
	var spans []meta.Span
	rv.replicas.visitAll(func(r *localReplica) {
		spans = append(spans, r.state.Descriptor.Span)
		rv.watermarks.restoreWatermark(r)
		rv.views.publishView(r)
		rv.retention.resumeMaintenance(r)
	})
	rv.storage.data.GetCache().SetServedSpans(spans)
	return rv.err
}

// migrateVersions must follow the loading of the saved states, and precede the replay.
func (rv *recovery) migrateVersions() error {
	rv.storage.local.SaveIdentity(rv.config.NodeID)
	return rv.storage.versions.Migrate(func() (limits, savedStates []history.Limit) {
		rv.replicas.visitAll(func(r *localReplica) {
			limits = append(limits, history.Limit{Span: r.state.Descriptor.Span, Threshold: r.state.CollectionThreshold})
			savedStates = append(savedStates, history.Limit{Span: r.state.Descriptor.Span, Threshold: r.state.LastWrite})
		})
		return limits, savedStates
	})
}

func (rv *recovery) addSavedReplica(id meta.ReplicaID, hardState raftpb.HardState, state replica.State) (localstate.Destination, error) {
	r := rv.lifecycle.addReplica(id, &replica.Machine{State: state})
	return localstate.Destination{Machine: &r.machine, Requests: &r.savedRequests, Watermark: &r.loggedWatermark.value}, r.group.Append(hardState, nil)
}

// replayRecord repeats one record. The checkpoint may include it already.
func (rv *recovery) replayRecord(encoded []byte) error {
	record, err := nodelog.DecodeRecord(encoded)
	if err != nil {
		return err
	}
	before := rv.log.SizeBytes
	if rv.log.SizeBytes += int64(len(encoded)); before/replayBatchBytes != rv.log.SizeBytes/replayBatchBytes {
		rv.storage.commitBatch()
	}
	if record.Kind == nodelog.KindExclusions {
		rv.exclusions.Recover(record.Exclusions, record.Uncovered)
		return rv.err
	}
	if record.Kind == nodelog.KindAcknowledgedCounter {
		rv.log.acknowledgedCounter = record.Counter
		return rv.err
	}
	if record.Kind == nodelog.KindIncarnations {
		rv.log.incarnations = record.Incarnations
		return rv.err
	}
	if record.Kind == nodelog.KindUncovered {
		rv.exclusions.AddUncovered(record.Uncovered)
		return rv.err
	}
	if record.Kind == nodelog.KindWatermarks {
		rv.watermarks.replayWatermarks(&record.Watermarks)
		rv.retention.releaseSplitHalves(rv.watermarks.getLoggedClosed)
		return rv.err
	}
	r := rv.replicas.GetReplica(record.RangeID)
	if r == nil || r.group.GetID() != record.ReplicaID {
		if rv.storage.local.WasDestroyed(record.RangeID, record.ReplicaID) {
			return rv.err
		}
		if r != nil || record.Kind != nodelog.KindSnapshot {
			return fmt.Errorf("the log names replica %d of range %d, which the engine lacks", record.ReplicaID, record.RangeID)
		}
	}
	switch record.Kind {
	case nodelog.KindAppend:
		if err := r.group.Append(record.HardState, record.Entries); err != nil {
			return fmt.Errorf("range %d: %w", record.RangeID, err)
		}
		rv.log.markDirty(r)
		rv.applier.applyThrough(r, meta.LogIndex(record.HardState.Commit))
		rv.compactor.compactLog(r) // It keeps the entries, which a peer may lack.
		rv.compactor.limitRetainedLog()
	case nodelog.KindSnapshot:
		rv.recordFatalError(rv.replaySnapshot(r, &record))
	case nodelog.KindDestroy:
		rv.lifecycle.destroyReplica(r)
	case nodelog.KindWatermarks, nodelog.KindExclusions, nodelog.KindUncovered, nodelog.KindAcknowledgedCounter, nodelog.KindIncarnations:
	}
	return rv.err
}

func (rv *recovery) replaySnapshot(r *localReplica, record *nodelog.Record) error {
	decoded, err := snapshot.Decode(record.Snapshot)
	if err != nil {
		return err
	}
	if decoded.After, decoded.IsStaged = record.SnapshotAfter, record.IsStaged; decoded.IsStaged && !rv.storage.wasAdopted(decoded) {
		return nil
	}
	if r == nil {
		r = rv.lifecycle.addReplica(record.ReplicaID, &replica.Machine{State: decoded.State})
		rv.lifecycle.installSnapshot(r, decoded)
	} else if decoded.State.AppliedIndex > r.state.AppliedIndex {
		rv.lifecycle.installSnapshot(r, decoded)
	}
	r.group.ResetLog(r.state.AppliedIndex, r.state.AppliedTerm)
	return nil
}
