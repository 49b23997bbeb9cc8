# A range that `recover` had emptied could not be restored

**Found by** an independent tester (a model). Case: `empty-range-cannot-be-restored-after-recover`.

**Cause.** `restore` took only a prefix, and that of a range's bounds has surviving rows. Its error advised deleting them.

**Fix.** It takes `--start` and `--end`. The record has their common prefix, and its ID has a digest of the bounds, so no format changes.

**Cost.** Restores of intervals with overlapping common prefixes run one after another.

**Test.** `TestRestoreFillsAnIntervalBetweenNewerRows`.
