# A write at the end of a network stall avoids its leaseholder

**Fixed** by [write fences](../write-fences.md) (cf881f14), which removed the idle pings: `TestWriteAtTheEndOfAStallReachesItsLeaseholder`. The rest of this page describes the earlier state.

**Found by** a model, on real processes. Idle writers lost all packets for 2.5 s, and each made a put within 300 ms after that, with a timeout of 5 s. On the same 20 clusters, 113 of 1,200 got `outcome_unknown`, against 137 with the client of 0114cf0, and 121 before [a revert](idle-pings-cost-round-trips.md#fixes-that-were-reverted).

**Cause,** from a trace. The write follows a lost ping on its connection, and is abandoned with an unknown outcome. The pong then arrives after over 3 s. A ping that a call has joined is a latency sample, so `chooseTarget` judges the leaseholder too slow for the rest of the timeout (`TestKnownIssueWriteAtTheEndOfAStallAvoidsItsLeaseholder`).

**Attempt.** Excluding the ping that only a probe has joined did not help: 24 of 180. The rule in `chooseTarget` was kept, because it lets a write learn its result from the successor of a node that is really slow.
