# Follower reads failed as unreachable on a slow link

**Found by** an independent tester (a model). At 100 to 200 kbit/s, lone 3 s reads of 100 kB with a deadline of 60 s failed after a few seconds, with and without TLS. Strong reads succeeded.

**Cause**, from a trace. The read is hedged to both other replicas, often within 50 ms, and the three replies overflow the link's queue.
Connections in TCP's backoff are silent for longer than `downTimeout`. Their nodes count as down, the repeated reads add replies, and `isQuorumDown` ends the call.

**Failed attempts**, on real processes at 128 kbit/s, with up to five reads each:

- A: every connection gets `starvationTimeout` while the link is busy.
- B: every incomplete download gets it.
- C: no call fails early within 2 s of a download's progress.

Reads with TLS still failed with B, C, A and B, B and C, and all three. With C, some took their whole 60 s. None was kept.
They followed the progress of frames, which TLS shows only once per record, and allowed only 2 s.

**Fix.** The monitor follows the input of the socket. Once a frame has been arriving for 200 ms at less than 32 KiB/s, the link counts as slow for 10 s.
Meanwhile, a connection that has only follower reads may be silent for 10 s longer, so their replies are not requested again. One with a write or a strong read keeps its timeout, and so do gateways.

Case: `follower-reads-fail-on-slow-link`, at 128 kbit/s with queues of 0.2 to 2 s, with and without TLS. Before, 24 of 69 reads failed. Afterwards none of 114 did, and none of 135 first reads with TLS and the shortest queue.

**Cost.** One slow node looks like a slow link. For 10 s, the reads in flight at another node that fails then need their hedges.

**Tests.** `TestHedgedReadOutlastsStarvedConnectionsOnASlowLink` fails without the fix. `TestKnownIssueHedgedReadsFailAtTimesOnASlowLink` models the starvation by bursts, not by lost packets. `TestSlowReplyDoesNotDelayTheFailoverOfAWrite` covers the limit.

## A paused node

**Found by** an independent tester (a model), as a regression of that fix. Case: `slow-link-delays-read-failover`. At 200 kbit/s, 40 of 109 small reads took over 3 s after the region's node was paused, and some timed out.

**Cause.** On a slow link the pings are late too, so hedges start only after 3 s, and the region's node gets all new reads until its outage. That came 10 s later.

**Fix.** The longer silence applies only while all reads of the connection have a timeout above 10 s. From the usual timeout on, new reads prefer other nodes, as they do beside a cold one.
With the default timeout, no read took over 3 s. With 60 s, 8 to 12 of 109 did, and at most 3.8 s: those that were sent before the silence was noticed.

**Cost.** A read with a timeout of up to 10 s, and any that shares its connection, can again fail as unreachable before its deadline.

**Test.** `TestFollowerReadsLeaveAPausedNodeOnASlowLink`.

## What remains

The hedges still take their share of the link: a transfer of 6 s took up to 39 s. With a first version of the fix, which overrated the speed of a download's first TLS record, one read in about 220 took its whole 60 s. That this was the cause is not shown.

**The fix is incomplete with long timeouts too.** Its test, with 20 clients and a timeout of a minute, failed in 17 of 96 runs: reads timed out, or a node was silent for over 10 s.
That is about one client in a hundred. The test is therefore expected to fail again. It tries up to 2,000 clients, and needed at most 233 in 52 runs.
