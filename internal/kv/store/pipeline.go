package store

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// maxReplicasPerPass bounds one call of Process, so that closing and heartbeats run on time
// when tens of thousands of ranges wake together.
const maxReplicasPerPass = 4096

// maxReadiesPerBatch keeps the replicas of an apply batch in the processor's cache until their Readies are finished.
const maxReadiesPerBatch = 256

// maxPassesPerApply is the number of rows, in units of Config.MaxWritesPerPass, after which the rest of a Ready waits for
// the next pass. Only a catch-up has that many. It may have hundreds of thousands of deletions of intervals, which take seconds.
const maxPassesPerApply = 8

// pipeline moves the ranges that have work through three stages:
//
//  1. Take the range's Ready, and append its records to the shared log.
//  2. Sync the log, once for all ranges. One sync runs at a time; the next collects whatever arrives meanwhile.
//  3. Apply the committed entries of many ranges in one batch, then publish views, send messages and answer clients.
//
// A range has at most one Ready in the pipeline. Its messages leave only in stage 3, so a leader
// has synced every entry before it sends it, which early commit relies on.
type pipeline struct {
	*environment
	scheduler  *scheduler
	pacer      *pacer
	health     *health
	storage    *storage
	log        *logWriter
	views      *viewPublisher
	outboxes   *outboxSet
	compactor  *logCompactor
	results    *writeResults
	proposer   *proposer
	confirmer  *confirmer
	roles      *roleTracker
	replicator *replicator
	flow       *flowControl
	writer     *writer
	lifecycle  *lifecycle
	applier    *applier
	reconciler *reconciler
	appends    *appendQueues

	// passStartCount is applier.appliedRowCount at the start of this pass.
	passStartCount int
	// delayed holds the applies that Faults.ApplyDelay or maxPassesPerApply has postponed, in order.
	delayed   []delayedApply
	ready     raftdriver.Ready
	message   raftpb.Message
	undecided undecidedSet
}

// pendingReady is what remains to be done for a Ready once its records are durable.
type pendingReady struct {
	replica *localReplica
	// isFromRaft is false for a snapshot that creates the replica, and for the parts of a Ready that do not end it.
	isFromRaft  bool
	snapshot    *snapshot.Snapshot
	commitIndex meta.LogIndex
	outbox      raftdriver.Outbox
	// inputs is nil if the entries through commitIndex read nothing.
	inputs *applyInputs
	// appliedBefore is the applied index at the start of stage 3.
	appliedBefore meta.LogIndex
}

func (p *pendingReady) getReplica() *localReplica { return p.replica }

type delayedApply struct {
	replica *localReplica
	index   meta.LogIndex
	dueAt   hlc.Instant
	inputs  *applyInputs
	// isFromRaft is true while the Ready must stay in progress, with its outbox, because Raft would count a replica change as applied.
	isFromRaft bool
	outbox     raftdriver.Outbox
}

// runStages advances all stages until nothing more can be done without a sync.
func (pl *pipeline) runStages() {
	pl.appends.updateCredit()
	pl.releaseDelayedApplies()
	pl.passStartCount = pl.applier.appliedRowCount
	for budget := maxReplicasPerPass; pl.err == nil; {
		// An acknowledgement leaves before the next apply, which may change the voters that it counted.
		pl.results.deliverResults()
		pl.finishDurable()
		pl.results.deliverResults()
		pl.resumeWrites()
		pl.writer.runRound(pl.processNow)
		count := min(len(pl.scheduler.queue), budget)
		if count == 0 {
			break
		}
		for r := range visitReplicasPrefetched(pl.scheduler.queue[:count], partsForApply|partWaitingWrite) {
			pl.processQueued(r)
			if r.isQueued = false; r.needsReconcile {
				pl.scheduler.enqueueReplica(r)
			}
		}
		budget -= count
		pl.scheduler.queue = pl.scheduler.queue[:copy(pl.scheduler.queue, pl.scheduler.queue[count:])]
	}
	pl.appends.resumeAppends()
	pl.writer.locks.renewBudget()
}

// processNow is stage 1 for a replica that may also be in the queue.
func (pl *pipeline) processNow(r *localReplica) {
	wasQueued := r.isQueued
	r.isQueued = true
	pl.processQueued(r)
	if r.isQueued = wasQueued; r.needsReconcile {
		pl.scheduler.enqueueReplica(r)
	}
}

