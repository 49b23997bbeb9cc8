# `restore`, `revert` and `backup` gave work to a slow node

**Found by** an independent tester (a model). A restore of 24 MB took 27 s beside a node with 100 kB/s, also a read-only one, instead of 1.5 s.

**Cause.** `acquireNode` ranked the nodes by liveness, failures and load only.

**Fix.** It prefers a node that is neither degraded nor read-only, by the reports that the nodes push to every Go client. The others remain as a fallback. A call whose node becomes degraded is canceled, and repeated.
With six nodes on four shared cores, the restore beside such a node took 6.1 s instead of 19.9 s, and beside 30% packet loss 3.0 s instead of 5.7 s (one run each).
With 96 MB and that bandwidth from the first restored row on, it took 9.7 and 11.9 s, and 10.1 and 29.3 s without the cancellation.

**Cost.** Read-only nodes no longer share the work of a restore. The work of a canceled call is done twice.

**Tests.** `TestDegradedAndReadOnlyNodesGetTasksOnlyAfterTheOthersHaveFailed` and `TestTaskLeavesANodeThatBecomesDegraded`.
