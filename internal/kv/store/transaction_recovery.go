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
// Each leaseholder decides only its own part. Any number of recoveries and the coordinator may run at once.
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
		if busyDueAt := min(getIdleTime(lock.Owner.senderActiveAt), lock.Owner.heldSince.Add(busyRecoveryDelay)); busyDueAt > tr.now && tr.locks.window.IsBusy() {
			tr.scheduler.scheduleWake(r, busyDueAt)
			continue
		}
		if lock.Owner.decisionLease == 0 {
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

// startRecovery does nothing for a part that is not applied yet, or is being recovered or decided.
func (tr *transactionResolver) startRecovery(r *localReplica, lock *rangeLock) {
	owner := &lock.Owner
	if owner.isRecovered || owner.decisionLease != 0 {
		return
	}
	part := r.machine.Transactions.FindPrepared(owner.id)
	if part == nil {
		return
	}
	owner.isRecovered = true
	tr.counts.TransactionRecoveryCount++
	partCount := len(part.Step.Participants)
	q := &inquiry{
		kind: inquiryQuery, replica: r, part: owner.id, participants: slices.Clone(part.Step.Participants),
		hasAnswered: make([]bool, partCount), lock: lock, tally: transaction.NewTally(partCount),
	}
	q.hasAnswered[owner.id.Index] = true
	tr.inquirer.startInquiry(q)
	own := meta.Vote{Kind: meta.VotePrepared, Timestamp: part.Timestamp, ValidUntil: part.Step.ValidUntil, Generation: tr.config.Generation}
	tr.handleVote(q, &inquiryMessage{part: owner.id, vote: own})
}

func (tr *transactionResolver) handleVote(q *inquiry, answer *inquiryMessage) {
	q.hasAnswered[answer.part.Index] = true
	if q.tally.AddVote(answer.part.Index, &answer.vote); q.tally.Decision == transaction.DecisionPending {
		return
	}
	tr.inquirer.endInquiry(q)
	decision := &meta.StepRequest{
		Header: meta.Write{Key: q.participants[q.part.Index].Anchor},
		Step:   meta.Step{Kind: meta.StepDecide, ID: q.part, CommitTimestamp: q.tally.GetCommitTimestamp()},
	}
	tr.writer.submitStep(q.replica.getRangeID(), decision, func(_ meta.Vote, requestErr *meta.Error) {
		if requestErr != nil {
			tr.postTask(func() { q.lock.Owner.isRecovered = false })
		}
	})
}

// listStuckTransactions returns the oldest of the recoveries that wait for an answer, and the number of all.
func (tr *transactionResolver) listStuckTransactions() (stuck []StuckTransaction, count int) {
	for _, q := range tr.inquirer.active {
		if q.kind != inquiryQuery || q.tally.Decision != transaction.DecisionPending || q.isObsolete() || tr.now.Sub(q.lock.Owner.heldSince) <= healthyLag {
			continue
		}
		if count++; count > maxStuckTransactions {
			continue
		}
		described := StuckTransaction{Attempt: q.part.Attempt, RangeID: q.replica.getRangeID(), Age: tr.now.Sub(q.lock.Owner.heldSince)}
		for index, participant := range q.participants {
			if !q.hasAnswered[index] {
				described.AwaitedRanges = append(described.AwaitedRanges, participant.RangeID)
			}
		}
		stuck = append(stuck, described)
	}
	return stuck, count
}
