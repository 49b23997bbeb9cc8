package store

import (
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// maxIntakeSyncDuration bounds what the entries of peers add to one sync. A heartbeat waits for two, so a follower
// whose disk is too slow for them lags, but keeps its epoch and its peers.
const maxIntakeSyncDuration = 500 * time.Millisecond

// logWriter writes the records of the replicas and of the node to its log, and tracks what the next checkpoint must save.
type logWriter struct {
	*environment
	pacer      *pacer
	health     *health
	exclusions *restartcheck.Exclusions
	peers      *peerSet
	// observeSync takes the duration of each sync.
	observeSync func(time.Duration)

	nodelog.Writer[pendingReady]
	// dirty lists the replicas whose saved state is behind their state or their records.
	dirty []*localReplica
	// hasUnsavedSize means that a restart would restore an outdated size, and keep a range from merging.
	hasUnsavedSize bool

	// intakeLimit lowers Config.IntakeBytes. The last sync to start has syncingBytes, and began at a SizeBytes of sizeBytesAtSync.
	intakeLimit                   flowcontrol.SyncLimit
	syncingBytes, sizeBytesAtSync int64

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
	lw.AppendRecord(&nodelog.Record{Kind: nodelog.KindExclusions, Exclusions: lw.exclusions.GetLogged(), Uncovered: lw.exclusions.GetUncovered()})
}

// startSync is stage 2. It returns when it must be called again, unless a sync completes first.
func (lw *logWriter) startSync() hlc.Instant {
	if !lw.CanStartSync() || lw.err != nil {
		return hlc.Never
	}
	if !lw.pacer.admitSync(lw.now) {
		return lw.pacer.endsAt
	}
	peers.RecordSyncStart(lw.peers.All)
	lw.syncingBytes, lw.sizeBytesAtSync = lw.getUnsyncedBytes(), lw.SizeBytes
	lw.StartSync(lw.now)
	return hlc.Never
}

// getUnsyncedBytes returns the size of the records that wait for the next sync, or of those since a checkpoint.
func (lw *logWriter) getUnsyncedBytes() int64 {
	if lw.SizeBytes < lw.sizeBytesAtSync {
		return lw.SizeBytes
	}
	return lw.SizeBytes - lw.sizeBytesAtSync
}

// getIntakeBytes returns the budget for the entries of peers.
func (lw *logWriter) getIntakeBytes() int64 { return lw.intakeLimit.GetBytes(lw.config.IntakeBytes) }

// isNextSyncFull is false unless syncs have been slow.
func (lw *logWriter) isNextSyncFull() bool {
	return lw.getIntakeBytes() < lw.config.IntakeBytes && 2*lw.getUnsyncedBytes() >= lw.getIntakeBytes()
}

func (lw *logWriter) handleSync(counter meta.DiskCounter, err error) {
	if err != nil {
		lw.recordFatalError(fmt.Errorf("syncing the Raft log: %w", err))
		return
	}
	lw.health.diskCounter = counter
	duration := lw.GetSyncAge(lw.deps.Time.ReadMonotonic())
	lw.observeSync(duration)
	// The credit covers this sync and the next.
	lw.intakeLimit.RecordSync(flowcontrol.SyncSample{
		Duration: duration, TargetDuration: maxIntakeSyncDuration, UsedBytes: 2 * lw.syncingBytes, UsualBytes: lw.config.IntakeBytes, MinBytes: lw.config.IntakeBytes,
	})
	peers.RecordSyncEnd(lw.peers.All)
}

// appendReplicaRecord adds a record of r to the log. It becomes durable with the next sync.
func (lw *logWriter) appendReplicaRecord(r *localReplica, record *nodelog.Record) {
	record.RangeID, record.ReplicaID = r.getRangeID(), r.group.GetID()
	lw.AppendRecord(record)
	lw.markDirty(r)
}

func (lw *logWriter) logSnapshot(r *localReplica, sn *snapshot.Snapshot) {
	lw.appendReplicaRecord(r, &nodelog.Record{Kind: nodelog.KindSnapshot, Snapshot: sn.Encoded, SnapshotAfter: sn.After, IsStaged: sn.IsStaged})
}

// persistSnapshot restarts the replica's entries after a snapshot, and appends it to the log unless a checkpoint has done so.
func (lw *logWriter) persistSnapshot(r *localReplica, sn *snapshot.Snapshot) {
	if !sn.IsStaged {
		lw.logSnapshot(r, sn)
	}
	r.group.ResetLog(sn.State.AppliedIndex, sn.State.AppliedTerm)
}
