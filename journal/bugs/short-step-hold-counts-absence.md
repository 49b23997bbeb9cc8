# A node's absence turned short steps into a lasting hold

**Found by** an independent tester (a model). Case: `short-step-hold-counts-absence`. A regression of [an earlier fix](step-hold-misses-step-to-wall-clocks.md).

**How it showed.** With a retention of 20 s, a node was down during two steps of 2 s toward the wall clocks. Its return added a hold for the longest TTL, 30 days.

**Cause.** The record of restarts lacks the start of such a step. The leader took the node's last expiration for it, so the absence counted as a step that exceeded the retention.

**Fix.** Each member remembers the sizes of the last 256 steps that it has applied. If those that a node has missed add up to at most the retention, the leader proposes only their sum.
Otherwise it proposes the same interval as before. No command or stored format has changed.

**Test.** `TestAbsenceOfANodeDoesNotCountAsAStep`.

## What remains

A snapshot lacks the sizes. A leader that has loaded one from after a missed step still counts the absence, which keeps too much and loses nothing. `TestKnownIssueAbsenceCountsAsAStepAfterASnapshot` shows that.
Storing the sizes would change the snapshot's format.
