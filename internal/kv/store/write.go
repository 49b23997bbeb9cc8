package store

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
)

// maxEntryBytes is the size at which an entry takes no further write.
const maxEntryBytes = 1 << 20

// maxCommitEntriesPerSync lets the large commits of a bulk load share a sync, during which their range applies nothing.
const maxCommitEntriesPerSync = 4

// writer takes admitted writes to their replicas, stamps them and proposes them.
type writer struct {
	*environment
	replicas     *replicaIndex
	scheduler    *scheduler
	health       *health
	peers        *peerSet
	availability *availability
	results      *writeResults
	proposer     *proposer
	waiting      *requestQueue
	load         *loadMeter
	mover        *replicaMover
	flow         *flowControl
	locks        *lockManager
	pacer        *pacer
	log          *logWriter
	admission    *flowcontrol.Controller

	command replica.Command
	rounds  writeRounds
	_       cacheLinePadding
	inbox   writeInbox
	_       cacheLinePadding
}

// pendingWrite is an admitted write that has not been answered.
type pendingWrite struct {
	// write is nil from the proposal of a borrowed write on, until proposal.getWrites.
	write *meta.Write
	// isBorrowed means that write is valid only during the visit of its range by a round.
	isBorrowed bool
	callback   meta.WriteCallback
	admittedAt hlc.Instant
	// sizeBytes is the admission size of write.
	sizeBytes int64
	// result is set when the write's entry applies.
	result replica.Result
	// step is nil outside a transaction. lock is nil unless the write waits for one, or holds it during its validation.
	step *pendingStep
	lock *rangeLock
}

// retainWrite precedes anything that keeps w.write.
func (w *pendingWrite) retainWrite() {
	if w.isBorrowed {
		w.write, w.isBorrowed = w.write.Clone(), false
	}
}

func getAdmissionBytes(write *meta.Write) int64 {
	return int64(len(write.Key) + len(write.Value) + len(write.EndKey) + flowcontrol.RequestOverheadBytes)
}

// StartWrites proposes writes, and answers each once a majority has synced and applied it, or it has failed.
// It retains no memory of calls. It is safe for concurrent use.
func (s *Store) StartWrites(calls []meta.WriteCall) {
	wt, now, start := &s.writer, s.deps.Time.ReadMonotonic(), 0
	for i := range calls {
		call := &calls[i]
		sizeBytes := getAdmissionBytes(&call.Write)
		requestErr := wt.admitWrite(&call.Write, sizeBytes, 0)
		if requestErr == nil && isPlainWrite(&call.Write) {
			continue
		}
		wt.submitPlainWrites(calls[start:i], now)
		if start = i + 1; requestErr != nil {
			call.Fail(requestErr)
		} else {
			wt.submitWrite(call.RangeID, &pendingWrite{write: call.Clone(), callback: call.Callback, admittedAt: now, sizeBytes: sizeBytes})
		}
	}
	wt.submitPlainWrites(calls[start:], now)
}

// admitWrite reserves sizeBytes until the write is answered. It is safe for concurrent use.
func (wt *writer) admitWrite(write *meta.Write, sizeBytes int64, priority hlc.Timestamp) *meta.Error {
	request := flowcontrol.Request{Class: flowcontrol.ClassWrite, SizeBytes: sizeBytes, IsExempt: write.IsBelowFairShare, IsRepeat: write.IsRetry, Priority: priority}
	if refusal := wt.admission.Admit(request); refusal != nil {
		return wt.health.newCapacityError(refusal)
	}
	return nil
}

// submitPlainWrites copies admitted writes to the inbox. It is safe for concurrent use.
func (wt *writer) submitPlainWrites(calls []meta.WriteCall, admittedAt hlc.Instant) {
	if len(calls) > 0 {
		wt.addToInbox(func(buffer *inboxBuffer) {
			for i := range calls {
				buffer.addPlainWrite(&calls[i], admittedAt)
			}
		})
	}
}

// submitWrite passes an admitted write to the inbox. It is safe for concurrent use.
func (wt *writer) submitWrite(rangeID meta.RangeID, pending *pendingWrite) {
	wt.addToInbox(func(buffer *inboxBuffer) {
		buffer.writes = append(buffer.writes, inboxWrite{rangeID: rangeID, general: pending})
	})
}

func (wt *writer) addToInbox(add func(*inboxBuffer)) {
	if wt.inbox.addWrites(add) {
		wt.pacer.postPacedTask(wt.requestRound)
	}
}

func (wt *writer) recordsAbsentSum(write *meta.Write) bool {
	return write.HasRequestID() && !write.IsIncrement && wt.deps.Versions.IsActive(clusterversion.RecordedAbsentSums)
}

