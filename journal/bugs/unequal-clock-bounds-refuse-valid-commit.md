# Unequal clock bounds refuse a valid commit

**Found by** an independent tester (a model). Case: `unequal-clock-bounds-refuse-valid-commit`. The bug is open.

**How it showed.** One node had `--max-clock-offset 2s`, and the others 500 ms. It was killed, and restarted at once. In each of three runs, two to six commits got `timestamp_refused`, which clients do not retry. With 2 s on all nodes, none did. No answer was wrong.
With 10 ms on one node and 500 ms on the others, a plain failover sufficed, in 7 of 7 runs. Case: `unequal-clock-bounds-failover-refuses-valid-commit`.

**Cause.** The node's new leases start up to its own bound ahead of the cluster time, and so do the timestamps of its strong reads. Another leaseholder compares such a timestamp with its smaller bound, and `newBeyondBoundError` makes the refusal final.

**Rejected.** A final refusal only beyond the largest valid bound, of about 2.5 s. Every cluster would then answer `unavailable` for timestamps that get `timestamp_refused` today, which `TestResumedLeaseholderRefusesNoValidTimestamp` requires.
A fix needs the largest bound of the running nodes, which is a change of the protocol. That was not attempted.

**Test.** `TestKnownIssueUnequalClockBoundsRefuseTheTimestampOfAStrongRead` shows the refusal for a second read. A commit gets it from the same function.
