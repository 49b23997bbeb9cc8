# `revert` did not list a later-written key that equalled its earlier state

**Found by** an independent tester (a model). Case: `revert-omits-later-written-key`.
Parcels that had been delivered after `--to` went back on their first truck, and the command reported no skipped key.

**Cause.** The test for an equal state preceded that for a later write, so that a repeat would not list its own writes.

**Fix.** Every key that was written after `--to` is listed. The history does not say who wrote a version, so the label of the revert's hold records when its first attempt began.
A key that has returned to its earlier state since then is listed separately.

**Cost.** A batch also reads the later changes if any of its keys is absent.

**A bug of that fix.** A success released the hold, so a repeat listed every reverted key as skipped: 2,403 instead of 4 in the test.
From cluster version 8 on, the system group keeps the start of the last 256 finished reverts, and a repeat treats them like a failed attempt. That costs one more call per command.
A hold as the record was rejected, because a script's reverts would use all holds. Omitting the list if nothing was written would hide real later writes.

**Tests.** `TestFailedRevertKeepsItsHistoryAndListsLaterWrites`, and the repeats in `e2e/backup_test.go`.