// proposeWrites stamps writes and appends them to the log in one step, and returns those that must wait.
func (wt *writer) proposeWrites(r *localReplica, writes []pendingWrite) []pendingWrite {
	if len(writes) == 0 || !wt.availability.isWritable(r) {
		return writes
	}
	command := &wt.command
	*command = replica.Command{Kind: replica.CommandWrite, Writes: command.Writes[:0], Resolutions: command.Resolutions[:0]}
	stampedCount, consumedCount, entryBytes := 0, 0, 0
	admittedBytes, present := int64(0), hlc.ReadTime(wt.deps.Time)
	for ; consumedCount < len(writes) && entryBytes < maxEntryBytes; consumedCount++ {
		if consumedCount%prefetch.GroupSize == 0 && len(writes) > 1 && !writes[consumedCount].isBorrowed {
			prefetchWrites(writes[consumedCount:min(consumedCount+prefetch.GroupSize, len(writes))])
		}
		pending := &writes[consumedCount]
		if wt.waiting.waitsForClusterTime(r, pending.getRequestedLowerBound()) {
			wt.postponeWrite(r, *pending)
			continue
		}
		if pending.step != nil || r.hasLocks() || wt.locks.dependsOnStep(pending.write) {
			if wt.locks.deferToNextPass(r, pending) {
				break
			}
			pending.retainWrite()
			if r.waiting.stamped = writes[:stampedCount]; !wt.locks.admitWriteWithinBudget(r, pending) {
				continue
			}
		}
		timestamp, requestErr := wt.stampWrite(r, pending, present)
		if requestErr != nil {
			wt.refuseWrite(pending, requestErr)
			continue
		}
		if timestamp == 0 {
			break
		}
		command.Writes = slices.Grow(command.Writes, 1)[:stampedCount+1]
		stamped := &command.Writes[stampedCount]
		wt.fillStamped(r, stamped, pending, timestamp)
		entryBytes += stamped.EstimateSize()
		admittedBytes += pending.sizeBytes
		if stampedCount != consumedCount {
			writes[stampedCount] = *pending
		}
		stampedCount++
		wt.load.countLeaseholderRequest(r)
		wt.load.sampleWrite(r, pending.write.Key)
		if wt.faults.HoldDuration > 0 && bytes.Equal(pending.write.Key, wt.faults.HoldKey) {
			r.heldUntil = wt.now.Add(wt.faults.HoldDuration)
		}
	}
	if stampedCount > 0 {
		wt.proposer.proposeCommand(r, command, entryBytes, proposal{writes: append(wt.proposer.freeWrites.takeSlice(stampedCount), writes[:stampedCount]...)})
		wt.flow.recordInflightEntry(r, admittedBytes)
	}
	return writes[consumedCount:]
}

// fillStamped replaces stamped with pending as its entry has it.
func (wt *writer) fillStamped(r *localReplica, stamped *replica.StampedWrite, pending *pendingWrite, timestamp hlc.Timestamp) {
	stamped.Write, stamped.Timestamp, stamped.Step = *pending.write, timestamp, pending.getValidatedStep()
	stamped.RecordsAbsentSum = wt.recordsAbsentSum(pending.write)
	if timestamp < pending.write.MinTimestamp {
		// The entry cannot commit the write. It finds the first result of the request ID, or records the refusal.
		stamped.MaxTimestamp = timestamp - 1
	}
	if pending.lock != nil {
		wt.locks.recordProposal(r, pending, stamped)
	}
}

// stampWrite returns the write's timestamp, an error, or neither if the write must wait for the clock.
// A write with a request ID is stamped below a MinTimestamp that is refused as beyond the clock bound.
func (wt *writer) stampWrite(r *localReplica, pending *pendingWrite, present hlc.Timestamp) (hlc.Timestamp, *meta.Error) {
	write := pending.write
	if !r.state.Descriptor.Span.ContainsKey(write.Key) {
		return 0, wt.replicas.newMismatchError(r.state.GetInfo())
	}
	if requestErr := wt.checkCapacity(r, pending); requestErr != nil {
		return 0, requestErr
	}
	lowerBound := r.getProposalLowerBound()
	if write.MinTimestamp > lowerBound+1 {
		if !wt.clock.IsBeyondBound(write.MinTimestamp - 1) {
			lowerBound = write.MinTimestamp - 1
		} else if requestErr := wt.newBeyondBoundError("min_timestamp", write.MinTimestamp); !write.HasRequestID() || requestErr.Code != meta.CodeTimestampRefused {
			return 0, requestErr
		}
	}
	// No commit is that far ahead, but the fence of a write from before a downtime is. All writes of this node would follow it there.
	if previous := write.PreviousCommit; wt.clock.IsBeyondBound(previous) && previous.Sub(hlc.ReadTime(wt.deps.Time)) > wt.config.MaxClockOffset+hlc.MaxSampleError {
		return 0, meta.NewError(meta.CodeUnavailable, "the clock of node %d has not reached the sender's previous commit at %d", wt.config.NodeID, previous)
	}
	// Another leaseholder has committed at that timestamp, so it need not be within this node's clock bound.
	if previous := write.PreviousCommit; previous > lowerBound && !wt.clock.Advance(previous, wt.health.liveness.Expiration) {
		return 0, meta.NewError(meta.CodeUnavailable, "the liveness of node %d ends before the sender's previous commit at %d", wt.config.NodeID, previous)
	}
	timestamp, isStamped := wt.clock.NextAt(present, lowerBound, wt.health.liveness.Expiration)
	if step := pending.step; isStamped && step != nil && step.Kind == meta.StepPrepare && step.sharing != meta.SharingNone {
		timestamp = transaction.AlignTimestamp(timestamp, step.ID.Attempt)
		isStamped = wt.clock.Advance(timestamp, wt.health.liveness.Expiration)
	}
	if !isStamped {
		return 0, nil
	}
	return timestamp, write.CheckExpiration(timestamp)
}

