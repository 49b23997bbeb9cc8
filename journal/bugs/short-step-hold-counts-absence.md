# A node's absence turns short steps into a lasting hold (open)

**Found by** an independent tester (a model). Case: `short-step-hold-counts-absence`. A regression of [an earlier fix](step-hold-misses-step-to-wall-clocks.md).

**How it shows.** With a retention of 20 s, a node was down during two steps of 2 s toward the wall clocks. Its return added a hold for the longest TTL, 30 days.

**Cause.** The record of restarts lacks the start of such a step. The leader took the node's last expiration for it, so the absence counted as a step that exceeded the retention.

One step suffices if the leader has loaded a snapshot since. The hold keeps too much, and loses nothing, so the earlier fix stays.

**Failed attempt.** In 0809ebf3, each member remembered the sizes of the last 256 steps, and the leader proposed only the sum of those that the node had missed.
A snapshot lacks the sizes. An independent tester (a model) showed that a short step after one then hid an earlier step of 24 h, and a late node's row was lost, in 5 of 5 runs. Case: `step-hold-omits-step-before-snapshot`.
Ignoring an `ObserveTime` without a `StepStart` passed that case once, but `recover` was not tried. A mistake there loses rows, so the attempt was undone. A complete fix must store the sizes in the snapshot.

**Test.** `TestKnownIssueAbsenceOfANodeCountsAsAStep`.
