# An idle Go client's next call can take further round trips

**Fixed** by [write fences](../write-fences.md) (cf881f14), which removed the idle pings: `TestFirstWriteOfAnIdleClientTakesOneRoundTrip` and `TestStallDuringIdleTimeCostsNoRoundTrip`. The rest of this page describes the earlier state.

**Found by** an independent tester (a model), with a round trip of 150 ms and a timeout of 280 ms. All three cases were regressions of [the idle pings](write-starts-after-timeout.md), 300b9b2d, which keep a write from starting late.
The counts are failed calls on real processes at 0114cf0, 12 s after the event.

| Event | Failed | Cause | State | Test |
|---|---|---|---|---|
| The last read before a first put | 4 of 4 | The pings begin at the first write, which waits for one | Left open then | `TestKnownIssueFirstWriteOfAnIdleClientTakesTwoRoundTrips` |
| A network stall of 10 s | 16 of 16 | An unanswered ping closes its connection, and an idle client opens none | Left open then | `TestKnownIssueIdlePingsCloseConnectionsInAStall` |
| A stall of 4 s | 8 of 30 | The late pong made the leaseholder seem degraded, and further pings kept that estimate from expiring | Fixed: an idle ping is no latency sample. 0 of 90 fail | `TestStalledIdlePingDoesNotMakeALeaseholderSeemDegraded` |

## Fixes that were reverted

e8568372 fixed the first two cases. Another independent tester (a model) found that each fix caused a regression, with default timeouts.

| Fix | Regression | After the revert | Test |
|---|---|---|---|
| Pings from the first connection on | A lost ping confirmed an outage, so 10 of 88 follower reads of read-only clients failed early just after the network had returned | No read failed in three runs | `TestOnlyAGoClientThatHasWrittenPingsWhileIdle` |
| One probe a second of a node that stopped answering | An idle client fetches no topology, so 10 clients dialed a decommissioned node 201 times in 20 s | No dial in three runs | `TestIdleClientDoesNotReconnectToARemovedNode` |

Keeping the unanswered connection open was rejected without a trial: after lost packets, the next call would wait for TCP's backed-off retransmission.
