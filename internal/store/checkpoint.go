package store

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/wire"
)

// maxCheckpointSteps divides the saving of states, which for 8,000 busy replicas would stop the thread for 300 ms.
const maxCheckpointSteps = 256

// checkpointer bounds the log on disk. A checkpoint costs O(replicas with records since the last one),
// and sends no message.
type checkpointer struct {
	// logBytes is the size of the records since the last checkpoint began.
	logBytes int64
	// dirty lists the replicas whose saved state is behind their records.
	dirty     []*localReplica
	isRunning bool
}

func (r *localReplica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.store.checkpoints.dirty = append(r.store.checkpoints.dirty, r)
	}
}

// startCheckpoint starts a new segment, and copies into it the entries that are not yet applied, the streams' timestamps and the exclusions.
func (s *Store) startCheckpoint() {
	c := &s.checkpoints
	if c.isRunning || c.logBytes < s.config.CheckpointBytes || !s.health.isVerified() {
		return
	}
	segment, replicas := s.deps.Log.Rotate(), c.dirty
	c.isRunning, c.dirty = true, nil
	for r := range visitReplicasPrefetched(replicas, depthState) {
		r.isDirty = false
		if entries := r.group.Log.GetEntriesAfter(r.state.AppliedIndex); len(entries) > 0 {
			s.appendRecord(r, &logRecord{kind: recordAppend, hardState: r.group.GetHardState(), entries: entries})
		}
	}
	s.logWatermarks(true)
	s.logExclusions()
	c.logBytes = 0
	s.afterSync(func() { s.saveReplicas(segment, replicas, len(replicas)/maxCheckpointSteps+1) })
}

// saveReplicas saves everything else that the earlier segments hold, a few replicas after each sync.
func (s *Store) saveReplicas(segment uint64, replicas []*localReplica, replicasPerStep int) {
	count := min(len(replicas), replicasPerStep)
	for r := range visitReplicasPrefetched(replicas[:count], depthState) {
		if !r.isDestroyed {
			r.saveState()
			r.saveWatermark()
		}
	}
	if count == len(replicas) {
		s.finishCheckpoint(segment)
	} else {
		s.commitBatch()
		s.afterSync(func() { s.saveReplicas(segment, replicas[count:], replicasPerStep) })
	}
}

// finishCheckpoint removes the earlier segments once the engine is flushed.
func (s *Store) finishCheckpoint(segment uint64) {
	s.pipeline.batch.SetLocal([]byte{keyFirstSegment}, wire.AppendInt(nil, segment))
	if s.commitBatch(); s.err != nil {
		return
	}
	s.deps.Executor.Go(func() {
		err := s.deps.Engine.Flush()
		if err == nil {
			err = s.deps.Log.RemoveBefore(segment)
		}
		s.postTask(func() {
			s.checkpoints.isRunning = false
			if err != nil {
				s.recordFatalError(fmt.Errorf("checkpointing before log segment %d: %w", segment, err))
			}
		})
	})
}
