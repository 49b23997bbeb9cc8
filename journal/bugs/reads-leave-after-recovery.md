# Reads leave their region after a node recovers

The audit found it ([51](../independent-check.md)). In the routing model, 16,504 of 20,021 reads were local in the second after a pause.

**Cause.** A client gave a node that was down a window of one read, which doubles every 100 ms at most. That protects the readers of a node with cold caches, which a paused node does not have.

**Fix.** A node that has neither ended nor refused a connection has not restarted, and gets a window of 8,192 reads. One that reports being cold, or recovers twice within 30 s, starts at one.
Lifting the window altogether failed: the latencies of the outage then postponed hedges, and the p99 beside a node that returned slow rose to 178 ms.

Reads that left their region in the 2 s after a pause, at 20,000 a second on three nodes of a busy machine; three alternating runs:

| Pause | Before | After |
|---|---|---|
| 2 s | 14.2 to 16.7% | 0.0 to 0.2% |
| 8 s | 24.0 to 44.4% | 11.6 to 29.0% |

After a pause that exceeds the staleness, the follower must first catch up, and until then it can only "redirect or refuse"; I did not verify that this explains all of the second row.

**Cost.** If the node is still slow after its outage, the reads of the next 100 ms or so need hedges, at most once in 30 s.

**Tests.** `TestReadsStayInTheRegionAfterARecovery` and `TestColdOrFlappingNodeRecoversWithFewReads`.

## After a restart

A node that was ready still lost half a second of its region's reads. Its last report of being cold stayed in effect for 300 ms, and its window then doubled from one, once per 100 ms.

**Fix.** The next pong ends that report. The window starts at 16, and each timely answer adds one until the node is first slow, as in TCP's slow start. So a warm node opens it within a few checks of the monitor,
and a cold one does not. A node that recovers twice within 30 s gets the same growth, from one.

Reads served by other regions in the 2 s after `/readyz` passed, at 20,000 a second on three nodes of a busy machine:

| Build | Restarts | Reads |
|---|---|---|
| 6969da2 | 6 | 6,666 to 11,619 |
| With the fix | 11 | 800 to 2,044 |
| With the fix | 1 | 13,629: they had all returned, and left again after 0.4 s. The hypervisor withheld 22% of the CPU time in that run; I did not trace it |

That is still 2 to 5% of those reads. The next section has the cause.

**Cost.** A cold node that does not say so gets 16 reads per client at first instead of one. They are hedged after 20 ms.

**Tests.** `TestReadsStayInTheRegionAfterARestart` and `TestWindowOfAReturningNodeGrowsWithItsAnswers`. `TestReturningNodeGetsItsReadsGradually` still covers the cold node.

## The last percent

| Cause | Fix | Test |
|---|---|---|
| A client probed a cold node every 100 ms, and so learned of its readiness that late. In virtual time, 75 of the next second's 1,000 reads left the region | A node that answers, and says that it is cold, is probed every 5 ms | `TestReadsReturnAsSoonAsANodeIsWarm` |
| After a second recovery within 30 s, the window started at one read | It starts at 16, as after a restart | `TestReadsStayInTheRegionAfterASecondRecovery`, `TestSlowNodeGetsItsReadsGraduallyAfterASecondRecovery` |

**Cost.** A cold node gets up to 200 pings a second from each client, but no more than the reads that avoid it. A flapping node that is still slow makes 16 reads per client and recovery wait for their hedges.

**What remains.** A node that resumes after more than the staleness must catch up first, and can only redirect until then. In the simulation that takes 240 to 560 ms, with round trips of about 60 ms (`TestKnownIssueResumedNodeRefusesReadsOfItsRegion`).
