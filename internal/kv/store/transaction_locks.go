package store

import (
	"slices"
	"sort"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
)

// lockState is the stage of a rangeLock.
type lockState uint8

const (
	// lockUnlisted is in no table, because it is new or has ended.
	lockUnlisted lockState = iota
	// lockQueued waits for other locks, or is a reservation. It delays only requests of a higher priority value.
	lockQueued
	// lockValidating belongs to a step that is not proposed yet.
	lockValidating
	// lockPrepared belongs to a part whose meta.StepPrepare is in the log.
	lockPrepared
)

type rangeLock = transaction.Lock[lockOwner]

// lockOwner is the state of the request, the part or the reservation that a rangeLock stands for.
type lockOwner struct {
	locks     *rangeLocks
	state     lockState
	createdAt hlc.Instant
	// blocker is the lock for which a queued one was last found to wait.
	blocker *rangeLock
	// isPlainWrite is true for a write outside a transaction.
	isPlainWrite bool
	// hasWaitedForPart is true for a meta.StepCommit that shares writes, once a prepared part has blocked it.
	hasWaitedForPart bool
	// callID is the result of identifyCall for a step.
	callID uint64
	// reservedUntil is the end of a reservation.
	reservedUntil hlc.Instant
	// index is the entry that must apply before the validation, or the last entry of a prepared part.
	index      meta.LogIndex
	validation *validation
	// sizeBytes is that of a reservation or of a prepared part.
	sizeBytes int

	// The remaining fields are for lockPrepared.
	id         meta.PartID
	preparedAt hlc.Timestamp
	heldSince  hlc.Instant
	slot       *flowcontrol.HeldPart
	// senderActiveAt is that of meta.StepRequest. It is nil for a part of an earlier term.
	senderActiveAt *atomic.Int64
	// decisionLease is the lease under which a decision is in the log at index, or zero. Entries that follow it meet no lock.
	decisionLease            meta.LeaseSequence
	isCommitted, isRecovered bool
	// commitTimestamp is zero until a commit decision arrives. That may wait for predecessor, and then keeps
	// renewing decisionWaitsUntil, before which the part needs no recovery.
	commitTimestamp    hlc.Timestamp
	predecessor        *rangeLock
	decisionWaitsUntil hlc.Instant
}

// rangeLocks is a serving leader's lock table, as of the end of its log. Every write passes it before it gets a timestamp.
// The prepared parts are replicated, so the next leader builds the same table; all else ends with the term.
type rangeLocks struct {
	// held has the locks in lockValidating and lockPrepared.
	held, queued transaction.LockTable[lockOwner]
	parts        map[meta.PartID]*rangeLock
	// preparedBytes is the size of the keys, values and locks of parts.
	preparedBytes int
	// unapplied lists the parts that have an entry in flight, in log order.
	unapplied []unappliedPart
	// reservations is in ascending order of Priority.
	reservations []*rangeLock
	// descriptor is the range's when parts was last compared with it.
	descriptor *meta.Descriptor
	// Until splitDeadline, no part that splitKey divides gets a lock.
	splitKey      []byte
	splitDeadline hlc.Instant
}

type unappliedPart struct {
	lock  *rangeLock
	index meta.LogIndex
}

func (l *rangeLocks) newLock(priority hlc.Timestamp, now hlc.Instant) *rangeLock {
	return &rangeLock{Priority: min(priority, hlc.MaxTimestamp-1), Owner: lockOwner{locks: l, createdAt: now}}
}

// setLockState moves lock to the table of state.
func setLockState(lock *rangeLock, state lockState) {
	l := lock.Owner.locks
	tables := [...]*transaction.LockTable[lockOwner]{lockQueued: &l.queued, lockValidating: &l.held, lockPrepared: &l.held}
	if from, to := tables[lock.Owner.state], tables[state]; from != to {
		if from != nil {
			from.RemoveLock(lock)
		}
		if to != nil {
			to.AddLock(lock)
		}
	}
	lock.Owner.state, lock.Owner.blocker, lock.Owner.predecessor = state, nil, nil
}

// releaseLock ends the lock of a write that is proposed or has failed.
func (w *pendingWrite) releaseLock() {
	if w.lock != nil {
		setLockState(w.lock, lockUnlisted)
		w.lock = nil
	}
}

// addPart makes lock that of a prepared part.
func (l *rangeLocks) addPart(lock *rangeLock, step *meta.Step, preparedAt hlc.Timestamp, heldSince hlc.Instant) {
	owner := &lock.Owner
	owner.id, owner.preparedAt, owner.heldSince, owner.validation = step.ID, preparedAt, heldSince, nil
	owner.sizeBytes = step.Part.GetSizeBytes() + transaction.EstimateLockBytes(&step.Part)
	setLockState(lock, lockPrepared)
	l.parts[step.ID] = lock
	l.preparedBytes += owner.sizeBytes
}

