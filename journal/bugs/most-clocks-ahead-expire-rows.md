# Most clocks far ahead expire rows early

Found by a review of the documented limits. From cluster version 9 on, a large step [waits for an operator](../confirmed-clock-steps.md). The rest of this entry describes the earlier versions.

**How it shows.** Most wall clocks are a day ahead at a reboot, or for a minute. The cluster time follows, and every row ends a day early.

**Why no rule is right in both cases.** In one execution all machines are off for a day, with correct clocks. In the other they are off for a second, and boot a day ahead.
Disks, clocks and messages are equal, so the answers are. A row with a TTL of 12 hours must be absent in the first, and present in the second.

**The attempt.** A prototype made no step while any row had a later expiry. In the simulation, a row then kept its TTL across a jump of an hour.
But five minutes later the cluster time was still 59 min 55 s behind, and a row with a TTL of 10 minutes was alive. After a real outage, that is a session or lock that has outlived its TTL by the outage.
Every RFC 3339 time, and so `restore` to a time of day, would be refused for 50 times the outage, in every cluster that uses a TTL. The prototype was dropped.
Expiring rows by the time without its steps has the same effect on sessions, and needs the steps in every replica, export and backup. It was only argued.

**What was fixed.** The hold of a step ended after the size of the step. A row that outlived the step then ended early without one, and was collected before its TTL had elapsed.
From cluster version 8 on, the hold of a step above the retention lasts until the last such row would have expired. Its timestamp advances, so it keeps at most twice the step of history.
For a smaller step the retention keeps the row.

Two series still lost a row, as a tester suspected and a test of the state machine showed. Steps within the retention could add up to more than it, also days apart. And a `recover` without a system member kept an earlier hold only for the size of its own step.
The system group now adds up the steps that a row can have undergone, and the hold of the step that exceeds the retention lasts. After a recovery or the upgrade, the unknown sum counts as the whole retention. A hold that has survived only in a view lasts too.
A lasting hold for every step would need no sum, but would leave a warning for the longest TTL after each reboot. That was only argued.

**Cost.** After outages that add up to more than the retention, and after each `recover` of rows with a TTL, that history and the warning stay until the hold is released, or the longest TTL has elapsed.

**What remains.** The rows are absent until an operator imports them. A row from just before a power loss had [a shorter hold](step-hold-misses-last-rows.md).

**Tests.** `TestClockStepKeepsARowThatOutlivesItUntilItsTTLHasElapsed`, `TestStepHoldKeepsEachRowUntilItsTTLHasElapsed`, `TestStepHoldLastsForLaterRowsOnceTheVersionAllowsIt`, those in `step_sum_test.go`, and `TestKnownIssueClocksSlightlyAheadExpireRowsEarly`.
