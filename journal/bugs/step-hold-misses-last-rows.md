# The hold of a step missed the rows from just before a power loss

**Found by** a model, from the code. Case: `step-hold-misses-last-rows`.

**How it showed.** A row with the longest TTL so far was acknowledged just before all nodes lost power, and they booted with clocks a day ahead.
The [hold of the step](most-clocks-ahead-expire-rows.md) ended with the TTL of the earlier rows, and the row was collected before its own had elapsed.

**Cause.** The hold ended with the highest expiry that heartbeats had reported at its creation. That lacked the rows of nodes that returned later.
It also lacked a row that the returning replicas had logged, but could not apply before an election.

**Fix.** Until a heartbeat is answered, a process reports the highest expiry that it has started with, of stored, prepared and logged rows.
If its node has missed a restart of the cluster time, and no hold has known of that expiry, the leader proposes `ExtendStepHold`. That extends the step's hold, or creates it again.
A node that has missed several restarts gets one hold for their sum. The first version extended only the hold of the last, which lacks the rows that the first has expired.
Extending the hold by every later report was rejected: rows from after the step would keep it for the whole step, or forever.

Later corrections: [the hold counts the node's absence](late-node-stops-history-collection.md), [a process that survives the step extends it too](step-hold-misses-rows-of-paused-nodes.md), and [it covers unapplied rows and steps toward the wall clocks](step-hold-misses-step-to-wall-clocks.md).

**Cost.** One new command in the system log, from cluster version 8 on. A start decodes the unapplied entries once more. A released hold can return if a late node has a later expiry than any known, or has missed several restarts.

**What remains.** By reading: if the node returns after the retention, the new hold keeps only the ranges that have not collected its timestamp, so the export needs `--prefix`.

**Tests.** `TestClockStepKeepsARowFromJustBeforeAPowerLoss`, `TestStepHoldCoversTheRowsOfANodeThatReturnsLate`, `TestStepHoldCoversTheRowsOfANodeThatMissesTwoRestarts` and those in `late_expiry_test.go`.