// refuseWrite answers pending with an error of stampWrite.
func (wt *writer) refuseWrite(pending *pendingWrite, requestErr *meta.Error) {
	if requestErr.Code == meta.CodeWriteExpired {
		// The sender derives expirations from this time, and the write's timestamp can be ahead of it.
		requestErr.Timestamp = hlc.ReadTime(wt.deps.Time)
	}
	wt.results.finishWrite(pending, 0, requestErr)
}

// checkCapacity lets deletes through where it refuses puts for lack of space, since they free it.
func (wt *writer) checkCapacity(r *localReplica, pending *pendingWrite) *meta.Error {
	if wt.flow.isEngineBehind() {
		return wt.health.newCapacityError(meta.NewOverloadedError(meta.ReasonStorage, "the storage of node %d is behind on compactions", wt.config.NodeID))
	}
	if wt.flow.mustShed(r, flowcontrol.ClassWrite) {
		return errFollowersSlow
	}
	if pending.write.IsRangeDelete && !wt.flow.hasRangeTombstoneCapacity() {
		return meta.NewOverloadedError(meta.ReasonLimit, "node %d has no memory for further deleted intervals until earlier ones pass the retention "+
			"and every hold, such as that of a backup; see 'tidemark hold list'", wt.config.NodeID)
	}
	if descriptor := r.state.Descriptor; !wt.peers.hasQuorumWithSpace(descriptor) && new(pending.convertToStamped(0)).HasPut() {
		return meta.NewOverloadedError(meta.ReasonDiskSpace, "node %d is low on disk space, and range %d has no quorum without it", wt.peers.findLowDisk(descriptor), r.getRangeID())
	}
	if wt.admission.IsShortOfMemory() && (pending.write.Nonce != 0 || pending.step != nil) {
		return wt.admission.Admit(flowcontrol.Request{Class: flowcontrol.ClassRecord, SizeBytes: 1})
	}
	return nil
}

// serveWaiting starts the requests that can start, and fails those that have waited too long.
func (wt *writer) serveWaiting(r *localReplica) {
	waiting := r.waiting
	if waiting == nil {
		return
	}
	if !wt.availability.expectsToServe(r) {
		wt.waiting.failWaiting(r, wt.newNotLeaseholderError(r))
		return
	}
	now, timeout := wt.now, r.getWaitTimeout()
	isExpired := func(since hlc.Instant) bool { return now.Sub(since) >= timeout || wt.availability.mayBeReplaced(r) }
	if len(waiting.operations) > 0 {
		expiredAt := now.Add(-timeout)
		if wt.availability.mayBeReplaced(r) {
			expiredAt = now
		}
		wt.waiting.serveOperations(r, expiredAt)
	}
	wt.serveResolutions(r)
	wt.locks.resumeBlocked(r)
	isGrowthSlow := false
	switch {
	case len(waiting.writes) == 0:
	case wt.flow.throttleWrites(r):
		waiting.throttledAt = now
	case !wt.availability.isRedundantEnough(r):
		wt.mover.requestGrowth(r)
		isGrowthSlow = wt.mover.measureGrowthWait(r) >= waitTimeout
	case now >= r.heldUntil && (!r.isPersisting() || wt.canProposeDuringSync(r)): // Otherwise the writes collect into one entry.
		for range maxCommitEntriesPerSync {
			formerIndex := r.group.GetLastIndex()
			waiting.writes = wt.proposeWrites(r, waiting.writes)
			if len(waiting.writes) == 0 || r.group.GetLastIndex() == formerIndex || waiting.writes[0].step == nil || wt.flow.window.IsFull() {
				break
			}
		}
	}
	for len(waiting.writes) > 0 && (isGrowthSlow || isExpired(max(waiting.writes[0].admittedAt, waiting.throttledAt))) {
		requestErr := wt.availability.newUnavailableError(r)
		if waiting.deferredAt > waiting.writes[0].admittedAt && wt.availability.isWritable(r) {
			requestErr = meta.NewOverloadedError(meta.ReasonTransactions, "node %d is behind on locking the keys of commits", wt.config.NodeID)
		}
		wt.results.finishWrite(&waiting.writes[0], 0, requestErr)
		waiting.writes = waiting.writes[1:]
	}
	wt.locks.expireBlocked(r)
	if len(waiting.writes)+len(waiting.operations)+len(waiting.blocked)+len(waiting.resolutions) == 0 {
		wt.waiting.releaseWaiting(r)
	} else {
		wt.scheduler.wakeAfter(r, 2*tickInterval)
	}
}
