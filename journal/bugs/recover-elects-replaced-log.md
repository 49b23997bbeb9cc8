# `recover` preferred an old copy with an uncommitted split

**Found by** an independent tester (a model). Case: `recover-prefers-uncommitted-split`.

**How it showed.** After a restore from copies of different times, two replicas lacked 80 of 100 puts that were acknowledged 16 s before the printed timestamp. The third had them.
Simulation seed 5208104608 had the same election, and replayed an entry that had never committed.

**Cause.** Two old copies elected a log with a split that had never committed. The later copy had merged that range away, so it had another range ID and no vote.
The split and the merge gave the same descriptor version, and the plan compared log indexes of different ranges. The later copy became a learner, and kept its rows through an incremental snapshot.

**Fix.** No log is elected if a survivor has applied a merge of its range, or a split that the log lacks and would outrank (`isLogContradicted`).
The second condition covers a log with two uncommitted splits, beside a later copy that does not contain the range's first key.

**Cost.** One more pass over the inventories in the command.

**Test.** `TestRestoreElectsNoLogThatALaterCopyContradicts`, and `simulate -disaster restore`.
