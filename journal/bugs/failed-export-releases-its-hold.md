# A failed `export --timestamp` released its hold

Found by reading, beside the same bug of `revert`.

**Symptom.** An export of an old timestamp outlasted the retention and then failed, as on a full disk. Its repeat could get `history_collected`.

**Cause.** `Export` released its hold on every return.

**Fix.** After a failure, the hold of an absolute timestamp is renewed for 10 minutes instead. The repeat creates its own.

**Cost.** Collection waits for those 10 minutes, also after a successful repeat. If the renewal fails too, the hold expires within a minute.

**Test.** `e2e/export_hold_test.go`.

**Rejected.** `backup_hold`, as for `revert`: a reader cannot list holds to continue an earlier one, so a script that fails every minute would use all 1,000.

**Bugs of that fix** (another independent tester). A closed pipe ended the process before it had prolonged its hold, so the command now ignores SIGPIPE (case `export-to-closed-pipe-loses-hold`; `TestExportToAClosedPipeKeepsItsHold`).
Each failure kept a hold of its own, so a fast loop used all of them (case `failed-exports-exhaust-holds`; `TestFailedExportsOfOneTimestampShareAHold`).
The command now moves to a hold whose label ends with `meta.SharedHoldSuffix`, and the leader answers each creation of that label and timestamp with the existing hold. That costs two more calls per failure.
Failures with different timestamps still add holds, but [exclude no backup](one-caller-takes-every-hold.md).

**The same mistake at the end** (a lead, shown on real processes). The hold was released before the file's sync and rename, so their failure left no hold.
It now lasts until the output is complete (`TestExportKeepsItsHoldIfItsCompleteOutputCannotBeStored`).

## After an outage

**Found by** an independent tester (a model), at 4eacda4d. Case: `export-loses-hold-after-outage`. All nodes were killed during an export, and its repeat 75 s after their restart got `history_collected`.

**Cause.** The hold was prolonged only after the failure, by a call that the same outage made fail.

**Fix.** An export with `--timestamp` renews its hold for over 10 minutes from the start. **Cost.** A killed export keeps its history that long too.

**Test.** `TestRunningExportOfATimestampHasALastingHold`.
