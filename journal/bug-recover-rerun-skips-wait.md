# An interrupted `recover` and its rerun exited with 0 while writes failed

**Found by** an independent tester (a model), who interrupted the command while three survivors copied 60 MB at 1 MB/s.

**How it showed.** The interrupted run exited with 0 and a warning. The rerun found "nothing left to recover", and 17 to 19 of 20 puts then failed.

**Cause.** The command removed the stored report, which marks a recovery as unfinished, before it waited for the copies. Every failure of that wait was a warning.

**Fix.** It waits first. An interrupted wait exits with 130, and one in which a survivor fails or no range is copied for a minute with 4.

**Cost.** A range whose copy takes over a minute needs a rerun. If the operator omits the rerun, the report of a later recovery includes this one's losses.

**Test.** `TestRecoverIsUnfinishedUntilTheRangesTakeWrites`.
