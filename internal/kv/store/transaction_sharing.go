package store

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
)

// Several prepared parts can write one key, if all are blind puts or all are additions. Only the leaseholder knows that:
// it gives them different commit timestamps, and logs their decisions in that order. So every replica writes a key's versions in order.

// identifyCall returns a number that the home parts of all attempts of one call have in common, or zero for another part.
func identifyCall(header *meta.Write) uint64 {
	if header.HasRequestID() {
		return binary.LittleEndian.Uint64(header.RequestID.Digest[:]) | 1
	}
	return uint64(header.Nonce)
}

// acquireValidatedLock reports whether the lock of pending has no blocker, and its step has a verdict.
func (lm *lockManager) acquireValidatedLock(r *localReplica, pending *pendingWrite) bool {
	for lm.acquireLock(r, pending) && (pending.step == nil || lm.validateStep(r, pending)) {
		lock := pending.lock
		if !lock.SharesWrites() {
			return true
		}
		if earlier := r.findEarlierAttempt(lock); earlier != nil {
			setLockState(lock, lockQueued)
			lock.Owner.blocker, lock.Owner.validation, pending.step.hasWaitedForLock = earlier, nil, true
			return false
		}
		if !lm.needsExclusiveLock(pending) {
			return true
		}
		setLockState(lock, lockUnlisted)
		lock.MakeExclusive()
		lock.Owner.validation, pending.step.Failure = nil, pending.step.requestedFailure
	}
	return false
}

// needsExclusiveLock takes a step with its verdict, whose lock shares writes.
func (lm *lockManager) needsExclusiveLock(pending *pendingWrite) bool {
	step, lock := pending.step, pending.lock
	if step.Kind == meta.StepCommit {
		// Only then does the validation read the rows of its additions, so it must wait for the writes in flight.
		return lm.hasPendingStep() && step.Part.HasAddition()
	}
	return lock.SharesAdditions() && (lock.Owner.validation.LacksReserve || lock.Owner.locks.held.CountLocks() >= transaction.MaxSharerCount)
}

// findEarlierAttempt returns an undecided home part of the call of lock, or nil. That may yet write the result that lock's step must return.
func (r *localReplica) findEarlierAttempt(lock *rangeLock) *rangeLock {
	if lock.Owner.callID == 0 {
		return nil
	}
	for other := range lock.Owner.locks.held.VisitWriters(lock) {
		if other.Owner.callID == lock.Owner.callID && r.isUndecidedPart(other) {
			return other
		}
	}
	return nil
}

// mayTie reports whether the part of pending could commit at the same timestamp as a prepared part that writes one of its keys.
func (r *localReplica) mayTie(pending *pendingWrite) bool {
	if pending.step == nil || pending.step.Kind != meta.StepPrepare || pending.step.Failure != nil || !pending.lock.SharesWrites() {
		return false
	}
	residue := pending.step.ID.Attempt.GetResidue()
	for other := range r.leader.locks.held.VisitWriters(pending.lock) {
		if other.Owner.id.Attempt.GetResidue() == residue && r.isUndecidedPart(other) {
			return true
		}
	}
	return false
}

// isUndecidedPart reports whether lock belongs to a prepared part whose decision is not in the log.
func (r *localReplica) isUndecidedPart(lock *rangeLock) bool {
	return lock.Owner.state == lockPrepared && r.isBlocking(lock, nil)
}

// getLowestCommit returns a lower bound of the commit timestamp of a prepared part.
func (o *lockOwner) getLowestCommit() hlc.Timestamp { return max(o.preparedAt, o.commitTimestamp) }

// findPredecessor returns a part that writes a key of lock, and may commit below it, or nil. The commit timestamp of lock is known.
// Of several it returns the latest, so that a waiting decision seldom searches again.
func (r *localReplica) findPredecessor(lock *rangeLock) *rangeLock {
	owner := &lock.Owner
	isPredecessor := func(other *rangeLock) bool {
		return other.Owner.getLowestCommit() < owner.commitTimestamp && r.isUndecidedPart(other)
	}
	if owner.predecessor != nil && isPredecessor(owner.predecessor) {
		return owner.predecessor
	}
	owner.predecessor = nil
	for other := range owner.locks.held.VisitWriters(lock) {
		if isPredecessor(other) && (owner.predecessor == nil || other.Owner.getLowestCommit() > owner.predecessor.Owner.getLowestCommit()) {
			owner.predecessor = other
		}
	}
	return owner.predecessor
}

// findUnknownOutcome returns the prepared part for which a request that is blocked by lock really waits: lock, or one of its predecessors.
func (r *localReplica) findUnknownOutcome(lock *rangeLock) *rangeLock {
	for lock.Owner.commitTimestamp != 0 {
		predecessor := r.findPredecessor(lock)
		if predecessor == nil {
			break
		}
		lock = predecessor
	}
	return lock
}

// orderResolutions records the commit timestamps among resolutions in their locks, and sorts resolutions by them.
// A decision that must wait for a predecessor is no sign of an overload, so its part leaves the window at once.
func (wt *writer) orderResolutions(locks *rangeLocks, resolutions []pendingWrite) {
	for i := range resolutions {
		step := resolutions[i].step
		if lock := locks.parts[step.ID]; lock != nil && step.Kind == meta.StepDecide && step.CommitTimestamp >= lock.Owner.preparedAt {
			lock.Owner.commitTimestamp = step.CommitTimestamp
			lock.Owner.decisionWaitsUntil = wt.now.Add(meta.RecoveryDelay)
			lock.Owner.slot.Release()
		}
	}
	slices.SortStableFunc(resolutions, func(a, b pendingWrite) int { return cmp.Compare(a.step.CommitTimestamp, b.step.CommitTimestamp) })
}

// answerConfirmation reports whether it has answered pending without a log entry. The clock has reached its commit timestamp.
func (wt *writer) answerConfirmation(r *localReplica, pending *pendingWrite) bool {
	vote, hasVote := r.machine.FindVote(pending.step.ID)
	if !hasVote {
		return false
	}
	pending.step.vote = vote.ConvertToVote()
	pending.step.vote.Generation = wt.config.Generation
	wt.results.acknowledgeWrite(pending, vote.Timestamp)
	return true
}

// getStampedThrough returns the meta.Vote.StampedThrough of a part.
func (pr *proposer) getStampedThrough(r *localReplica, id meta.PartID) hlc.Timestamp {
	// A later leader shares none of the locks that it inherits.
	if r.leader == nil || r.leader.locks == nil || r.leader.locks.parts[id] == nil || !r.leader.locks.parts[id].SharesPuts() {
		return 0
	}
	return max(pr.clock.Close(pr.health.liveness.Expiration), 1)
}
