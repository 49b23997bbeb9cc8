# A failover takes longer than 3.5 s

**The two remaining cases are fixed** by [awaited epochs](../late-leaseholders.md) (9ccc8586): `TestFailoverMeetsItsTimeIfAllRegionsAreDistant` and `TestWritesDoNotWaitForADelayedPredecessor`. The rest of this page describes the earlier state.

**Found by** the [audit](lenient-audit.md).

**A handover doubled the wait.** After the system leader was killed, writes resumed after 4.3 to 4.9 s. A node on probation had won the election and handed over at once, and the next leader gave the dead node a full TTL again.
A leader now hands over only while it is slow, not while it is on probation (`TestLeaderOnProbationDoesNotDelayTheEndOfAnEpoch`). Any other change of the leader during a failover still restarts the TTL.

**Settling the lease took a round trip of its own.** After the TTL of 3 s, a failover took four round trips: half for the last heartbeat, one for the end of the epoch, half for its announcement,
one for the settled lease, and one for the write. Writes and strong reads now follow the settling entry at once, under its sequence and above its start. They take effect only after it, so the log and its replay are unchanged.
Tests: `TestFailoverMeetsItsDocumentedTime`, `TestWaitingWriteFollowsTheSettlingEntry` and `TestWaitingWriteIsAboveTheSettlingEntrysFloor`.

**A delayed holder's floor took a detour.** A sudden delay of over a second looks like a failure, so the successor asked only through relays. It now also asks directly, which costs one more message per range and repetition.
With both changes, writes resume in time at simulated delays of 0.6, 0.8, 1, 1.5, 2.2, 2.8 and 4 s (`TestWritesResumeBesideADelayedLeaseholder`).

## What remains

Both cases concern the promise that "writes and strong reads resume in about 3.5 s".

- **Three round trips follow the TTL.** Each carries a fact that the next needs. With 146 to 182 ms between all regions, 40 of 400 simulated ranges resumed after 3.5 to 3.6 s, and with 130 to 162 ms, 6 after up to 3.52 s
  (`TestKnownIssueFailoverIsLateIfAllRegionsAreDistant`). A TTL of 2.7 s delayed the handover from a node with 1 s of delay, and failed three further tests. It was not kept.
- **A delay of about 2.5 s** is just too short to end the holder's epoch, so the successor needs its floor: 1.8 s for the takeover, and the delay for the answer (`TestKnownIssueDelayedLeaseholderDelaysWrites`).
  Ending the epoch instead would take a TTL after the last accepted heartbeat, and would cost a node all its leases after any silence of 1.5 s.
