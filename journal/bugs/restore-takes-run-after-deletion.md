# `restore` took the run that followed its advised deletion

**Found by** an independent tester (a model). Case: `operator-restore-takes-run-after-advised-deletion`.
Beside `backup --every`, the operator followed the refusal's advice: dry run, `delete-range`, repeat. The repeat restored no row, and exited with 0.

**Cause.** The advice named a timestamp, but did not say to pass it. The default is the last run, which by then included the deletion.

**Fix.** Both errors that advise a deletion, and the manual, say to add `--timestamp`. A restore without it fails if it finds no row, in the cluster and generation that the chain backs up, and the chain has an earlier run.

**Cost.** Such a restore also fails for keys that never had a row, if a segment spans them. With `--timestamp` it succeeds.
An operator who omits the flag, and whose deletion of several ranges straddles a run, still gets that run's rows.

**Test.** `TestRestoreAfterItsAdvisedDeletionIgnoresALaterRun`.
