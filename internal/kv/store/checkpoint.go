package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// sizeCheckpointInterval spaces the checkpoints that save corrected sizes.
const sizeCheckpointInterval = time.Minute

// checkpointer bounds the log on disk and the write buffer in memory. A checkpoint stores the data and the states
// of all replicas as of one instant, so a restart replays exactly what followed it.
// It costs O(replicas that have changed since the last one), and sends no message.
type checkpointer struct {
	*environment
	health     *health
	storage    *storage
	log        *logWriter
	watermarks *watermarkSaver
	compactor  *logCompactor
	pipeline   *pipeline
	merges     *historyCompactor

	isRunning bool
	startedAt hlc.Instant
	// isFlushRequested is true if the maintenance of the history waits for a checkpoint.
	isFlushRequested bool
	// onNextFlush holds the callbacks of ShortenReplay. The next checkpoint takes them.
	onNextFlush []func()
	// adoptions holds the staged snapshots that wait for a checkpoint. The running one has logged the first loggedAdoptionCount.
	adoptions           []adoption
	loggedAdoptionCount int
	// adoptedAt is the start of the last checkpoint with any.
	adoptedAt hlc.Instant
}

// startCheckpoint starts a new segment, and copies into it the entries that are not yet applied, the streams' timestamps and the exclusions.
func (cp *checkpointer) startCheckpoint() {
	maxLogBytes := cp.config.CheckpointBytes + cp.storage.versions.GetLoadExtensionBytes()
	isDue := cp.log.SizeBytes >= maxLogBytes || cp.storage.versions.NeedsFlush() || cp.isFlushRequested
	isDue = isDue || len(cp.onNextFlush) > 0 || cp.log.hasUnsavedSize && cp.now.Sub(cp.startedAt) >= sizeCheckpointInterval
	if cp.isRunning || !isDue && !cp.isAdoptionDue() || !cp.health.isVerified() {
		return
	}
	cp.startedAt, cp.log.hasUnsavedSize = cp.now, false
	segment := cp.deps.Log.Rotate()
	for r := range visitReplicasPrefetched(cp.log.dirty, partReplication) {
		if entries := r.group.Log.GetEntriesAfter(r.state.AppliedIndex); len(entries) > 0 {
			cp.log.appendReplicaRecord(r, &nodelog.Record{Kind: nodelog.KindAppend, HardState: r.group.GetHardState(), Entries: entries})
		}
	}
	cp.logAdoptions()
	cp.watermarks.logWatermarks(true)
	cp.log.logExclusions()
	cp.log.logAcknowledgedCounter()
	cp.log.logIncarnations()
	cp.isRunning, cp.log.SizeBytes = true, 0
	onFlush := cp.onNextFlush
	cp.onNextFlush = nil
	cp.log.AfterSync(func() { cp.sealCheckpoint(segment, onFlush) })
}

// ShortenReplay calls done once a restart would replay little of the log so far. A stopping node calls it once.
func (s *Store) ShortenReplay(done func()) {
	// A replay takes about twice as long as a checkpoint, which is not worth its sorted run for a short log.
	const minLogShareDivisor = 8
	if cp := &s.checkpoints; cp.isRunning || cp.log.SizeBytes >= cp.config.CheckpointBytes/minLogShareDivisor {
		cp.onNextFlush = append(cp.onNextFlush, done)
	} else {
		done()
	}
}

// sealCheckpoint saves everything else that the earlier segments hold, and removes them once that is durable.
func (cp *checkpointer) sealCheckpoint(segment uint64, onFlush []func()) {
	var plan *history.ExpiryPlan
	if cp.isFlushRequested = false; cp.merges.maintainer.TryBeginExpiry() {
		plan = cp.merges.planExpiry()
	}
	cp.compactor.queueRetainedEntries()
	cp.saveDirtyReplicas()
	cp.storage.local.SaveFirstSegment(segment)
	if cp.storage.commitBatch(); cp.err != nil {
		return
	}
	flush := cp.storage.versions.Seal()
	cp.runInBackground("flushing the write buffer", flush.Write, func() {
		flush.Publish()
		for _, done := range onFlush {
			cp.compactor.queues.AfterWrites(done)
		}
		cp.merges.maintainer.StartWork(plan)
		cp.finishAdoptions(func() {
			cp.runInBackground("removing log segments", func() error { return cp.deps.Log.RemoveBefore(segment) }, func() { cp.isRunning = false })
		})
	})
}

// saveDirtyReplicas leaves those dirty whose entries the next checkpoint must copy.
// A replica that waits for its first snapshot has no state yet, and its installation marks it again.
func (cp *checkpointer) saveDirtyReplicas() {
	replicas := cp.log.dirty
	cp.log.dirty = make([]*localReplica, 0, len(replicas))
	for r := range visitReplicasPrefetched(replicas, partDescriptor|partRecords) {
		if r.isDirty = false; !r.isInstalled() {
			continue
		}
		cp.storage.saveState(r)
		cp.storage.saveWatermark(r)
		if r.group.Log.GetLastIndex() > r.state.AppliedIndex {
			cp.log.markDirty(r)
		}
	}
}

// scheduleMerges runs once per interval. A running checkpoint may have planned an expiry, which a join must not precede.
func (cp *checkpointer) scheduleMerges() {
	if cp.now >= cp.merges.common.refreshAt {
		cp.merges.refreshCommonSnapshot()
	}
	if cp.isFlushRequested = cp.merges.maintainer.NeedsFlush(cp.now.Sub(cp.startedAt)); !cp.isRunning {
		cp.merges.maintainer.StartWork(nil)
	}
}
