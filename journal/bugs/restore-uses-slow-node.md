# `restore`, `revert` and `backup` gave work to a slow node

**Found by** an independent tester (a model). A restore of 24 MB took 27 s beside a node with 100 kB/s, also a read-only one, instead of 1.5 s.

**Cause.** `acquireNode` ranked the nodes by liveness, failures and load only.

**Fix.** It prefers a node that is neither degraded nor read-only, by the reports that the nodes push to every Go client. The others remain as a fallback.
With six nodes on four shared cores, the restore beside such a node took 6.1 s instead of 19.9 s, and beside 30% packet loss 3.0 s instead of 5.7 s (one run each).

**Cost.** Read-only nodes no longer share the work of a restore.

**Test.** `TestDegradedAndReadOnlyNodesGetTasksOnlyAfterTheOthersHaveFailed`.
