# `/readyz` succeeded on a node that the cluster could not rely on

**Found by** independent testers (models), at 27f54bb7. Cases: `third-node-is-ready-without-data`, `restarted-third-node-is-ready-early`.

| How it showed | Cause | Fix |
|---|---|---|
| A script followed "Grow to three nodes". The third node was ready with no replica, and 13 of 22 clusters lost every row with one disk | It had overtaken the second, and a second node was ready at once | A node that is admitted as the second probes its seeds and theirs. If one is not in the cluster, it waits for its copies, and if that one runs, for its join |
| A third node that restarted during its copy was ready with 5,500 of 8,001 replicas | Only the process that had joined knew that the node was new | The file `store/joining` lasts until the node has first been ready. Earlier releases ignore it |
| A restarted node was ready after 20 s without progress, so a rolling restart stopped the next one and writes failed | A timeout ended the wait | That timeout now only lets the node take leases. It is ready once each replica has caught up |
| After that fix, a restarted node was still ready without the ranges that had been split off while it was down (another independent tester; case `restarted-node-is-ready-without-split-ranges`) | It checked only the replicas that it had | It also waits for every range that a leaseholder announces to it |
| A node on an empty disk at a lost node's address was ready with no replica (found by reading) | Nothing waited for the repair | It waits until its predecessor is removed |

A range without a live majority, or one that waits for a transaction, keeps no node unready: there is nothing to catch up on, and a load balancer would lose the node for all other ranges.

**Attempt that failed.** Keeping every second node unready until it has its copies. Two nodes promise nothing about a lost disk, and a script that waits for the second node before it starts the third took over 30 s longer with 8,000 ranges.

**Cost.** One pass over the replicas at the end of a start, and one per second while some lag. A replacement stays out of a load balancer until its repair has finished.

**Tests.** `server/copy_check_test.go`, `TestCatchUpStatusListsTheRightHalfOfAMissedSplit` and `TestRestartedThirdNodeIsReadyOnlyWithItsCopies`.
