package store

import (
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// checkpointer bounds the log on disk and the write buffer in memory. A checkpoint stores the data and the states
// of all replicas as of one instant, so a restart replays exactly what followed it.
// It costs O(replicas that have changed since the last one), and sends no message.
type checkpointer struct {
	// logBytes is the size of the records since the last checkpoint began.
	logBytes int64
	// dirty lists the replicas whose saved state is behind their state or their records.
	dirty []*localReplica
	// buffer is where each saved value is encoded.
	buffer    []byte
	isRunning bool
	// isExpiryDue asks for a checkpoint, which the expiry then follows.
	isExpiryDue bool
	// adoptions holds the staged snapshots that wait for a checkpoint. The running one has logged the first loggedAdoptionCount.
	adoptions           []adoption
	loggedAdoptionCount int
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
	isDue := c.logBytes >= s.config.CheckpointBytes || s.versions.NeedsFlush() || c.isExpiryDue || len(c.adoptions) > 0
	if c.isRunning || !isDue || !s.health.isVerified() {
		return
	}
	segment := s.deps.Log.Rotate()
	for r := range visitReplicasPrefetched(c.dirty, partReplication) {
		if entries := r.group.Log.GetEntriesAfter(r.state.AppliedIndex); len(entries) > 0 {
			s.appendRecord(r, &logRecord{kind: recordAppend, hardState: r.group.GetHardState(), entries: entries})
		}
	}
	c.logAdoptions()
	s.logWatermarks(true)
	s.logExclusions()
	c.isRunning, c.logBytes = true, 0
	s.afterSync(func() { s.sealCheckpoint(segment) })
}

// sealCheckpoint saves everything else that the earlier segments hold, and removes them once that is durable.
func (s *Store) sealCheckpoint(segment uint64) {
	var plan *expiryPlan
	if s.checkpoints.isExpiryDue = false; s.isExpiryDue() {
		plan = s.planExpiry()
	}
	s.saveDirtyReplicas()
	s.local.setValue([]byte{keyFirstSegment}, wire.AppendInt(nil, segment))
	if s.commitBatch(); s.err != nil {
		return
	}
	flush := s.versions.Seal()
	s.runInBackground("flushing the write buffer", flush.Write, func() {
		flush.Publish()
		s.startMerge(plan)
		s.finishAdoptions(func() {
			s.runInBackground("removing log segments", func() error { return s.deps.Log.RemoveBefore(segment) }, func() { s.checkpoints.isRunning = false })
		})
	})
}

// saveDirtyReplicas leaves those dirty whose entries the next checkpoint must copy.
// A replica that waits for its first snapshot has no state yet, and its installation marks it again.
func (s *Store) saveDirtyReplicas() {
	replicas := s.checkpoints.dirty
	s.checkpoints.dirty = make([]*localReplica, 0, len(replicas))
	for r := range visitReplicasPrefetched(replicas, partDescriptor|partRecords) {
		if r.isDirty = false; !r.isInstalled() {
			continue
		}
		r.saveState()
		r.saveWatermark()
		if r.group.Log.GetLastIndex() > r.state.AppliedIndex {
			r.markDirty()
		}
	}
}

// saveEncoded sets key to the value that appendValue appends to an empty buffer.
func (s *Store) saveEncoded(key []byte, appendValue func([]byte) []byte) {
	value := appendValue(s.checkpoints.buffer[:0])
	if s.local.setValue(key, value); wire.IsWorthReusing(value) {
		s.checkpoints.buffer = value
	}
}
