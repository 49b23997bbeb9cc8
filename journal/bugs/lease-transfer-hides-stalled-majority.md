# `status` missed a stalled range whose lease has moved

**Found by** an independent tester (a model), at d3d9c74a and 0114cf0.

**How it shows.** With `apply_delay` on two of nine nodes, `status` sometimes counted 1 or 2 fewer unavailable ranges than failed, 6.5 s after a write to each.
In a rerun it counted 4 of 5, and all 5 after another write to each.

**Cause.** A leader detected a [majority that applies nothing](status-misses-stalled-majority.md) only by a proposal of its own that is over 5 s old.
The first writes make the leases leave the stalled nodes. The new leaseholder has no proposal, so the 5 s started again with the next write that reached it. Without one, the range was not counted.

So the documented threshold does not explain it all: in the simulation, 1 of 4 ranges that could not commit was counted 14 s after a put to each.
The real runs were not traced, so their missing ranges may have had a late retry or none.

**Fix.** The empty entry with which a term begins counts like a proposal: the range is unavailable if a majority has not applied it after 5 s. That needs no new state.

**Limit.** The 5 s still start again with the new term.

**Test.** `TestStalledMajorityIsCountedAfterALeaseTransfer`.
