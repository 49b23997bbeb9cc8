package store

import (
	"slices"
	"time"
)

// lockBudget keeps the work on locks from delaying heartbeats, closed timestamps and the ranges without transactions.
// It counts time, because that work grows with the number and the length of the keys of both a write and all other locks.
type lockBudget struct {
	// Resumed and new writes each have Config.MaxLockTimePerPass, so that neither starves the other.
	resumedWrites, newWrites lockUsage
	// deferred lists the replicas whose writes wait for the next pass, possibly twice. lastServed has its turn after them.
	deferred   []*localReplica
	lastServed *localReplica
}

// lockUsage is the time in admitWrite during this pass.
type lockUsage struct {
	duration    time.Duration
	isExhausted bool
}

func (b *lockBudget) getUsage(pending *pendingWrite) *lockUsage {
	if pending.lock != nil {
		return &b.resumedWrites
	}
	return &b.newWrites
}

// deferToNextPass reports whether the budget for pending is exhausted, and then gives r a turn in the next pass.
func (lm *lockManager) deferToNextPass(r *localReplica, pending *pendingWrite) bool {
	if !lm.budget.getUsage(pending).isExhausted {
		return false
	}
	r.waiting.deferredAt, lm.budget.deferred = lm.now, append(lm.budget.deferred, r)
	return true
}

// admitWriteWithinBudget is admitWrite, and counts its duration.
func (lm *lockManager) admitWriteWithinBudget(r *localReplica, pending *pendingWrite) bool {
	usage, startedAt := lm.budget.getUsage(pending), lm.deps.Time.ReadMonotonic()
	isAdmitted := lm.admitWrite(r, pending)
	usage.duration += lm.deps.Time.ReadMonotonic().Sub(startedAt)
	usage.isExhausted, lm.budget.lastServed = usage.duration >= lm.config.MaxLockTimePerPass, r
	return isAdmitted
}

// renewBudget ends each pass.
func (lm *lockManager) renewBudget() {
	for _, r := range lm.budget.deferred {
		if r != lm.budget.lastServed {
			lm.scheduler.enqueueReplica(r)
		}
	}
	if slices.Contains(lm.budget.deferred, lm.budget.lastServed) {
		lm.scheduler.enqueueReplica(lm.budget.lastServed)
	}
	lm.budget = lockBudget{}
}
