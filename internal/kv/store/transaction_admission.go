package store

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

const (
	// lockTimeout is how long a request waits for locks and for its validation before the caller is told to try again.
	lockTimeout = 2 * time.Second
	// maxPreparedBytes bounds the prepared parts of a range, which all its replicas keep in memory.
	maxPreparedBytes = 2 * meta.MaxTransactionBytes
	// maxReservedBytes bounds the reservations of a range, which outlast their requests and so no other limit covers.
	maxReservedBytes = 2 * meta.MaxTransactionBytes
	// splitGracePeriod is how long after its last try a split keeps new parts from crossing its key.
	splitGracePeriod = 4 * tickInterval

	// A reservation lets a distant client read and commit before its keys change again.
	// It exceeds maxReservation only by renewals, or for a transaction whose runs need that.
	maxReservation = 1500 * time.Millisecond
)

// lockManager decides when the writes of a range with transactions may be proposed.
type lockManager struct {
	*environment
	replicas     *replicaIndex
	scheduler    *scheduler
	health       *health
	availability *availability
	storage      *storage
	results      *writeResults
	admission    *flowcontrol.Controller
	// startRecovery makes the leaseholder decide a prepared part without its coordinator.
	startRecovery func(*localReplica, *rangeLock)

	budget lockBudget
	// unansweredRanges holds the participants for which a recovery has waited long.
	unansweredRanges map[meta.RangeID]bool
	// keyValidations and spanValidations read from storage what the cache lacks.
	keyValidations, spanValidations scanQueue
}

// hasLocks reports whether the leader r needs its lock table for a write outside a transaction.
func (r *localReplica) hasLocks() bool {
	return r.leader.locks != nil || r.machine.Transactions.HasPrepared()
}

// getLocks returns the current lock table of r, which must be serving, and so has applied all entries of earlier terms.
func (lm *lockManager) getLocks(r *localReplica) *rangeLocks {
	if locks := r.leader.locks; locks != nil {
		locks.refreshLocks(r, lm.now)
		return locks
	}
	locks := &rangeLocks{parts: map[meta.PartID]*rangeLock{}, descriptor: r.state.Descriptor}
	for _, part := range r.machine.Transactions.ListPrepared() {
		lock := locks.newLock(part.Step.Priority, lm.now)
		lock.SetStep(&part.Step.Step)
		locks.addPart(lock, &part.Step.Step, part.Timestamp, lm.now.Add(-max(hlc.ReadTime(lm.deps.Time).Sub(part.Timestamp), 0)))
	}
	r.leader.locks = locks
	return locks
}

// admitWrite reports whether pending may be stamped now. Otherwise it has been refused, or waits in r.waiting.blocked.
func (lm *lockManager) admitWrite(r *localReplica, pending *pendingWrite) bool {
	locks, step := lm.getLocks(r), pending.step
	if pending.lock != nil && pending.lock.Owner.locks != locks {
		pending.lock = nil // It is from an earlier term.
	}
	if step != nil {
		// A verdict holds only under the lock with which it was reached.
		step.Failure, step.ValidUntil = step.requestedFailure, 0
	}
	// A renewal counts as one key of its caller's rate, so it must never be logged. stampWrite refuses an anchor outside the range.
	if step != nil && meta.IsRenewal(pending.write, int(step.ConflictCount)) && r.state.Descriptor.Span.ContainsKey(pending.write.Key) {
		lm.answerRenewal(r, pending)
		return false
	}
	if step != nil && r.isDecidedByLog(step) {
		pending.releaseLock()
		return true
	}
	if pending.lock == nil {
		if step == nil && !lm.dependsOnStep(pending.write) && !locks.held.CoversWrite(pending.write) && !locks.queued.CoversWrite(pending.write) {
			return true
		}
		if requestErr := lm.checkStep(r, step); requestErr != nil {
			lm.results.finishWrite(pending, 0, requestErr)
			return false
		}
		pending.lock = lm.createLock(locks, pending)
	}
	if lm.acquireValidatedLock(r, pending) {
		if r.mayTie(pending) {
			// The entry aborts the attempt, and the next has another residue. A wait would delay the decisions of all its keys.
			step.ValidUntil, step.hasWaitedForLock = 0, true
			pending.releaseLock()
			return true
		}
		if isDone, requestErr := lm.checkExpiries(r, pending); requestErr != nil {
			lm.results.finishWrite(pending, 0, requestErr)
			return false
		} else if isDone {
			return true
		}
	}
	blocked := r.waiting.blocked
	index := sort.Search(len(blocked), func(i int) bool { return blocked[i].lock.Priority > pending.lock.Priority })
	r.waiting.blocked = slices.Insert(blocked, index, *pending)
	return false
}

