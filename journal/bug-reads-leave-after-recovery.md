# Reads leave their region after a node recovers (partly open)

The audit found it ([51](independent-check.md)). In the routing model, 16,504 of 20,021 reads were local in the second after a pause.

**Cause.** A client gave a node that was down a window of one read, which doubles every 100 ms at most. That protects the readers of a node with cold caches, which a paused node does not have.

**Fix.** A node that has neither ended nor refused a connection has not restarted, and gets a window of 8,192 reads. One that reports being cold, or recovers twice within 30 s, still starts at one.
Lifting the window altogether failed: the latencies of the outage then postponed hedges, and the p99 beside a node that returned slow rose to 178 ms.

Reads that left their region in the 2 s after a pause, at 20,000 a second on three nodes of a busy machine; three alternating runs:

| Pause | Before | After |
|---|---|---|
| 2 s | 14.2 to 16.7% | 0.0 to 0.2% |
| 8 s | 24.0 to 44.4% | 11.6 to 29.0% |

**Open.** After a pause that exceeds the staleness, the follower must first catch up; I did not verify that this explains all of the second row.
After a restart, the gradual return stays, because `TestRestartedNodeGetsOnlyTheReadsThatItKeepsUpWith` fails without it (`TestKnownIssueReadsLeaveTheRegionAfterARestart`).

**Cost.** If the node is still slow after its outage, the reads of the next 100 ms or so need hedges, at most once in 30 s.

**Tests.** `TestReadsStayInTheRegionAfterARecovery` and `TestColdOrFlappingNodeRecoversWithOneRead`.