// processQueued is stage 1.
func (pl *pipeline) processQueued(r *localReplica) {
	if r.membership == membershipRemoved && !r.isPersisting() {
		pl.applier.applyAllCommitted(r)
		pl.log.appendReplicaRecord(r, &nodelog.Record{Kind: nodelog.KindDestroy})
		pl.lifecycle.destroyReplica(r)
	}
	if r.isRemoved() || r.isAdopting() || !r.isInstalled() {
		// A removed replica is destroyed only after its sync, which on a stalled disk outlasts the requests' timeouts.
		r.needsReconcile = false
		pl.writer.serveWaiting(r)
		return
	}
	if r.needsReconcile {
		pl.reconciler.reconcileState(r)
	}
	pl.writer.serveWaiting(r)
	pl.confirmer.serveConfirmations(r)
	if pl.now < r.heldUntil {
		pl.scheduler.scheduleWake(r, r.heldUntil)
	} else if !r.isPersisting() && !r.hasPartialApply && r.group.HasReady() {
		r.group.TakeReady(&pl.ready)
		pl.persistReady(r, &pl.ready, nil)
	}
}

// persistReady takes sn, which has been persisted, if and only if ready restores a snapshot.
func (pl *pipeline) persistReady(r *localReplica, ready *raftdriver.Ready, sn *snapshot.Snapshot) {
	pending := pendingReady{replica: r, isFromRaft: true, snapshot: sn, outbox: ready.Outbox, commitIndex: ready.CommitIndex}
	if len(ready.Entries) > 0 || !raft.IsEmptyHardState(ready.HardState) {
		pl.recordFatalError(r.group.AppendReady(ready))
		pl.log.appendReplicaRecord(r, &nodelog.Record{Kind: nodelog.KindAppend, HardState: r.group.GetHardState(), Entries: ready.Entries})
		pl.undecided.addReplica(r)
	}
	if pending.snapshot == nil {
		pending.inputs = pl.applier.startLoadingInputs(r, ready.CommitIndex)
	}
	pl.health.recordCommit(r, ready.CommitIndex)
	r.phase = max(r.phase, phasePersisting)
	if ready.MustSync || pending.snapshot != nil {
		pl.log.AwaitSync(pending)
	} else {
		pl.log.Durable.Items = append(pl.log.Durable.Items, pending)
	}
	*ready = raftdriver.Ready{}
}

// isPassFull reports whether stage 3 must continue in the next pass. Syncs start and messages leave between passes, so that
// a backlog keeps the disk and the peers busy while it is applied. A callback of AfterSync waits for no further pass.
func (pl *pipeline) isPassFull() bool {
	return pl.applier.appliedRowCount-pl.passStartCount >= pl.config.MaxWritesPerPass && len(pl.log.Durable.Callbacks) == 0
}

// finishDurable is stage 3.
func (pl *pipeline) finishDurable() {
	durable := &pl.log.Durable
	durable.Items = pl.applier.loader.releaseLoaded(durable.Items, pl.recordFatalError)
	rest := durable.Items
	for len(rest) > 0 && !pl.isPassFull() {
		count := 0
		for ready := range visitPrefetched(rest[:min(len(rest), maxReadiesPerBatch)], partsForApply, (*pendingReady).getReplica) {
			pl.applyCommitted(ready)
			if count++; pl.isPassFull() {
				break
			}
		}
		if pl.storage.commitBatch(); pl.err != nil {
			return
		}
		for i := range rest[:count] {
			pl.finishReady(&rest[i])
		}
		rest = rest[count:]
	}
	if pl.storage.commitBatch(); pl.err != nil {
		return
	}
	if len(rest) > 0 {
		durable.Items = slices.Delete(durable.Items, 0, len(durable.Items)-len(rest))
		return
	}
	callbacks := durable.Callbacks
	durable.Clear()
	for _, callback := range callbacks {
		callback()
	}
}

