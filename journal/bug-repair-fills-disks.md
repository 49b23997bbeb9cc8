# Repairs and moves filled the receiving disks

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

## Still open

A range with fewer than three voters ignores the new limit, since its writes wait for a copy. So survivors of a `recover` that lack the space for three copies still fill their disks.
In the tester's case even two copies nearly reach the low mark. A fix must defer every third copy until all ranges have a second; none was tried.
`TestKnownIssueRecoveryFillsTheSurvivingDisks` shows it.

## Tests

`TestDiskMonitorHasHysteresis`, `TestLearnerLeavesTheFreeSpaceThatPutsNeed`, `TestReliefGivesEveryRangeAMajorityWithSpaceFirst`,
`TestLowDiskFreesARemovedReplicaWithinTheRetention` and `TestPurgeRemovesOnlyTheVersionsBeforeAClear`. The history's model test runs purges too.
