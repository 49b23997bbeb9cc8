# `delete-range` was not atomic within a merged range

**Found by** two independent testers (models). Through a gateway that knew the former ranges, a count 1 ns below the returned timestamp found 1 of 16 rows of one range.
Cases: `delete-range-is-not-atomic-after-merge`, `delete-range-is-not-atomic-after-merges`.

**Cause.** The cache divided the interval. A leaseholder refuses a part that is too wide, but not one that is too narrow.

**Fix.** Before it divides an interval, the call takes a strong timestamp of it, for which each leaseholder corrects its cache entry. Two keys that share a range during the whole call thus share a write.
The directory would not do, because it lags. Rejoining redirected parts would not either, because the left range keeps its ID and accepts its part.

**Cost.** A deletion in several ranges takes one more round trip, and waits for their undecided transactions. If one range is unavailable at the start, it deletes nothing.

**Test.** `TestDeleteRangeWritesOnceInAMergedRange`.
