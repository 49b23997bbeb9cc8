# A failover takes longer than 3.5 s

**Found by** the [audit](bug-lenient-audit.md).

**A handover doubled the wait.** After the system leader was killed, writes resumed after 4.3 to 4.9 s. A node on probation had won the election and handed over at once, and the next leader gave the dead node a full TTL again.
A leader now hands over only while it is slow, not while it is on probation (`TestLeaderOnProbationDoesNotDelayTheEndOfAnEpoch`). Any other change of the leader during a failover still restarts the TTL.

**Still open.** A node that dies just after its heartbeat costs the TTL of 3 s and four round trips (`TestKnownIssueFailoverExceedsItsDocumentedTime`).
A TTL of 2.7 s made that test meet its limit, but delayed the handover from a node with 1 s of delay, and failed three further tests. It was not kept.
