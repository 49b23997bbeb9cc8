# A commit's validation passed every deleted key of its intervals

**Found by** an independent tester (a model). Case: `commits-walk-deleted-keys`. The [validation from changes](validation-compares-rows.md) caused it, and no release has it.

**How it showed.** After 500,000 keys of a prefix were put and deleted, 108 of 290 commits that had read the empty prefix timed out, with a median of 4 s. Unrelated commits of the node waited behind them.

**Cause.** A read of changes passed all keys of its span in a write buffer once any key had a newer version. The former scans had skipped deleted keys through the gap cache.

**Fix.** Each sorted run of a write buffer has a bound of its timestamps, and a read of changes omits the older runs. A run or a flush can still mix deleted keys with newer versions,
so between its pages a validation also skips, through the gap cache, the keys that have no row from `read_timestamp` on. No change of those is a conflict. The case now has no failure, and medians of 6 to 19 ms.

**Cost.** One comparison per write, and one more seek for each page of a validation after its first.

**Tests.** `TestChangesSkipTheOlderRunsOfAWriteBuffer`, `TestChangesSkipAbsentKeysInALayerWithNewerVersions`, `TestValidationSkipsDeletedKeysAndFindsAChangeOnALaterPage`. The model tests of the storage require every other change, with and without `MayOmitAbsentKeys`.
