# A damaged `head` blocked every restore and backup

**Found by** an independent tester (a model). Case: `damaged-head-blocks-every-restore`.

**Cause.** Counting the runs failed on any error of that object, which serves only to detect the loss of the newest manifests.

**Fix.** A restore with `--timestamp` ignores the damage, and a backup replaces the object. A restore of the last run is still refused, because later ones may be missing. Its error names the timestamp to pass.

**Test.** `TestDamagedHeadStopsNoBackupAndNoRestoreOfATimestamp`.
