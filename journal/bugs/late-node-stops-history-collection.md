# A node that had missed two restarts stopped the collection of history

**Found by** an independent tester (a model). Case: `late-node-stops-history-collection`. A regression of [an earlier fix](step-hold-misses-last-rows.md).

**How it showed.** All clocks were right. A node was down during two short power losses, whose holds the operator released. Its return added a hold from before the first one, and nothing was collected.
A decommissioned node added that hold at each start.

**Cause.** `ExtendStepHold` created the hold as if no time had elapsed since the step, so it lagged by the node's absence until the longest TTL had elapsed. The leader also proposed it for heartbeats that it then refused.

**Fix.** A new hold lacks the part of its TTL that has elapsed, so it advances at once to less than twice the step before the present. None is added if all TTLs have elapsed. A removed or written-off node proposes nothing.

**What remains.** The released hold still returns once per such node, because the state does not record which rows the hold of an earlier step has covered.

**Tests.** `TestLateReportKeepsAtMostTwiceTheStepOfHistory`, `TestLateReportOfAnElapsedTTLAddsNoHold` and `TestRemovedNodeExtendsNoStepHold`.
