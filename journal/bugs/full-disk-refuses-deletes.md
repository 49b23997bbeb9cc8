# A merge without space made a node refuse all deletes

Found by an independent tester (a model). Case: `full-disk-refuses-deletes`.

## How it showed

An import filled the disk, and a client deleted 10 keys a second. After 80 to 130 s, every delete and `delete-range` got `overloaded`, so nothing could free the disk.

## The cause

An expiry without space was repeated each second. Each attempt followed a checkpoint, which added a sorted run, and joins waited for the expiry. At 65 sorted runs the node refused all writes.
Compactions that Pebble repeated without space counted as a backlog in the same way.

## The fix

- A backlog of merges or compactions is no overload while they lack space. Waiting cannot end it. A low disk still refuses puts.
- A failed merge is followed by a join of small sorted runs.
- The pause before the next expiry doubles, up to a quarter of the retention.

Repeating the expiry without a checkpoint was rejected on paper. Its limits omit the replicas that had no recent write at that checkpoint, so it could collect their later versions.

## The cost

After space returns, the next expiry can be a quarter of the retention away. Without any space for a join, the sorted runs keep growing, and reads get slower.

## Tests

`TestDeletesContinueWhileMergesLackSpace`, `TestMergesWithoutSpaceAreNoOverload`, `TestFallbackJoinTakesOnlySmallSortedRuns` and `TestCompactionsWithoutSpaceAreNoOverload`.
