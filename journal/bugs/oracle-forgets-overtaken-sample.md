# The simulation forgot a sample of the time that was still in the network

**Found by** `simulate -seed 12000150500` at commit 1e24dd68. The oracle was wrong, and the product is unchanged.

**How it showed.** A node lagged by 46.6 ms, where the oracle allowed 46.1 for the round trip of its last sample. The documented bound is a second.

**Cause.** The answer to a heartbeat from before a clock jump made the node distrust its clock. It then took an answer that was 2 s old, which set its clock back by 31 ms.
The oracle had dropped that sample when a later one arrived, and so still allowed only for the later one's round trip of 21 ms.

**Fix.** The oracle keeps overtaken samples, and counts one if a clock that may lag takes it.

**A lead.** A sample's uncertainty omits the rate errors during its own round trip, up to 4% of that. No seed has shown that to exceed the documented bound.

**Test.** `TestClockThatMayLagTakesAnOvertakenSample`.
