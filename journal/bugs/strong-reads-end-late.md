# Strong reads end late after a failover, and beside a slow node

**Found by** [the audit](../independent-check.md#a-full-run-at-0114cf0). Every one of them got the right answer.

## After a failover

40 strong reads in two runs ended 3.51 to 4.08 s after a node's failure. A third run had 26, up to 4.13 s, and the only late write, at 3.59 s.

**Cause.** Half of the 40 read several ranges. Once the lease has moved, such a read waits up to 200 ms for its next attempt, and then needs round trips to find the holder, to choose its timestamp and to read.
A busy machine is not needed: in virtual time, a scan ends after about 4 s if the lease moves at 3.3 s to a node 146 ms away.
The other half waited for one range in each of two failures of a transfer's target. Why those ranges resumed a little later than the rest was not traced.

**Fix.** [The epoch ends sooner, and the read waits at the successor](../late-leaseholders.md). **Test.** `TestStrongReadWaitsAtTheSuccessorAndEndsInTime`.

## A slow former leaseholder

Three strong reads took 2.2 s, up to 9 s after a delay of 2 s had begun on the former holder of their ranges.

**Cause.** A write whose cached leaseholder is slow first asks another replica. A strong read does not, so each client's first one per range waits for the redirect.

**Attempt, not kept.** With the same detour for strong reads, the test's read was prompt. But a merely busy leaseholder seems slow too, and each of its strong reads would then visit another region first.
A closed loop on one range had 11% fewer reads in each of two pairs of runs, on a busy machine. That does not prove a cost, but the gain is only one read per client and range.

**Fix.** [The nodes push their verdict](../pushed-degradation.md). **Test.** `TestCallFindsAMovedLeaseWithoutAskingItsSlowFormerHolder`.
