package store

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// logWriter appends the records of all replicas to the node's log, and syncs them in groups.
type logWriter struct {
	*environment
	pacer      *pacer
	health     *health
	exclusions *restartcheck.Exclusions

	// open waits for the next sync, syncing for the one in progress, and durable for stage 3 of the pipeline.
	open, syncing, durable syncGroup
	// syncStartedAt is zero while no sync is in progress.
	syncStartedAt hlc.Instant
	syncs         syncMeter
	// sizeBytes is the size of the records since the last checkpoint began.
	sizeBytes int64
	// dirty lists the replicas whose saved state is behind their state or their records.
	dirty []*localReplica
	// hasUnsavedSize means that a restart would restore an outdated size, and keep a range from merging.
	hasUnsavedSize bool
	record         logRecord

	acknowledgedCounter meta.DiskCounter
	incarnations        []uint64
}

func (lw *logWriter) markDirty(r *localReplica) {
	if !r.isDirty {
		r.isDirty = true
		lw.dirty = append(lw.dirty, r)
	}
}

func (lw *logWriter) logExclusions() {
	lw.appendNodeRecord(&logRecord{kind: recordExclusions, exclusions: lw.exclusions.GetLogged(), uncovered: lw.exclusions.GetUncovered()})
}

// afterSync calls done once everything appended so far is durable, and applied unless it waits for its applyInputs.
func (lw *logWriter) afterSync(done func()) {
	lw.open.callbacks = append(lw.open.callbacks, done)
}

// startSync is stage 2. It returns when it must be called again, unless a sync completes first.
func (lw *logWriter) startSync() hlc.Instant {
	if lw.syncStartedAt != 0 || lw.open.isEmpty() || lw.err != nil {
		return hlc.Never
	}
	if !lw.pacer.admitSync(lw.now) {
		return lw.pacer.endsAt
	}
	lw.open, lw.syncing, lw.syncStartedAt = lw.syncing, lw.open, lw.now
	lw.deps.Log.Sync(lw.deps.BootMarker.TrackSync(func(counter meta.DiskCounter, err error) {
		lw.deps.Executor.PostPriorityTask(func() {
			if err != nil {
				// After a failed sync the kernel may have dropped the pages, and a retry would report success.
				lw.recordFatalError(fmt.Errorf("syncing the Raft log: %w", err))
				return
			}
			lw.syncs.recordSync(lw.deps.Time.ReadMonotonic().Sub(lw.syncStartedAt))
			lw.health.diskCounter, lw.syncStartedAt = counter, 0
			lw.syncing.moveTo(&lw.durable)
		})
	}))
	return hlc.Never
}

// appendRecord adds a record of r to the log. It becomes durable with the next sync.
func (lw *logWriter) appendRecord(r *localReplica, record *logRecord) {
	record.rangeID, record.replicaID = r.getRangeID(), r.group.GetID()
	lw.appendNodeRecord(record)
	lw.markDirty(r)
}

func (lw *logWriter) appendNodeRecord(record *logRecord) {
	// The log takes an interface, so passing record itself would allocate it.
	lw.record = *record
	lw.sizeBytes += int64(lw.deps.Log.AppendEncoded(&lw.record))
	lw.record = logRecord{}
}

func (lw *logWriter) logSnapshot(r *localReplica, sn *snapshot.Snapshot) {
	lw.appendRecord(r, &logRecord{kind: recordSnapshot, snapshot: sn.Encoded, snapshotAfter: sn.After, isStaged: sn.IsStaged})
}

// persistSnapshot restarts the replica's entries after a snapshot, and appends it to the log unless a checkpoint has done so.
func (lw *logWriter) persistSnapshot(r *localReplica, sn *snapshot.Snapshot) {
	if !sn.IsStaged {
		lw.logSnapshot(r, sn)
	}
	r.group.ResetLog(sn.State.AppliedIndex, sn.State.AppliedTerm)
}

type syncGroup struct {
	readies   []pendingReady
	callbacks []func()
}

// moveTo appends the group to other and empties it.
func (g *syncGroup) moveTo(other *syncGroup) {
	other.readies = append(other.readies, g.readies...)
	other.callbacks = append(other.callbacks, g.callbacks...)
	g.clearGroup()
}

func (g *syncGroup) clearGroup() {
	clear(g.readies)
	g.readies, g.callbacks = g.readies[:0], nil
}

func (g *syncGroup) isEmpty() bool { return len(g.readies) == 0 && len(g.callbacks) == 0 }
