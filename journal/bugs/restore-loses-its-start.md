# A repeated `restore` undid deletions, or was refused

**Found by** two independent testers (models).

| Case | How it showed | Cause | Test |
|---|---|---|---|
| `repeated-restore-undoes-deletions` | After a failed verification, the repeat brought back rows that clients had deleted meanwhile | The failure ended the record and the hold, so the repeat chose a new start timestamp | `TestRestoreRepeatedAfterADamagedBackupKeepsLaterChanges` |
| `interrupted-restore-cannot-resume` | "has no history hold" after an early interrupt | The record preceded the hold | `TestRestoreInterruptedAtAnyCallResumes` |
| `long-restore-cannot-resume` | The same after a restore that ran for longer than `backup_hold` | Nothing renewed the hold | `TestRunningRestoreRenewsItsHold` |

**Fix.** A start hold, whose label identifies the command, precedes the reads of the manifests and the record. A failed verification ends only the record, so that a restore
of an earlier timestamp needs no `--cancel`. The record's hold replaces the start hold before the first write. The command renews whichever it has.

**Cost.** A restore that fails before its first write also keeps all history for `backup_hold`, unless it is canceled or another restore of its keys proceeds. No format has changed.
