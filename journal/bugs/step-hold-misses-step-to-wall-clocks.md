# The hold missed rows after a step toward the wall clocks, and unapplied rows

**Found by** a model, from the code. Case: `step-hold-misses-step-to-wall-clocks`. Gaps in [two](step-hold-misses-last-rows.md) [earlier fixes](step-hold-misses-rows-of-paused-nodes.md).

**How it showed.** A row's two replicas died just after its put. While they were down, most wall clocks jumped a day ahead, and the cluster time followed. 125 s after the put, the row with a TTL of 300 s was collected.
Two further cases were shown only in tests: the replicas miss both a restart and such a step, or a running process has logged the row without applying it.

**Cause.** A late report extended a hold only if its node had missed a restart. The record of restarts also merges a restart with the later steps toward the wall clocks, so the leader took both for one step, and extended only the later hold.
A running process reported only its applied rows.

**Fix.** A node that was down or not live during such a step gets a hold from its last expiration, unless a hold has known of its expiry.
Each member remembers the step before the last one, so that the leader knows when a node has missed several. A snapshot lacks that step, and the leader then assumes several.
A process also reports the expiry of the writes that it has logged. No command or stored format has changed.

**Cost.** Two regressions: [a refused put prolonged holds](refused-put-prolongs-step-hold.md), and [an absence counts as a step](short-step-hold-counts-absence.md).
The new hold also keeps the history of the node's absence before the step. A late node can add a second hold, or a released one again, if it has missed several steps, or if the leader has loaded a snapshot since the step.

**Tests.** `TestStepHoldCoversTheRowsOfANodeThatMissesAStepToTheWallClocks` and `TestReportedExpiryCoversAnUnappliedRow`.

## What remains

A heartbeat from before the row that is delayed past the step counts as the node's first one. The row then depends on its other replicas. `TestKnownIssueHeartbeatDelayedPastAStepHidesARowFromItsHold` shows that.
Counting every heartbeat that lacks the step was rejected by reading: a node that gets no answers, but logs new rows, would prolong the hold without end.