// answerRenewal extends the reservation of a step, or aborts its attempt if a split has divided its part.
func (lm *lockManager) answerRenewal(r *localReplica, pending *pendingWrite) {
	step := pending.step
	if !step.Part.IsWithin(r.state.Descriptor.Span) {
		step.vote = meta.Vote{Kind: meta.VoteAborted, Generation: lm.config.Generation, Ranges: lm.replicas.newMismatchError(r.state.GetInfo()).Ranges}
		lm.results.finishWrite(pending, 0, nil)
		return
	}
	r.leader.locks.extendReservation(step.Priority, lm.now.Add(meta.MinReservation))
	lm.results.finishWrite(pending, 0, pending.write.NewTimestampBoundError(hlc.ReadTime(lm.deps.Time)))
}

// isDecidedByLog reports whether the step can neither write nor lock, because its part has a vote or does not fit the range.
func (r *localReplica) isDecidedByLog(step *pendingStep) bool {
	hasVote := step.Kind == meta.StepPrepare && (r.leader.locks.parts[step.ID] != nil || r.machine.Transactions.FindVote(step.ID) != nil)
	return hasVote || !step.Part.IsWithin(r.state.Descriptor.Span)
}

// checkStep refuses a step, which may be nil, before it locks anything.
func (lm *lockManager) checkStep(r *localReplica, step *pendingStep) *meta.Error {
	switch {
	case step == nil:
		return nil
	case lm.clock.IsBeyondBound(step.Part.ReadTimestamp):
		return lm.newBeyondBoundError("read_timestamp", step.Part.ReadTimestamp)
	case step.Kind == meta.StepPrepare && r.leader.locks.preparedBytes >= maxPreparedBytes:
		return meta.NewOverloadedError(meta.ReasonRange, "range %d has %d bytes of undecided transactions", r.getRangeID(), r.leader.locks.preparedBytes)
	}
	for i := range step.Participants {
		if participant := &step.Participants[i]; i != step.ID.Index && lm.isUnavailable(participant) {
			return meta.NewError(meta.CodeUnavailable, "the transaction needs range %d, which is unavailable", participant.RangeID)
		}
	}
	if step.Kind != meta.StepPrepare {
		return nil
	}
	return lm.admission.Admit(flowcontrol.Request{Class: flowcontrol.ClassPart, Priority: flowcontrol.GetPriority(&step.Step)})
}

// isUnavailable reports whether a part that is prepared now would probably wait for participant, and with it the readers of its range.
func (lm *lockManager) isUnavailable(participant *meta.Participant) bool {
	deadCount := 0
	for _, nodeID := range participant.Voters {
		if record, isKnown := lm.deps.Cluster.GetNode(nodeID); isKnown && !record.IsLive {
			deadCount++
		}
	}
	return deadCount > 0 && 2*deadCount >= len(participant.Voters) || lm.unansweredRanges[participant.RangeID]
}

func (lm *lockManager) createLock(locks *rangeLocks, pending *pendingWrite) *rangeLock {
	step := pending.step
	if step == nil {
		lock := locks.newLock(hlc.ReadTime(lm.deps.Time), lm.now)
		lock.SetWrite(pending.write)
		lock.Owner.isPlainWrite = true
		return lock
	}
	lock := locks.newLock(step.Priority, lm.now)
	lock.SetStep(&step.Step)
	lock.ShareBlindWrites(&step.Step, step.sharing)
	lock.Owner.callID = identifyCall(pending.write)
	if step.ConflictCount >= meta.MinReservingConflicts && step.Failure == nil {
		locks.removeReservations(func(reservation *rangeLock) bool { return reservation.Priority == lock.Priority })
		reservation := new(*lock)
		reservation.Owner.reservedUntil = lm.now.Add(computeReservation(&step.Step, hlc.ReadTime(lm.deps.Time)))
		reservation.Owner.sizeBytes = lock.GetSizeBytes()
		locks.addReservation(reservation)
	}
	return lock
}

// extendReservation creates no reservation, because a renewal can arrive after its transaction has committed.
func (l *rangeLocks) extendReservation(priority hlc.Timestamp, until hlc.Instant) {
	for _, reservation := range l.reservations {
		if reservation.Priority == priority {
			reservation.Owner.reservedUntil = max(reservation.Owner.reservedUntil, until)
		}
	}
}

// computeReservation returns for how long after present the keys of step are reserved.
func computeReservation(step *meta.Step, present hlc.Timestamp) time.Duration {
	conflictCount := time.Duration(step.ConflictCount)
	meanRunDuration := present.Sub(step.Priority) / (conflictCount + 1)
	return min(conflictCount*meta.ReservationPerConflict, max(maxReservation, meanRunDuration+meanRunDuration/2))
}

// acquireLock queues the lock of pending if it must wait. A younger prepared part is then decided at once, which aborts it unless
// all its parts are prepared (wound-wait). So no cycle of waits lasts, and the oldest transaction waits for no coordinator.
func (lm *lockManager) acquireLock(r *localReplica, pending *pendingWrite) bool {
	lock, locks := pending.lock, r.leader.locks
	if lock.Owner.state == lockValidating {
		return true
	}
	blocker := locks.findBlocker(r, lock)
	delaysSplit := pending.step != nil && pending.step.Kind == meta.StepPrepare && lm.now < locks.splitDeadline && lock.IsDividedBy(locks.splitKey)
	if blocker == nil && !delaysSplit {
		return true
	}
	if setLockState(lock, lockQueued); pending.step != nil {
		pending.step.hasWaitedForLock = true
	}
	if lock.Owner.blocker = blocker; blocker != nil && blocker.Owner.state == lockPrepared {
		lock.Owner.hasWaitedForPart = lock.SharesWrites() && pending.step.Kind == meta.StepCommit
		if blocker = r.findUnknownOutcome(blocker); isYounger(blocker, pending) {
			lm.startRecovery(r, blocker)
		}
	}
	return false
}

