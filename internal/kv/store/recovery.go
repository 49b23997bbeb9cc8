package store

import (
	"errors"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// replayBatchBytes is how much log is replayed into one batch.
const replayBatchBytes = 256 << 10

// recoverReplicas loads the saved replicas, then replays the log over them.
func (s *Store) recoverReplicas() error {
	if exists, err := checkIdentity(s.local, s.config.NodeID); err != nil {
		return err
	} else if !exists {
		return errors.New("the engine holds no store")
	}
	if err := s.local.scanKeys([]byte{keyReplica}, s.loadReplica); err != nil {
		return fmt.Errorf("loading a replica: %w", err)
	}
	if err := s.local.scanKeys([]byte{keyRequests}, s.loadRequests); err != nil {
		return fmt.Errorf("loading request records: %w", err)
	}
	if err := s.local.scanKeys([]byte{keyWatermark}, s.loadWatermark); err != nil {
		return fmt.Errorf("loading a closed timestamp: %w", err)
	}
	if err := s.migrateVersions(); err != nil {
		return fmt.Errorf("migrating the versions of format 1: %w", err)
	}
	var firstSegment uint64
	if _, err := s.local.readValue([]byte{keyFirstSegment}, func(decoder *wire.Decoder) { firstSegment = wire.ReadInt[uint64](decoder) }); err != nil {
		return err
	}
	if err := s.deps.Log.Replay(firstSegment, s.replayRecord); err != nil {
		return fmt.Errorf("replaying the Raft log: %w", err)
	}
	s.commitBatch()
	s.replicas.visitAll(func(r *localReplica) {
		r.restoreWatermark()
		r.publishView()
		r.resumeMaintenance()
	})
	return s.err
}

// migrateVersions must follow the loading of the saved states, and precede the replay.
func (s *Store) migrateVersions() error {
	saveIdentity(s.local, s.config.NodeID)
	return s.versions.Migrate(func() (limits, savedStates []history.Limit) {
		s.replicas.visitAll(func(r *localReplica) {
			limits = append(limits, history.Limit{Span: r.state.Descriptor.Span, Threshold: r.state.CollectionThreshold})
			savedStates = append(savedStates, history.Limit{Span: r.state.Descriptor.Span, Threshold: r.state.LastWrite})
		})
		return limits, savedStates
	})
}

func (s *Store) loadReplica(_, value []byte) error {
	decoder := wire.NewDecoder(value)
	id, hardState, state := wire.ReadInt[meta.ReplicaID](decoder), raftutil.DecodeHardState(decoder), replica.DecodeState(decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	r := s.addReplica(id, &replica.Machine{State: state})
	return r.group.Append(hardState, nil)
}

// replayRecord repeats one record. The checkpoint may include it already.
func (s *Store) replayRecord(encoded []byte) error {
	record, err := decodeLogRecord(encoded)
	if err != nil {
		return err
	}
	before := s.checkpoints.logBytes
	if s.checkpoints.logBytes += int64(len(encoded)); before/replayBatchBytes != s.checkpoints.logBytes/replayBatchBytes {
		s.commitBatch()
	}
	if record.kind == recordExclusions {
		s.exclusions.recovered, s.exclusions.logged = record.exclusions, record.exclusions
		return s.err
	}
	if record.kind == recordWatermarks {
		s.replayWatermarks(&record.watermarks)
		return s.err
	}
	r := s.replicas.getReplica(record.rangeID)
	if r == nil || r.group.GetID() != record.replicaID {
		if s.wasDestroyed(record.rangeID, record.replicaID) {
			return s.err
		}
		if r != nil || record.kind != recordSnapshot {
			return fmt.Errorf("the log names replica %d of range %d, which the engine lacks", record.replicaID, record.rangeID)
		}
	}
	switch record.kind {
	case recordAppend:
		if err := r.group.Append(record.hardState, record.entries); err != nil {
			return fmt.Errorf("range %d: %w", record.rangeID, err)
		}
		r.markDirty()
		r.applyThrough(meta.LogIndex(record.hardState.Commit))
		r.group.Log.Compact(r.state.AppliedIndex)
	case recordSnapshot:
		s.recordFatalError(s.replaySnapshot(r, &record))
	case recordDestroy:
		r.destroyReplica()
	case recordWatermarks, recordExclusions:
	}
	return s.err
}

func (s *Store) replaySnapshot(r *localReplica, record *logRecord) error {
	decoded, err := snapshot.Decode(record.snapshot)
	if err != nil {
		return err
	}
	if decoded.After, decoded.IsStaged = record.snapshotAfter, record.isStaged; decoded.IsStaged && !s.wasAdopted(decoded) {
		return nil
	}
	if r == nil {
		r = s.addReplica(record.replicaID, &replica.Machine{State: decoded.State})
		r.installSnapshot(decoded)
	} else if decoded.State.AppliedIndex > r.state.AppliedIndex {
		r.installSnapshot(decoded)
	}
	r.group.ResetLog(r.state.AppliedIndex, r.state.AppliedTerm)
	return nil
}
