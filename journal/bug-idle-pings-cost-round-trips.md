# An idle Go client's next call can take further round trips (open)

**Found by** an independent tester (a model), with a round trip of 150 ms and a timeout of 280 ms. Both cases are regressions of [the idle pings](bug-write-starts-after-timeout.md), 300b9b2d, which keep a write from starting late.

| How it showed | Cause, by the code | Test |
|---|---|---|
| The first put of a client that had been idle for 12 s failed in 8 of 8 tries, and in 0 of 4 at 6969da2 | The pings begin at the first write, which now waits for one whatever its timeout | `TestKnownIssueFirstWriteOfAnIdleClientTakesTwoRoundTrips` |
| 12 s after a network stall of 10 s, 32 of 32 first calls failed, and 0 of 16 at 6969da2 | An unanswered ping closes the connection, and an idle client opens none | `TestKnownIssueIdlePingsCloseConnectionsInAStall` |

No fix was attempted.