// isYounger orders equal priorities, as from reads at one closed timestamp, by their attempts, on which all ranges agree.
func isYounger(prepared *rangeLock, pending *pendingWrite) bool {
	if prepared.Priority == pending.lock.Priority && pending.step != nil {
		return prepared.Owner.id.Attempt.Nonce > pending.step.ID.Attempt.Nonce
	}
	return prepared.Priority > pending.lock.Priority
}

// recordProposal follows the stamping of a write that admitWrite has given a lock. Only a part that may be prepared keeps it.
func (lm *lockManager) recordProposal(r *localReplica, pending *pendingWrite, stamped *replica.StampedWrite) {
	lock, locks, step := pending.lock, r.leader.locks, pending.step
	if step != nil && stamped.MaxTimestamp != 0 && stamped.Timestamp > stamped.MaxTimestamp {
		step.Failure = &meta.Failure{Kind: meta.FailureTimestampBound, Timestamp: stamped.Timestamp}
	}
	switch {
	case step == nil || step.Failure != nil:
	case step.Kind == meta.StepPrepare:
		locks.addPart(lock, &step.Step, stamped.Timestamp, lm.now)
		locks.trackNextEntry(r, lock)
		lock.Owner.senderActiveAt = step.senderActiveAt
		lock.Owner.slot, pending.lock = lm.admission.HoldPart(lock.Owner.sizeBytes, lm.now), nil
	default:
		locks.removeReservations(func(reservation *rangeLock) bool { return reservation.Priority == lock.Priority })
	}
	pending.releaseLock()
}

// resumeBlocked returns the blocked writes to the front of the queue: the plain writes and then the steps, each oldest first.
func (lm *lockManager) resumeBlocked(r *localReplica) {
	waiting := r.waiting
	if len(waiting.blocked) == 0 || r.isPersisting() || !lm.availability.isWritable(r) {
		return
	}
	if len(waiting.writes) > 0 && waiting.writes[0].lock != nil {
		return // Otherwise the oldest could take each lockBudget, only to be blocked again.
	}
	lm.getLocks(r)
	var resumed, resumedPlain []pendingWrite
	waiting.blocked = slices.DeleteFunc(waiting.blocked, func(pending pendingWrite) bool {
		owner := &pending.lock.Owner
		isAborted := pending.step != nil && r.machine.Transactions.FindVote(pending.step.ID) != nil
		isCurrent := owner.locks == r.leader.locks && !isAborted
		if isCurrent && r.waitsForValidation(owner) {
			return false
		}
		if isCurrent && owner.blocker != nil && r.isBlocking(owner.blocker, pending.lock) && len(resumed)+len(resumedPlain) == 0 {
			lm.acquireLock(r, &pending) // The blocker may have become a prepared part.
			return false
		}
		pending.admittedAt = lm.now // The wait is no sign of an overload.
		if owner.isPlainWrite || owner.hasWaitedForPart {
			resumedPlain = append(resumedPlain, pending)
		} else {
			resumed = append(resumed, pending)
		}
		return true
	})
	waiting.writes = slices.Insert(waiting.writes, 0, append(resumedPlain, resumed...)...)
}

// expireBlocked fails the blocked writes that have waited too long.
func (lm *lockManager) expireBlocked(r *localReplica) {
	if len(r.waiting.blocked) == 0 {
		return
	}
	mayBeReplaced := lm.availability.mayBeReplaced(r)
	r.waiting.blocked = slices.DeleteFunc(r.waiting.blocked, func(pending pendingWrite) bool {
		if !mayBeReplaced && lm.now.Sub(pending.lock.Owner.createdAt) < lockTimeout {
			return false
		}
		requestErr := lm.availability.newUnavailableError(r)
		if !mayBeReplaced && pending.lock.Owner.blocker != nil {
			requestErr.Message = fmt.Sprintf("transactions have locked the request's keys in range %d for %v", r.getRangeID(), lockTimeout)
		}
		lm.results.finishWrite(&pending, 0, requestErr)
		return true
	})
}

// admitSplit reports whether splitKey divides no prepared part. Otherwise it keeps further parts from crossing it.
func (lm *lockManager) admitSplit(r *localReplica, splitKey []byte) bool {
	if !r.hasLocks() {
		return true
	}
	locks := lm.getLocks(r)
	for _, lock := range locks.parts {
		if lock.Owner.decisionLease == 0 && lock.IsDividedBy(splitKey) {
			locks.splitKey, locks.splitDeadline = splitKey, lm.now.Add(splitGracePeriod)
			return false
		}
	}
	return true
}
