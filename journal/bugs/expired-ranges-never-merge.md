# Ranges of expired rows kept a false size, and did not merge

**Found by** an independent tester (a model). Case: `expired-ranges-never-merge`.

**How it showed.** All rows of an `import --ttl` in key order expired. Empty ranges kept a `size_bytes` of up to 30 MB, above the threshold for a merge.

**Cause.** A split halves the estimate of the size, so one half is overestimated. The sweep of expired rows subtracted their exact size, and led to no measurement. The excess stayed.

**Fix.** Swept rows count toward the next measurement, as deleted rows do, but with their exact size. A range is measured once they exceed a quarter of its size, or if at most 32 KiB remain.

**Cost.** A sweep that removes rows of a range reads a sample of 32 KiB of it. Beyond that, the measurements read at most about four bytes per expired byte. A range without expiring rows [reads nothing more](light-writes.md).

**Test.** `TestRangesMergeAfterTheRowsOfAnUnevenSplitExpire` fails without the fix.
