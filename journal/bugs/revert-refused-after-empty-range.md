# One empty range of a recovery blocked every `revert`

**Found by** an independent tester (a model). Case: `operator-revert-refused-after-recover-with-empty-range`.
After `recover --allow-empty-ranges`, `revert` of an intact range failed with `history_collected`, although `--from` was readable and within the retention.

**Cause.** An empty range has no history, so the recovery raises the cluster's one collection bound to its write floor. Every earlier hold is then partial, and `revert` accepted none.

**Fix.** `revert` takes a partial hold if the retention or another hold covers `--from`. It then reads the prefix's changes once before its first write, so a range without that history refuses the whole command.
Any other `--from` below the bound is refused as before: replicas may be collecting it, which would stop the revert halfway.

**Cost.** Such a revert reads the changes twice. That check asks one replica of each range. If another has collected more, as after an increase of the retention, the revert can fail after some writes.

**Test.** `TestRevertOfAnIntactRangeSucceedsAfterARecoveryWithAnEmptyRange`.
