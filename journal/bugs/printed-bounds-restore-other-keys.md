# The bounds that `recover` printed restored other keys

**Found by** an independent tester (a model). Case: `operator4-printed-bounds-restore-other-keys`.

**How it showed.** Keys had a tab between their parts, and a range had no survivor. `recover` printed its start as `gulfstar\t0100`. As the manual said, that went to `restore --start`, which restored no row and exited with 0. 900 of 2,000 rows stayed missing.

**Cause.** Printed keys have escape sequences, and arguments are taken literally. The report cannot be printed again after a recovery.

**Fix.** Each range without a survivor also has its flags for `restore`, always in base64, which needs no quoting. The manual names those. The case now takes them, and restored all rows in 3 of 3 runs.

**Cost.** None. The column replaces one that was empty.

**Test.** `TestRecoveryReportHasExactRestoreFlagsForUnprintableBounds`.
