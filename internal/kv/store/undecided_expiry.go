package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
)

// While a step of the cluster time is pending, a write that depends on it is refused before it is proposed. So apply needs no clock.

func (e *environment) hasPendingStep() bool { return e.deps.Time.GetPendingStep().Lead != 0 }

// dependsOnStep reports whether a write outside a transaction needs checkExpiries.
func (lm *lockManager) dependsOnStep(write *meta.Write) bool {
	return (write.HasCondition || write.IsIncrement || write.HasExpiry()) && lm.hasPendingStep()
}

// checkExpiries takes a write whose lock has no blocker, and a step only with its verdict.
// isDone is false while the row of a condition or an increment is read.
func (lm *lockManager) checkExpiries(r *localReplica, pending *pendingWrite) (isDone bool, _ *meta.Error) {
	write, step := pending.write, pending.step
	if !lm.hasPendingStep() || step != nil && step.requestedFailure != nil {
		return true, nil
	}
	// A confirmation would shorten a new TTL by the step.
	hasExpiry := func(mutation meta.Mutation) bool { return mutation.TTL != 0 || mutation.ExpiresAt != 0 }
	isUndecided := write.HasExpiry() || step != nil && slices.ContainsFunc(step.Part.Writes, hasExpiry)
	if !isUndecided && step == nil && lm.dependsOnStep(write) {
		probe := pendingWrite{lock: pending.lock, step: &pendingStep{}}
		if probe.step.Part.Checks = []meta.Check{{Key: write.Key}}; !lm.validateStep(r, &probe) {
			return false, nil
		}
	}
	if validation := pending.lock.Owner.validation; isUndecided || validation != nil && validation.IsUndecided {
		return true, meta.NewUndecidedExpiryError(0)
	}
	return true, nil
}

// validatePart is safe for concurrent use. The margin covers the time until the part's commit timestamp.
func (lm *lockManager) validatePart(part *meta.Transaction, at hlc.Timestamp, rows transaction.Rows) (transaction.Verdict, error) {
	if lead := lm.deps.Time.GetPendingStep().Lead; lead != 0 {
		rows.UndecidedThrough = at.Add(lead + meta.MaxAttemptLifetime)
	}
	return transaction.Validate(part, at, rows)
}
