# After `recover`, third copies filled disks that had been low for a moment

Found by an independent tester (a model). Case: `recover-fills-surviving-disks`.

## How it showed

Three survivors had space for two copies of all rows. They made three, until 17 to 48 of 680 MiB were free, and every put failed.

## The cause

The receiver's [limit on third copies](repair-fills-disks.md) had two gaps. A log of the accepted offers showed both.

- Only a disk that was not low checked it. After the second copies, a merge's scratch space made one disk low for a second, and it then accepted all its third copies.
- Once that disk was full, every range with a copy on it marked its third copy as needed for the majority, which is exempt. So the other disks filled too.

## The fix

A low disk checks the limit too. With that alone, one of seven runs still filled the disks.
So a full follower now counts for the majority until a put has been withheld from it. The planner is unchanged.

## The cost

A range with two copies, one on a full disk, gets its third only after its next put, which waits for that snapshot.
So puts to many ranges during such a moment can still fill the scarce disks. And if two copies do not fit, puts fail until there are new nodes.

## Second copies

The first link to offer a range got its second copy. In one run, the survivors got 23, 24 and 13. Two of them then stayed low, with 175 and 185 MiB free, since that state ends only at 204 MiB, and all puts failed.

An offer of a second copy now obeys the receiver's limit too, until one target has refused it and every other live one has had an offer since. So no disk goes below its placement reserve while another target has space.
The offer's existing flag says that, so no message has changed. Test: `TestSecondCopyPrefersADiskAboveItsReserve`. The run on real processes was not repeated.

The cost: if no target has space, a range's writes wait for two refusals and one more offer. If only a slow target has space, they wait for its transfer.

## Second copies below the reserve

Once all targets were below their reserve, the first link got the copy again, so two copies that barely fit could still make two disks low. A model found that in the code, and the simulation confirmed it.

The reply to the offer of a second copy now has the receiver's free space beyond its reserve and its incoming snapshots. The target with the most gets the first offer that may take the reserve.
The number is in the reply's unused chunk, which earlier releases ignore. That costs one query of the file system per such offer, and up to one more offer before a range takes writes.

The test of a target that stops answering found another stall: its repeated offers made every offer to the other target a hedge, which a scarce disk refuses. Only an accepted offer does that now.

Tests: `TestSecondCopyPrefersMoreFreeSpaceBelowTheReserve` and `TestSecondCopyGoesToTheFullerDiskIfTheOtherStopsAnswering`. It was not run on real processes.

## Tests

`TestLowDiskTakesNoThirdCopyAfterARecovery` and `TestFullDiskNeedsAThirdCopyOnlyForAWithheldPut`.
