# A commit's validation compared rows, and not their changes

**Found by** independent testers (models). Cases: `commit-over-large-interval-never-finishes`, `commit-ignores-row-added-and-removed`.

**How it showed.** A commit that had read 8 M rows never finished. One that had read an empty key or interval succeeded although a row had been added there and removed again.

**Cause.** The validation scanned each interval at two timestamps, and ended after 2 s.

**Fix.** It reads the changes since `read_timestamp`, also for an absent key. Any put is a conflict, and so is a deletion of a row that was read.
Expirations come from a scan of at most 4,096 rows, and beyond those from the index of expirations. The 8 M rows now take 0.2 s.

**Cost.** A commit that has read an absent key is validated on a worker, and no longer from the cache. Reading changes sorts the write buffer, like an uncached scan.
Rows of an interval that share a write buffer or a sorted run with newer versions, or with rows that expire within 10 s, are still passed once.

**Tests.** `TestReadsConflictWithExactlyTheChangesOfTheirRows`, `TestValidationOfALargeSpanScansFewOfItsRows`. The simulation's model had permitted the missed conflict, and now forbids it.
