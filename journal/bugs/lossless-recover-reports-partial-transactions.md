# A `recover` that lost nothing reported partial transactions

**Found by** an independent tester (a model). Case: `lossless-recover-reports-partial-transactions`.

**How it showed.** Three nodes were killed just after a commit of two keys and a split, and restarted on their own disks at new addresses. `recover` demanded `--allow-partial-transactions`.

**Cause.** [An earlier fix](recover-keeps-commit-divided-by-split.md) raises a bound at every split. The plan compared it with the closed timestamp of every range, also of an idle one with a majority.

**Fix.** A copy with a majority has every committed entry, so the plan does not suspect it. A restore from copies has no such copy.

**Cost.** None.

**Test.** `TestSplitLeavesOnlyACopyWithoutAMajorityUnverified`.
