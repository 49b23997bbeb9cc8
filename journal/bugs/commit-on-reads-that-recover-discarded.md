# A transaction committed on reads that `recover` had discarded

**Found by** an independent tester (a model). Case: `transaction-commits-on-reads-that-recover-discarded`.

**How it showed.** A transaction read a balance, the range lost its majority, and `recover` kept a lagging copy. The commit then succeeded, and half of a discarded transfer returned.

**Cause.** Validation compares the rows at `read_timestamp` with the present ones. Both came from the new generation, and neither had the version that was read.

**Fix.** Each node stores the recovery's write floor in its identity file, and a node that joins later gets it in the join response. A commit with reads below it is a conflict, which all three clients repeat.

**Cost.** One comparison per commit. A `read_timestamp` from before a recovery conflicts also if nothing was lost. A node that an earlier release has recovered or admitted has no floor.

Transactions without writes have [their own fix](transaction-spans-recovery.md).

**Test.** `TestCommitWithReadsFromBeforeARecoveryConflicts`.