// trackNextEntry records that the entry which r appends next prepares or decides the part of lock.
func (l *rangeLocks) trackNextEntry(r *localReplica, lock *rangeLock) {
	lock.Owner.index = r.group.GetLastIndex() + 1
	l.unapplied = append(l.unapplied, unappliedPart{lock, lock.Owner.index})
}

// cancelNextEntry undoes trackNextEntry for an entry that Raft has refused. It accepts nil.
func (l *rangeLocks) cancelNextEntry(r *localReplica) {
	if l == nil {
		return
	}
	lastIndex := r.group.GetLastIndex()
	for i := range l.unapplied {
		if part := &l.unapplied[i]; part.index > lastIndex {
			part.index, part.lock.Owner.index, part.lock.Owner.decisionLease = lastIndex, lastIndex, 0
		}
	}
}

func (l *rangeLocks) recordDecision(r *localReplica, lock *rangeLock, isCommit bool) {
	lock.Owner.decisionLease, lock.Owner.isCommitted = r.getProposalLease().Sequence, lock.Owner.isCommitted || isCommit
	lock.Owner.decisionWaitsUntil = 0
	lock.Owner.slot.Release()
	if l.trackNextEntry(r, lock); isCommit {
		l.removeReservations(func(reservation *rangeLock) bool { return reservation.Priority == lock.Priority })
	}
}

// addReservation ends the youngest reservations, which can include the added one, beyond maxReservedBytes.
func (l *rangeLocks) addReservation(added *rangeLock) {
	index := sort.Search(len(l.reservations), func(i int) bool { return l.reservations[i].Priority > added.Priority })
	l.reservations = slices.Insert(l.reservations, index, added)
	reservedBytes := 0
	l.removeReservations(func(reservation *rangeLock) bool {
		reservedBytes += reservation.Owner.sizeBytes
		return reservedBytes > maxReservedBytes
	})
	if index < len(l.reservations) {
		setLockState(added, lockQueued)
	}
}

func (l *rangeLocks) removeReservations(isEnded func(*rangeLock) bool) {
	l.reservations = slices.DeleteFunc(l.reservations, func(reservation *rangeLock) bool {
		if !isEnded(reservation) {
			return false
		}
		setLockState(reservation, lockUnlisted)
		return true
	})
}

// refreshLocks ends the locks of the parts that the applied state does not have, and the reservations that have run out.
func (l *rangeLocks) refreshLocks(r *localReplica, now hlc.Instant) {
	for len(l.unapplied) > 0 && l.unapplied[0].index <= r.state.AppliedIndex {
		l.refreshPart(r, l.unapplied[0].lock)
		l.unapplied[0], l.unapplied = unappliedPart{}, l.unapplied[1:]
	}
	if l.descriptor != r.state.Descriptor {
		l.descriptor = r.state.Descriptor
		for _, lock := range l.parts {
			l.refreshPart(r, lock)
		}
	}
	l.removeReservations(func(reservation *rangeLock) bool { return now >= reservation.Owner.reservedUntil })
}

func (l *rangeLocks) refreshPart(r *localReplica, lock *rangeLock) {
	owner := &lock.Owner
	if owner.state != lockPrepared || owner.index > r.state.AppliedIndex {
		return
	}
	if owner.decisionLease = 0; r.machine.Transactions.FindPrepared(owner.id) == nil {
		setLockState(lock, lockUnlisted)
		delete(l.parts, owner.id)
		owner.slot.Release()
		l.preparedBytes -= owner.sizeBytes
	}
}

// isBlocking reports whether lock must wait for other, with which it conflicts.
func (r *localReplica) isBlocking(other, lock *rangeLock) bool {
	switch other.Owner.state {
	case lockQueued:
		// A plain write keeps no lock, so it delays no step that it passes. Each of those could lock its keys for a meta.RecoveryDelay.
		isQueuedStep := !other.Owner.isPlainWrite && other.Owner.reservedUntil == 0
		// Commits within the range and parts that share a key take turns as groups. In the order of their age, each would wait for a decision.
		passesStep := lock.Owner.isPlainWrite || lock.Owner.hasWaitedForPart && other.SharesWrites()
		return other.Priority < lock.Priority && (!passesStep || !isQueuedStep)
	case lockPrepared:
		return other.Owner.decisionLease == 0 || other.Owner.decisionLease != r.getProposalLease().Sequence
	default:
		return other.Owner.state == lockValidating
	}
}

// findBlocker returns a lock for which lock must wait, or nil.
func (l *rangeLocks) findBlocker(r *localReplica, lock *rangeLock) *rangeLock {
	if blocker := lock.Owner.blocker; blocker != nil && r.isBlocking(blocker, lock) {
		return blocker
	}
	for other := range l.held.VisitConflicts(lock, hlc.MaxTimestamp) {
		if r.isBlocking(other, lock) {
			return other
		}
	}
	for other := range l.queued.VisitConflicts(lock, lock.Priority) {
		if r.isBlocking(other, lock) {
			return other
		}
	}
	return nil
}
