package sim

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// Counters of the transactions that a recovery from a minority meets.
const (
	CounterRecoveryCommit     Counter = "part committed by a recovery"
	CounterRecoveryAbort      Counter = "part aborted by a recovery"
	CounterPartialTransaction Counter = "partial transaction reported by a recovery"
)

// observeDecisions returns the parts that planned decides.
func (d *disaster) observeDecisions(planned recovery.PlannedRange) (decided []oracle.DecidedPart) {
	for _, decision := range planned.Decisions {
		part := d.sentParts[decision.ID]
		decided = append(decided, oracle.DecidedPart{Call: part.call, Writes: part.writes, PreparedAt: decision.PreparedAt, CommitTimestamp: decision.CommitTimestamp})
	}
	return decided
}

// commitPlannedTransactions adds the commits of the plan to the model, before that loses any version.
func (d *disaster) commitPlannedTransactions() {
	for _, planned := range d.plan.Ranges {
		for _, decision := range planned.Decisions {
			if decision.CommitTimestamp == 0 {
				d.counts[CounterRecoveryAbort]++
				continue
			}
			d.counts[CounterRecoveryCommit]++
			d.sentParts[decision.ID].call.CheckPlannedCommit(decision.CommitTimestamp)
		}
	}
	// A commit that is only in an unapplied log has no decision. The rebuild would add its missing writes to the model after RecoverSpan.
	for _, partial := range d.plan.Transactions.Partial {
		if call := d.sentParts[meta.PartID{Attempt: partial.Attempt}].call; !call.HasCommitTimestamp() {
			d.tracef("the plan reports the unapplied commit of %v at %d as partial, without the keys %q", call, partial.Timestamp, partial.MissingKeys)
			call.CheckPlannedCommit(partial.Timestamp)
		}
	}
}

// checkTransactionLosses demands that the plan admits every transaction that it drops, and names each that it divides.
func (d *disaster) checkTransactionLosses() {
	losses := &d.plan.Transactions
	d.model.CheckRecoveredTransactions(func(timestamp hlc.Timestamp, isPartial bool) {
		oracle.Require(timestamp > d.plan.CompleteThrough, "a recovery that is complete through %d drops the transaction at %d", d.plan.CompleteThrough, timestamp)
		if !isPartial {
			return
		}
		d.counts[CounterPartialTransaction]++
		isListed := slices.ContainsFunc(losses.Partial, func(partial recovery.PartialTransaction) bool { return partial.Timestamp == timestamp })
		oracle.Require(isListed || losses.UnverifiedAbove != 0 && losses.UnverifiedAbove < timestamp,
			"a recovery silently keeps a part of the transaction at %d, and reports %+v", timestamp, losses)
	})
}
