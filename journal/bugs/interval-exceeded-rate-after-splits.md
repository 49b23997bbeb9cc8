# After splits, one interval of the Go client exceeded its rate

**Found by** an independent tester (a model), in the fix of [interval-charged-once-per-range](interval-charged-once-per-range.md). Case: `intervals-exceed-rate-after-splits`.
With `--rate 100` and 300 cached ranges that had each split, the next scans and counts failed with `overloaded`.

**Cause.** A part with outdated bounds equaled no range, so each cost one key.

**Fix.** A part that starts at a range's start and contains the range is charged as that range. It is counted under the range's ID and causes no work in another range, so varying its end gains a client nothing.

**Cost.** None. **Test.** `TestPartWithBoundsFromBeforeASplitIsChargedAsItsRange`.
