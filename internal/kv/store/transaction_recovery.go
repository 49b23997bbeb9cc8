package store

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
)

const (
	// maxStuckTransactions bounds Status.StuckTransactions.
	maxStuckTransactions = 20
	// senderIdleTimeout is the time without a step after which the sender of a part may have died.
	senderIdleTimeout = 100 * time.Millisecond
	// busyRecoveryDelay replaces a shorter recovery delay on a busy node, for as long as the part's sender is not idle.
	busyRecoveryDelay = 2 * meta.RecoveryDelay
)

// StuckTransaction is a prepared part whose leaseholder cannot learn the outcome. Its range closes no timestamp meanwhile.
type StuckTransaction struct {
	Attempt meta.AttemptID
	RangeID meta.RangeID
	Age     time.Duration
	// AwaitedRanges are the participants that have not answered.
	AwaitedRanges []meta.RangeID
}

// transactionResolver decides the prepared parts whose coordinator is late, by the votes of the other participants.
// A node runs one recovery per attempt, and decides only the parts that it leads.
// The recoveries of any number of nodes and the coordinator may run at once.
type transactionResolver struct {
	*environment
	scheduler *scheduler
	locks     *lockManager
	writer    *writer
	inquirer  *inquirer
	sweeper   *voteSweeper
}

// superviseTransactions runs whenever a serving leader reconciles, and keeps a timer while it has locks.
func (tr *transactionResolver) superviseTransactions(r *localReplica) {
	if tr.sweeper.scheduleSweep(r); !r.hasLocks() {
		return
	}
	locks := tr.locks.getLocks(r)
	if locks.held.IsEmpty() && locks.queued.IsEmpty() && r.waiting == nil {
		r.leader.locks = nil
		return
	}
	tr.scheduler.wakeAfter(r, retransmitTimeout)
	for _, part := range r.machine.Transactions.ListPrepared() {
		lock := locks.parts[part.Step.ID]
		dueAt := lock.Owner.heldSince.Add(meta.RecoveryDelay + part.Step.ExtraRecoveryDelay)
		if dueAt > tr.now {
			tr.scheduler.scheduleWake(r, dueAt)
			if part.Step.ExtraRecoveryDelay == 0 {
				break // The remaining parts are younger, so none is due earlier.
			}
			continue
		}
		// An overload makes many parts late whose coordinators will decide them. Their recoveries would add to it.
		if busyDueAt := min(getIdleTime(lock.Owner.senderActiveAt), lock.Owner.heldSince.Add(busyRecoveryDelay)); busyDueAt > tr.now && tr.locks.admission.HasManyParts() {
			tr.scheduler.scheduleWake(r, busyDueAt)
			continue
		}
		if lock.Owner.decisionLease == 0 && lock.Owner.commitTimestamp == 0 {
			tr.abortQueuedParts(r, lock, dueAt)
		}
		tr.startRecovery(r, lock)
	}
}

// getIdleTime returns from when a sender counts as idle unless it sends another step. An unknown one always does.
func getIdleTime(senderActiveAt *atomic.Int64) hlc.Instant {
	if senderActiveAt == nil {
		return math.MinInt64
	}
	return hlc.Instant(senderActiveAt.Load()).Add(senderIdleTimeout)
}

