# A hold keeps restored voters from learning the collection bound

**Fixed for file copies** by [seals](../seals.md) (05823d8e): `TestRestoredHoldHidesNoCollectionOfAStoppedNode`. Snapshots that keep their seals are a [known issue](../../docs/known-issues.md). The rest of this page describes the earlier state.

An independent tester (a model) restored the five voters of seven nodes from copies 35 s old. One other node stayed down, and the last ran on its current disk, where it had collected nothing.
A hold of a timestamp that the stopped node had collected was confirmed, and reads got `history_collected` after its return.
That happened if the copies contained a hold that was released later, or if the request was already waiting at the start: in two of two runs each.

**Cause.** [Restored voters](held-history-collected.md#restored-voters) learn the lost bound from what nodes on current disks request. `raiseCollectionBoundCommand` limits that to the lowest hold, here the restored or the provisional one.

**Left open then.** No fix was attempted. Commit 0114cf0 confirms such holds too.

**Test.** `TestKnownIssueRestoredHoldHidesTheCollectionOfAStoppedNode`, for the restored hold. The waiting request has none.
