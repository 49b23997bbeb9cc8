# `revert` did not list a later-written key that equalled its earlier state

**Found by** an independent tester (a model). Case: `revert-omits-later-written-key`.
Parcels that had been delivered after `--to` went back on their first truck, and the command reported no skipped key.

**Cause.** The test for an equal state preceded that for a later write, so that a repeat would not list its own writes.

**Fix.** Every key that was written after `--to` is listed. The history does not say who wrote a version, so the label of the revert's hold records when its first attempt began.
A key that has returned to its earlier state since then is listed separately.

**Cost.** Another run after a success lists all reverted keys as skipped. A batch also reads the later changes if any of its keys is absent.

**Test.** `TestFailedRevertKeepsItsHistoryAndListsLaterWrites`.