// abortQueuedParts logs a refusal of each unprepared part that has waited for lock since dueAt, when its coordinator became late.
// They may share that coordinator, and each would then hold the keys for its own meta.RecoveryDelay. A live one retries at once, with the same priority.
// The parts of a sender that keeps sending steps are spared: an overload makes many locks late, and the retries would add to it.
func (tr *transactionResolver) abortQueuedParts(r *localReplica, lock *rangeLock, dueAt hlc.Instant) {
	if r.waiting == nil || len(r.waiting.blocked) == 0 {
		return
	}
	isDelayed := map[*rangeLock]bool{lock: true}
	for _, pending := range r.waiting.blocked { // A queued blocker is older, and so precedes the requests that wait for it.
		if !isDelayed[pending.lock.Owner.blocker] {
			continue
		}
		step := pending.step
		if isDelayed[pending.lock] = true; step == nil || step.Kind != meta.StepPrepare || step.isAborting || pending.lock.Owner.createdAt > dueAt {
			continue
		}
		if idleAt := getIdleTime(step.senderActiveAt); idleAt > tr.now {
			tr.scheduler.scheduleWake(r, idleAt)
			continue
		}
		step.isAborting = true
		query := &meta.StepRequest{Header: meta.Write{Key: bytes.Clone(pending.write.Key)}, Step: meta.Step{Kind: meta.StepQuery, ID: step.ID}}
		tr.writer.submitStep(r.getRangeID(), query, func(meta.Vote, *meta.Error) {}) // After an error, the part keeps waiting.
	}
}

// startRecovery does nothing for a part that is not applied yet or is being decided, or if its attempt is being recovered.
func (tr *transactionResolver) startRecovery(r *localReplica, lock *rangeLock) {
	owner := &lock.Owner
	key := inquiryKey{owner.id.Attempt, inquiryQuery}
	if owner.isRecovered || owner.decisionLease != 0 || tr.now < owner.decisionWaitsUntil || tr.inquirer.hasInquiry(key) {
		return
	}
	part := r.machine.Transactions.FindPrepared(owner.id)
	if part == nil {
		return
	}
	tr.counts.TransactionRecoveryCount++
	tr.inquirer.addInquiry(&inquiry{
		inquiryKey: key, waiter: localPart{r, owner.id}, participants: slices.Clone(part.Step.Participants),
		heldSince: owner.heldSince, tally: transaction.NewTally(len(part.Step.Participants)),
	})
}

func (tr *transactionResolver) handleVote(q *inquiry, index int, vote meta.Vote) {
	q.hasAnswered[index] = true
	if q.tally.AddVote(index, &vote); q.tally.Decision == transaction.DecisionPending {
		return
	}
	tr.inquirer.endInquiry(q)
	for part := range tr.inquirer.visitWaiters(q) {
		tr.submitDecision(part, q.participants[part.id.Index].Anchor, q.tally.GetCommitTimestamp())
	}
}

// submitDecision skips a part whose leader has no lock for it yet. That leader starts a recovery once it serves.
func (tr *transactionResolver) submitDecision(part localPart, anchor []byte, commitTimestamp hlc.Timestamp) {
	locks := part.replica.leader.locks
	if locks == nil {
		return
	}
	lock := locks.parts[part.id]
	if lock == nil || lock.Owner.isRecovered || lock.Owner.decisionLease != 0 {
		return
	}
	lock.Owner.isRecovered = true
	decision := &meta.StepRequest{
		Header: meta.Write{Key: anchor},
		Step:   meta.Step{Kind: meta.StepDecide, ID: part.id, CommitTimestamp: commitTimestamp},
	}
	tr.writer.submitStep(part.replica.getRangeID(), decision, func(_ meta.Vote, requestErr *meta.Error) {
		if requestErr != nil {
			tr.postTask(func() { lock.Owner.isRecovered = false })
		}
	})
}

// listStuckTransactions returns the oldest of the parts whose recovery waits for an answer, and the number of all.
func (tr *transactionResolver) listStuckTransactions() (stuck []StuckTransaction, count int) {
	for _, q := range tr.inquirer.active {
		age := tr.now.Sub(q.heldSince)
		if q.kind != inquiryQuery || q.hasEnded || age <= healthyLag {
			continue
		}
		for part := range tr.inquirer.visitWaiters(q) {
			if count++; count > maxStuckTransactions {
				continue
			}
			described := StuckTransaction{Attempt: q.attempt, RangeID: part.replica.getRangeID(), Age: age}
			for index, participant := range q.participants {
				if !q.hasAnswered[index] {
					described.AwaitedRanges = append(described.AwaitedRanges, participant.RangeID)
				}
			}
			stuck = append(stuck, described)
		}
	}
	return stuck, count
}
