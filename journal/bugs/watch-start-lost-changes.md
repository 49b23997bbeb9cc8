# The start of a watch could lose changes

**Found by** independent testers (models).

**A watch from now omitted a later write.** Cases: `watch-after-failover-misses-later-write`, `watch-from-now-misses-later-write`.
Its start was the highest timestamp of any leaseholder, up to 0.4 s ahead after a failover, but only the ranges of its first two rows closed it. The others could still commit below it.
Now a bounded read makes every range close the start before the gateway sends it. That depends on no clock.
A strong get of one range can still be ahead of a later write to another range. That write changes none of its rows, and only synchronized clocks could prevent it.

**A second snapshot followed the first without a marker.** Case: `watch-command-restarts-snapshot-silently`.
The first cursor came after the first page, so a consumer that stopped within that page started again at a later timestamp, and kept the rows deleted in between.
Now a snapshot begins with a cursor of its own start, in the existing format.

**Cost.** One more round of calls at the start of a watch from now, and one more message in a snapshot.

**Tests:** `TestWriteAfterTheStartOfAWatchCommitsAboveIt`, `TestSnapshotOfAWatchHasACursorBeforeItsRows`, and the simulation's `CheckWatchStart`, which runs a model of the gateway against real stores.
