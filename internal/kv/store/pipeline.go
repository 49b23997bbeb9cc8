package store

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// maxReplicasPerPass bounds one call of Process, so that closing and heartbeats run on time
// when tens of thousands of ranges wake together.
const maxReplicasPerPass = 4096

// maxReadiesPerBatch keeps the replicas of an apply batch in the processor's cache until their Readies are finished.
const maxReadiesPerBatch = 256

// pipeline moves the ranges that have work through three stages:
//
//  1. Take the range's Ready, and append its records to the shared log.
//  2. Sync the log, once for all ranges. One sync runs at a time; the next collects whatever arrives meanwhile.
//  3. Apply the committed entries of many ranges in one batch, then publish views, send messages and answer clients.
//
// A range has at most one Ready in the pipeline. Its messages leave only in stage 3, so a leader
// has synced every entry before it sends it, which early commit relies on.
type pipeline struct {
	queue []*localReplica
	// open waits for the next sync, and syncing for the one in progress.
	open, syncing syncGroup
	// syncStartedAt is zero while no sync is in progress.
	syncStartedAt hlc.Instant
	pacer         pacer
	// passStartCount is pacer.writeCount at the start of this pass.
	passStartCount int
	// durable waits for stage 3.
	durable syncGroup
	// delayed holds the applies that Faults.ApplyDelay has postponed, in order.
	delayed []delayedApply
	loader  inputLoader
	results writeResults

	envelopes     [prefetch.GroupSize]envelope
	batch         applyBatch
	record        logRecord
	ready         raftdriver.Ready
	message       raftpb.Message
	freeWrites    freeList[pendingWrite]
	freeProposals freeList[proposal]
	// freeWaiting is a stack of empty waitingRequests.
	freeWaiting []*waitingRequests
	command     replica.Command
	effect      replica.Effect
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

// pendingReady is what remains to be done for a Ready once its records are durable.
type pendingReady struct {
	replica *localReplica
	// isFromRaft is false for a snapshot that creates the replica, and for a delayed apply.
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
}

func (p *pipeline) enqueueReplica(r *localReplica) {
	if !r.isQueued {
		r.isQueued = true
		p.queue = append(p.queue, r)
	}
}

// runPipeline advances all stages until nothing more can be done without a sync.
func (s *Store) runPipeline() {
	p := &s.pipeline
	s.releaseDelayedApplies()
	p.passStartCount = p.pacer.writeCount
	for budget := maxReplicasPerPass; s.err == nil; {
		// An acknowledgement leaves before the next apply, which may change the voters that it counted.
		s.deliverResults()
		s.finishDurable()
		s.deliverResults()
		s.resumeWrites()
		count := min(len(p.queue), budget)
		if count == 0 {
			break
		}
		for r := range visitReplicasPrefetched(p.queue[:count], partsForMessages|partNextEntry) {
			r.processQueued()
			if r.isQueued = false; r.needsReconcile {
				p.enqueueReplica(r)
			}
		}
		budget -= count
		p.queue = p.queue[:copy(p.queue, p.queue[count:])]
	}
	s.startCheckpoint()
	s.limitRetainedLog()
}

// processQueued is stage 1.
func (r *localReplica) processQueued() {
	s := r.store
	if r.isRemoved && !r.isPersisting && !r.isDestroyed {
		r.applyAllCommitted()
		s.appendRecord(r, &logRecord{kind: recordDestroy})
		r.destroyReplica()
	}
	if r.isRemoved || r.isAdopting || !r.isInstalled() {
		// A removed replica is destroyed only after its sync, which on a stalled disk outlasts the requests' timeouts.
		r.needsReconcile = false
		r.serveWaiting()
		return
	}
	if r.needsReconcile {
		r.reconcileState()
	}
	r.serveWaiting()
	r.serveConfirmations()
	if s.now < r.heldUntil {
		s.timers.scheduleWake(r, r.heldUntil)
	} else if !r.isPersisting && r.group.HasReady() {
		r.group.TakeReady(&s.pipeline.ready)
		r.persistReady(&s.pipeline.ready, nil)
	}
}

// persistReady takes sn, which has been persisted, if and only if ready restores a snapshot.
func (r *localReplica) persistReady(ready *raftdriver.Ready, sn *snapshot.Snapshot) {
	s := r.store
	pending := pendingReady{replica: r, isFromRaft: true, snapshot: sn, outbox: ready.Outbox, commitIndex: ready.CommitIndex}
	if len(ready.Entries) > 0 || !raft.IsEmptyHardState(ready.HardState) {
		s.recordFatalError(r.group.AppendReady(ready))
		s.appendRecord(r, &logRecord{kind: recordAppend, hardState: r.group.GetHardState(), entries: ready.Entries})
	}
	if pending.snapshot == nil {
		pending.inputs = r.startLoadingInputs(ready.CommitIndex)
	}
	r.isPersisting = true
	if ready.MustSync || pending.snapshot != nil {
		s.pipeline.open.readies = append(s.pipeline.open.readies, pending)
	} else {
		s.pipeline.durable.readies = append(s.pipeline.durable.readies, pending)
	}
	*ready = raftdriver.Ready{}
}

// SyncDisk calls done, on the store's thread, after a synced write that begins after this call, and that saves the closed timestamps.
func (s *Store) SyncDisk(done func(meta.DiskCounter)) {
	s.deps.Executor.Expedite(func() {
		s.logWatermarks(false)
		s.afterSync(func() { done(s.health.diskCounter) })
	})
}

// afterSync calls done once everything appended so far is durable, and applied unless it waits for its applyInputs.
func (s *Store) afterSync(done func()) {
	s.pipeline.open.callbacks = append(s.pipeline.open.callbacks, done)
}

// startSync is stage 2. It returns when it must be called again, unless a sync completes first.
func (s *Store) startSync() hlc.Instant {
	p := &s.pipeline
	if p.syncStartedAt != 0 || p.open.isEmpty() || s.err != nil {
		return hlc.Never
	}
	if !p.pacer.admitSync(s.now) {
		return p.pacer.endsAt
	}
	p.open, p.syncing, p.syncStartedAt = p.syncing, p.open, s.now
	s.deps.Log.Sync(func(counter meta.DiskCounter, err error) {
		s.deps.Executor.Expedite(func() {
			if err != nil {
				// After a failed sync the kernel may have dropped the pages, and a retry would report success.
				s.recordFatalError(fmt.Errorf("syncing the Raft log: %w", err))
				return
			}
			s.health.diskCounter, p.syncStartedAt = counter, 0
			p.syncing.moveTo(&p.durable)
		})
	})
	return hlc.Never
}

// isPassFull reports whether stage 3 must continue in the next pass. Syncs start and messages leave between passes, so that
// a backlog keeps the disk and the peers busy while it is applied. A callback of afterSync waits for no further pass.
func (s *Store) isPassFull() bool {
	p := &s.pipeline
	return p.pacer.writeCount-p.passStartCount >= s.config.MaxWritesPerPass && len(p.durable.callbacks) == 0
}

// finishDurable is stage 3.
func (s *Store) finishDurable() {
	durable := &s.pipeline.durable
	durable.readies = s.pipeline.loader.releaseLoaded(durable.readies)
	rest := durable.readies
	for len(rest) > 0 && !s.isPassFull() {
		count := 0
		for ready := range visitPrefetched(rest[:min(len(rest), maxReadiesPerBatch)], partsForApply, (*pendingReady).getReplica) {
			ready.applyCommitted()
			if count++; s.isPassFull() {
				break
			}
		}
		if s.commitBatch(); s.err != nil {
			return
		}
		for i := range rest[:count] {
			rest[i].finishReady()
		}
		rest = rest[count:]
	}
	if s.commitBatch(); s.err != nil {
		return
	}
	if len(rest) > 0 {
		durable.readies = slices.Delete(durable.readies, 0, len(durable.readies)-len(rest))
		return
	}
	callbacks := durable.callbacks
	durable.clearGroup()
	for _, callback := range callbacks {
		callback()
	}
}

func (p *pendingReady) applyCommitted() {
	r, s := p.replica, p.replica.store
	p.appliedBefore = r.state.AppliedIndex
	if p.snapshot != nil {
		r.installSnapshot(p.snapshot)
	}
	// Raft counts these entries as applied from now on, which is safe to postpone only without a replica change.
	if delay := s.faults.ApplyDelay; delay > 0 && p.isFromRaft && p.commitIndex != 0 && !r.group.HasPendingConfigChange() {
		s.pipeline.delayed = append(s.pipeline.delayed, delayedApply{replica: r, index: p.commitIndex, dueAt: s.now.Add(delay)})
		return
	}
	// A delayed apply outdates the inputs.
	if p.inputs != nil && p.inputs.appliedIndex == r.state.AppliedIndex {
		r.applyEntries(p.commitIndex, p.inputs)
	} else {
		r.applyThrough(p.commitIndex)
	}
}

func (p *pendingReady) finishReady() {
	r := p.replica
	hasApplied := r.state.AppliedIndex != p.appliedBefore || p.snapshot != nil
	if hasApplied {
		r.publishView()
	}
	hasReported := false
	r.group.VisitMessages(&p.outbox, &r.store.pipeline.message, func(message *raftpb.Message) {
		hasReported = r.sendRaftMessage(message) || hasReported
	})
	if p.isFromRaft {
		r.group.Advance()
		r.observeRole()
	}
	if p.isFromRaft || p.snapshot != nil {
		r.isPersisting = false
	}
	if hasApplied && !hasReported && r.leader == nil && r.search.Leader.ID != 0 {
		r.sendToReplica(r.search.Leader, &envelope{kind: envelopeApplied})
	}
	r.acknowledgeProposals()
	r.compactLog()
	if r.waiting != nil || r.isRemoved || r.group.HasReady() {
		r.store.pipeline.enqueueReplica(r)
	}
}

func (s *Store) releaseDelayedApplies() {
	p := &s.pipeline
	for len(p.delayed) > 0 && (p.delayed[0].dueAt <= s.now || s.faults.ApplyDelay == 0) {
		if due := p.delayed[0]; !due.replica.isDestroyed {
			p.durable.readies = append(p.durable.readies, pendingReady{replica: due.replica, commitIndex: due.index})
		}
		p.delayed = p.delayed[1:]
	}
}
