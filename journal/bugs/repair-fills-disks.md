# Repairs and moves filled the receiving disks

**The case of a recovered cluster is fixed** by 59ed2c51, which stores the dropped spans: `TestRestartedDiskBelowReserveTakesARightHalfAfterARecovery`. The rest of this page describes the earlier state.

Found by an independent tester (a model), on real processes with disks of 500 MiB.

## How it showed

Six nodes with disks 60% full lost a region. Puts resumed, and then all failed once the repair had started.
Three nodes with low disks were joined by three more, gave nearly all replicas away and freed nothing. All six were then low.

## The cause

Copying stopped only at the mark that refuses puts. And a removed replica's versions stayed in their generations until those expired.

## The fix

- A disk takes no further replica below 1.5 times the reserve. The receiver enforces that too, with the snapshots in flight, because the planner learns of it too late.
- Ranges with the most low disks move first, and balancing waits for them.
- A low disk rewrites its generations without the cleared spans, one at a time, as a join does.

With the first change and a simpler order, 2 of 20 puts still failed in the second case. With the first two, 4 of 20 did in one run of three, in which a disk became low late.
Excising the spans was rejected on paper: it frees only whole tables.

## The cost

Without space, ranges stay under-replicated, and `status` warns of the disks. A low node rewrites its history while replicas leave it.

## After `recover`

A range with fewer than three voters ignored the limit, since its writes wait for a copy. Survivors without the space for three copies filled their disks, while 34 of 200 ranges still had one.

A sole voter now sends one copy of a range at a time, and third copies only while it owes no second. With that alone, one range kept a single copy, and all puts still failed.
So a third copy also obeys the limit, unless the majority needs it. The offer has a flag for that, because the right half of a missed split looks the same to the receiver. The tester's case then passed in 3 of 3 runs.

Ranges on such disks keep two copies. The wait for second copies did not shrink: 18 s against 14 s before, in one run each under different loads of the machine.
Tests: `TestThirdCopiesWaitForAllSecondCopies` and `TestThirdCopyAfterARecoveryLeavesTheSpaceThatPutsNeed`.

That caused a regression, found by an independent tester (a model): the first link to offer a range kept it, however slow. With one survivor at 250 kB/s, up to 2 of 8 ranges of the healthy nodes refused puts for over 60 s.
A link with no other request now also sends a second copy that has been on its way for 3 s. That offer obeys the limit of a third copy. Once the range has grown, its slow transfer no longer defers third copies.
The cost: if the sender's own uplink is the bottleneck, its last ranges share it between two transfers. Test: `TestSlowLinkDelaysNoCopyToAnotherNode`.

Both tests of the order passed only on their five seeds: 6 of 30 runs failed with 15 seeds each, for two causes.
A lease moved before the third copy, and its new holder sent that at once. Such a move now waits while the copy is deferred or on its way.
And the promotion of a slow target queued its range again, ahead of small ranges. It no longer does.

At first the sender set the flag only if it remembered the range's growth, which a restart or a split erased.
In a recovered cluster, every copy that no majority needs now has it, and the receiver exempts the keys that a missed split has made it drop.
That first applied to all clusters, a regression that an independent tester (a model) found: a scarce disk that restarted between the snapshots of two halves lacked up to 10 of 200 replicas until it had space.
In a recovered cluster that remains (`TestKnownIssueRestartedScarceDiskLacksARightHalfAfterARecovery`), since full disks are worse. A fix would store the dropped spans, in a new format.
Tests: `TestRestartAfterARecoveryDoesNotFillTheSurvivingDisks`, `TestSplitAfterARecoveryDoesNotFillTheSurvivingDisks` and `TestScarceDiskTakesTheRightHalfOfAMissedSplit`.

## During growth

Limiting the flag to recovered clusters brought the first defect back for a cluster that grows to three nodes. An independent tester (a model) found that a third node fell from 383 to about 220 MiB of free space after splits, with the low mark at 256. Puts continued.

The sender's flag only stands in for dropped spans that the receiver has forgotten. So a receiver that has never restarted, destroyed a replica or overflowed that list now limits every new replica that no majority needs.
The tester's case left 376 to 383 MiB in three runs, against 218 at 0114cf0. The cost: those ranges keep two copies, and the third node stays unready until it has space, as it does without a split.
A rolling restart of the other two still takes space, since the majority needs the copies meanwhile: 349 to 364 MiB were left in three runs, and 360 at 0114cf0.
Tests: `TestSplitDuringGrowthDoesNotFillAScarceDisk`, `TestRestartOfTheSendersDuringGrowthDoesNotFillAScarceDisk`, `TestScarceDiskOfAGrownClusterTakesTheRightHalfOfAMissedSplit` and `TestUnflaggedOfferIsNoThirdCopyAfterAnUnlistedDrop`.

The defect remained once both sides had forgotten. Two ways were rejected on paper.
Passing the sender's flag to a right half would bring the missing replicas back in grown clusters. And the history's fences record dropped spans only until their generation is merged.

## Stored dropped spans

The receiver now stores the union of all spans whose data it has deleted, and `recover` clears that. So one rule decides, at the receiver:
a new replica obeys the limit, unless writes wait for it, or it is a voter whose start key the node has dropped.
That removed the sender's memory of a growth, the special case for recovered clusters, the bound on the list, and the fallback for an incomplete list. The offer's flag now marks only a second transfer of a second copy.

The spans are never subtracted, since neighbors coalesce and a stale one only exempts a voter that the node has held before.
Keys that a node dropped under an earlier release are not recorded, so such a right half waits for space, or until a majority needs it.
Tests: `TestRestartDuringGrowthDoesNotFillADiskBelowReserve` and `TestRestartedDiskBelowReserveTakesARightHalfAfterARecovery`.

## Tests

`TestDiskMonitorHasHysteresis`, `TestLearnerLeavesTheFreeSpaceThatPutsNeed`, `TestReliefGivesEveryRangeAMajorityWithSpaceFirst`,
`TestLowDiskFreesARemovedReplicaWithinTheRetention` and `TestPurgeRemovesOnlyTheVersionsBeforeAClear`. The history's model test runs purges too.
