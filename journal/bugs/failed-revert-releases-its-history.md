# A failed `revert` released the only copy of its rows

**Found by** two independent testers (models). Cases: `interrupted-revert-loses-its-history`, `failed-revert-cannot-be-repeated`.
Once `--from` had left the retention, the repeat of an interrupted revert got `history_collected`, and most rows were gone.

**Cause.** The command released its only hold on every exit.

**Fix.** It creates a hold of `backup_hold`, renews it, and releases it only after a success. The label has a digest of the options, so a repeat continues that hold.
A dry run, which can use up most of the retention, leaves a hold of 10 minutes.

**Cost.** After a revert that nobody repeats, the cluster keeps all history for `backup_hold`. The error says so.

**Test.** `TestFailedRevertKeepsItsHistoryAndListsLaterWrites`.