func (pl *pipeline) applyCommitted(p *pendingReady) {
	r := p.replica
	if r.isDestroyed() {
		return // A merge does not wait for the Ready of the frozen replica.
	}
	p.appliedBefore, r.hasPartialApply = r.state.AppliedIndex, false
	if p.snapshot != nil {
		pl.lifecycle.installSnapshot(r, p.snapshot)
	}
	// Raft counts these entries as applied from now on, which is safe to postpone only without a replica change.
	if delay := pl.faults.ApplyDelay; delay > 0 && p.isFromRaft && p.commitIndex != 0 && !r.group.HasPendingConfigChange() {
		pl.delayed = append(pl.delayed, delayedApply{replica: r, index: p.commitIndex, dueAt: pl.now.Add(delay)})
		return
	}
	// A delayed apply outdates the inputs.
	var data replica.Data = &pl.storage.batch
	var inputs *applyInputs
	if p.inputs != nil && p.inputs.appliedIndex == r.state.AppliedIndex {
		data, inputs = p.inputs, p.inputs
	}
	maxRowCount := maxPassesPerApply * pl.config.MaxWritesPerPass
	if p.snapshot != nil && p.commitIndex > r.state.AppliedIndex+1 && r.group.HasPendingConfigChange() {
		maxRowCount = math.MaxInt
	}
	if pl.applier.applyEntries(r, p.commitIndex, data, maxRowCount); r.state.AppliedIndex < p.commitIndex && !r.isDestroyed() {
		if inputs != nil {
			inputs.appliedIndex = r.state.AppliedIndex // They reflect the entries that were applied with them.
		}
		rest := delayedApply{replica: r, index: p.commitIndex, dueAt: pl.now, inputs: inputs}
		if p.isFromRaft && r.group.HasPendingConfigChange() {
			rest.isFromRaft, rest.outbox, p.isFromRaft, p.outbox = true, p.outbox, false, raftdriver.Outbox{}
		}
		pl.delayed, r.hasPartialApply = append(pl.delayed, rest), true
	}
}

func (pl *pipeline) finishReady(p *pendingReady) {
	r := p.replica
	if r.isDestroyed() {
		return
	}
	hasApplied := r.state.AppliedIndex != p.appliedBefore || p.snapshot != nil
	if hasApplied {
		pl.views.publishView(r)
		pl.health.measureApplyLag(r)
		pl.undecided.removeIfDecided(r)
		r.recordProgress()
	}
	hasReported := false
	r.group.VisitMessages(&p.outbox, &pl.message, func(message *raftpb.Message) {
		if !pl.appends.delayAppend(r, message) {
			hasReported = pl.replicator.sendRaftMessage(r, message) || hasReported
		}
	})
	if p.isFromRaft {
		r.group.Advance()
	}
	if p.isFromRaft || r.hasPartialApply { // A replica change in any part can end the leadership.
		pl.roles.observeRole(r)
	}
	if p.isFromRaft || p.snapshot != nil {
		r.phase = phaseIdle
	}
	if hasApplied && !hasReported && r.leader == nil && r.search.Leader.ID != 0 {
		pl.outboxes.sendToReplica(r, r.search.Leader, &envelope{kind: envelopeApplied})
	}
	pl.proposer.acknowledgeProposals(r)
	pl.compactor.compactLog(r)
	if r.waiting != nil || r.isRemoved() || r.group.HasReady() {
		pl.scheduler.enqueueReplica(r)
	}
}

func (pl *pipeline) hasDueApply() bool {
	return len(pl.delayed) > 0 && (pl.delayed[0].dueAt <= pl.now || pl.faults.ApplyDelay == 0)
}

func (pl *pipeline) releaseDelayedApplies() {
	for pl.hasDueApply() {
		if due := pl.delayed[0]; !due.replica.isDestroyed() {
			pl.log.Durable.Items = append(pl.log.Durable.Items, pendingReady{
				replica: due.replica, commitIndex: due.index, inputs: due.inputs, isFromRaft: due.isFromRaft, outbox: due.outbox,
			})
		}
		pl.delayed[0], pl.delayed = delayedApply{}, pl.delayed[1:]
	}
}

// resumeWrites frees capacity in the window, and gives it to the replicas that have waited longest.
// Nothing else frees capacity, so no other replica can take it first.
func (pl *pipeline) resumeWrites() {
	pl.flow.releaseCapacity()
	for r := pl.flow.takeThrottled(); r != nil; r = pl.flow.takeThrottled() {
		pl.processQueued(r)
		pl.scheduler.enqueueReplica(r)
	}
}

// startInstallation enters the pipeline. ready is nil if the snapshot creates the replica.
func (pl *pipeline) startInstallation(r *localReplica, sn *snapshot.Snapshot, ready *raftdriver.Ready) {
	if pl.log.persistSnapshot(r, sn); ready != nil {
		pl.persistReady(r, ready, sn)
	} else {
		pl.log.AwaitSync(pendingReady{replica: r, snapshot: sn})
	}
}
