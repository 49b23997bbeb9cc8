# Ranges of expired rows kept a false size, and did not merge

**Found by** an independent tester (a model). Case: `expired-ranges-never-merge`.

**How it showed.** All rows of an `import --ttl` in key order expired. Empty ranges kept a `size_bytes` of up to 30 MB, above the threshold for a merge.

**Cause.** A split halves the estimate of the size, so one half is overestimated. The sweep of expired rows subtracted their exact size, and led to no measurement. The excess stayed.

**Fix.** Swept rows count toward the next measurement, as deleted rows do, but with their exact size. A range is measured once they exceed a quarter of its size, or if at most 32 KiB remain.

**Cost.** A sweep that removes rows of a range reads a sample of 32 KiB of it. Beyond that, the measurements read at most about four bytes per expired byte. A range without expiring rows [reads nothing more](light-writes.md).

**Test.** `TestRangesMergeAfterTheRowsOfAnUnevenSplitExpire` fails without the fix.

## What remains

An independent tester (a model) found both.

- A range of at most 32 KiB is sampled and measured after every sweep. With 4,000 ranges of 80 rows, 1,070 expiries a second and a retention of 5 s, a node used 34 s of CPU time in 90 s, instead of 7. A sweep runs about once per retention. Case: `last5-sweep-cost`.
- With a kill or pause every 11 s, 7 to 12 ranges remained instead of 2, with false sizes of up to 1.5 MB, in 2 of 2 runs. Without the fix it was 15, with up to 23 MB. The cause is not established; the swept bytes are counted only in memory. Restarts of one or all nodes every 3 to 11 s around the expiry did not reproduce it in the simulation. Case: `last5-expiry-churn`.
