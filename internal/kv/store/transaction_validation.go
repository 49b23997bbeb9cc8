package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// maxInlineValidationItems bounds the part that the store's thread validates from the cache itself.
const maxInlineValidationItems = 64

// validation is the outcome of reading a part's rows, once isDone is true.
type validation struct {
	transaction.Verdict
	isDone bool
	// descriptorVersion is the range's at the start. The lock covers no write to keys that a split and a merge have taken and returned.
	descriptorVersion meta.DescriptorVersion
}

// validateStep reports whether the step of pending, whose lock has no blocker, has its verdict. Otherwise it holds the lock meanwhile.
func (lm *lockManager) validateStep(r *localReplica, pending *pendingWrite) bool {
	step, lock, owner := pending.step, pending.lock, &pending.lock.Owner
	// The apply of a meta.StepCommit evaluates its additions, but cannot tell whether a pending step would expire their rows.
	validatesAdditions := step.Part.HasAddition() && (step.Kind == meta.StepPrepare || lm.hasPendingStep() && !lock.SharesWrites())
	if step.Failure != nil || !step.Part.NeedsValidation() && !validatesAdditions {
		step.ValidUntil = hlc.MaxTimestamp
		return true
	}
	if owner.validation != nil && owner.validation.isDone && owner.validation.descriptorVersion != r.state.Descriptor.Version {
		owner.validation = nil
	}
	if owner.state != lockValidating {
		owner.index = r.findLastConflictingEntry(lock)
		setLockState(lock, lockValidating)
	}
	if owner.validation == nil && owner.index <= r.state.AppliedIndex {
		part := step.Part
		if !validatesAdditions && !part.IsInsertion() {
			part.Writes = nil
		}
		if owner.validation = lm.startValidation(r, lock, &part); owner.validation != nil {
			owner.validation.descriptorVersion = r.state.Descriptor.Version
		}
	}
	if owner.validation == nil || !owner.validation.isDone {
		return false
	}
	step.Failure, step.ValidUntil = owner.validation.Failure, owner.validation.ValidUntil
	// The threshold rises before versions are collected, so this check covers the whole read.
	if threshold := r.state.CollectionThreshold; step.Part.FindOldestRead() < threshold {
		step.Failure = &meta.Failure{Kind: meta.FailureHistoryCollected, Timestamp: threshold}
	}
	return true
}

// waitsForValidation reports whether validateStep would only wait again, for an entry to apply or for its read.
func (r *localReplica) waitsForValidation(owner *lockOwner) bool {
	return owner.state == lockValidating && (owner.index > r.state.AppliedIndex || owner.validation != nil && !owner.validation.isDone)
}

// findLastConflictingEntry returns an index from which storage has every proposed write to the keys of lock.
func (r *localReplica) findLastConflictingEntry(lock *rangeLock) meta.LogIndex {
	leader := r.leader
	index := leader.abandonedIndex
	for other := range leader.locks.held.VisitConflicts(lock, hlc.MaxTimestamp) {
		if other.Owner.isCommitted {
			index = max(index, other.Owner.index)
		}
	}
	isConflicting := func(pending pendingWrite) bool {
		if pending.step == nil {
			return lock.DependsOnWrite(pending.write)
		}
		return pending.step.Kind == meta.StepCommit && pending.step.Failure == nil && lock.DependsOnWritesOf(&pending.step.Part)
	}
	if slices.ContainsFunc(r.waiting.stamped, isConflicting) {
		return r.group.GetLastIndex() + 1
	}
	for i := leader.proposals.GetLength() - 1; i >= leader.appliedCount; i-- {
		if p := &leader.proposals.GetAll()[i]; slices.ContainsFunc(p.getWrites(), isConflicting) {
			return max(index, p.index)
		}
	}
	return index
}

// startValidation returns nil if it must wait for the clock.
func (lm *lockManager) startValidation(r *localReplica, lock *rangeLock, part *meta.Transaction) *validation {
	if key, hasReads := findFirstRead(part); hasReads && part.ReadTimestamp < lm.config.GenerationStart {
		// The recovery may have discarded a version that was read, and the rows at the read timestamp would not show that.
		return &validation{Verdict: transaction.Verdict{Failure: meta.NewConflict(key, 0), ValidUntil: hlc.MaxTimestamp}, isDone: true}
	}
	// The step's own timestamp will be higher, and so above its read timestamp.
	at, isStamped := lm.clock.Next(max(r.getProposalLowerBound(), part.ReadTimestamp), lm.health.liveness.Expiration)
	if !isStamped {
		return nil
	}
	data, queue := lm.storage.data, &lm.spanValidations
	if part.IsInsertion() {
		data = mvcc.NewStore(lm.storage.versions) // The cache would remember an empty span that is about to fill.
	} else if len(part.ReadSpans) == 0 && countValidatedKeys(part) <= maxInlineValidationItems {
		if verdict, err := lm.validatePart(part, at, transaction.Rows{Get: data.GetCached, ReadChanges: refuseUncachedChanges}); err == nil {
			return &validation{Verdict: verdict, isDone: true}
		}
		queue = &lm.keyValidations
	}
	// The request's memory is the caller's again if it fails during the read.
	reads, result := part.CloneReads(), &validation{}
	queue.addJobIf(lm.environment, func() bool { return lock.Owner.state == lockValidating }, func() func() {
		verdict, err := lm.validatePart(&reads, at, transaction.Rows{
			Get: data.Get, Scan: data.Scan, ReadChanges: lm.storage.versions.GetReader().ReadChanges, VisitExpiryCandidates: lm.storage.versions.GetReader().VisitExpiryCandidates,
		})
		return func() {
			lm.recordFatalError(err)
			result.Verdict, result.isDone = verdict, err == nil
			lm.scheduler.enqueueReplica(r)
		}
	})
	return result
}

func countValidatedKeys(part *meta.Transaction) int {
	count := len(part.Checks) + len(part.ReadKeys)
	for i := range part.Writes {
		if part.Writes[i].IsAddition {
			count++
		}
	}
	return count
}

// findFirstRead returns the first read key of part, or else the start of its first read span.
func findFirstRead(part *meta.Transaction) (key []byte, hasReads bool) {
	if len(part.ReadKeys) > 0 {
		return part.ReadKeys[0], true
	}
	if len(part.ReadSpans) > 0 {
		return part.ReadSpans[0].Start, true
	}
	return nil, false
}

func refuseUncachedChanges(meta.ChangeQuery) (meta.ChangePage, error) {
	return meta.ChangePage{}, mvcc.ErrNotCached
}
