# A restore's start hold emptied a later restore, and `--cancel` did not stop one

**Found by** an independent tester (a model), in the fix that gave restores a start hold. Cases: `failed-restore-empties-later-restore`, `canceled-restore-writes-all-rows`.

- After a failed verification, `delete-range` and the same `restore` wrote 0 of 1,000 rows, and exited with 0. The command had resumed, and kept the deletion.
- `restore --cancel` reported success while a restore read its manifests, and that restore then wrote every row.

**Cause.** The start hold outlasts a failure on purpose, so that a repeat undoes no deletion. But a deletion of everything has two readings. And a running command ignored the release of that hold.

**Fix.** A resumed restore most of whose keys have changed ends its record, and exits with 3; the next command starts anew.
A command renews its hold after it has begun its record, and stops if that fails. `--cancel` looks for a record again after it has released the hold, so one of the two sees the other.

That renewal first took a concurrent attempt's replacement of the start hold for a cancellation, and ended the running restore (another independent tester; case `repeated-restore-ends-running-restore`). It now continues with the record's hold.

A cancellation during the verification left the record's hold and the split keys, which the running command created afterwards (the same tester; case `restore-canceled-in-verification-leaks-hold`). A command whose record is gone now removes both.

Requiring that *no* row be restored was not enough, because one put of a backed-up value counted as a restored row (the same tester; case `resumed-restore-succeeds-with-one-row`).

Treating a deleted interval as a request for a new restore was rejected: it would undo an application's deletion.

**Cost.** One call per restore.

**Tests.** `e2e/restore_repeat_test.go`.
