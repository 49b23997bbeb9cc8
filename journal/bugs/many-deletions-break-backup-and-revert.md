# Many overlapping deletions made a backup unrestorable, and stopped `revert`

**Found by** an independent tester (a model).

| Case | How it showed | Cause |
|---|---|---|
| `backup-confirms-unrestorable-run` | `backup` exited with 0, and `restore` called the run damaged | Each page repeated every overlapping deleted interval, outside its size limit. One segment exceeded the reader's 256 MiB |
| `revert-fails-after-many-overlapping-deletions` | Commits timed out on an idle node | Each validation built a tree of all overlapping range tombstones, and only then filtered them by time |

**Fix.** A page of changes prunes the tree by time, builds none, and ends where the intervals that start in it reach its size.
A position cannot divide the intervals that contain one gap between keys, so a backup also omits each one that removes nothing: it keeps only the first after each put, and after the run's start.
That gives the same rows at every timestamp.

The reader now streams a segment of any size, and a restore compacts the intervals that it keeps. So the runs that were confirmed earlier can be restored.

**Cost.** A run's count of versions omits deletions without an effect. A watch that catches up over thousands of deletions gets them in more batches. The format is unchanged.

**Tests.** `TestPagesOfATrimmedQueueHaveEachDeletionOnce`, `TestEffectiveChangesGiveTheSameRowsAtEveryTimestamp`, `TestSegmentOfAnySizeIsReadInChunks`, `TestRowSetKeepsDeletedIntervalsWithinItsMemory`,
`TestRangeTombstonesCountTowardAPageOfChanges`, `TestEarlierRangeTombstonesCostAPageOfChangesNothing`.
