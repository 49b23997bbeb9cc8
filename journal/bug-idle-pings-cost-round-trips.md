# An idle Go client's next call took further round trips

**Found by** an independent tester (a model), with a round trip of 150 ms and a timeout of 280 ms. All three cases were regressions of [the idle pings](bug-write-starts-after-timeout.md), 300b9b2d, which keep a write from starting late.
The counts are failed calls on real processes, 12 s after the event: one run at 0114cf0, and three with the fixes.

| Event | Before | Now | Cause | Fix | Test |
|---|---|---|---|---|---|
| The last read before a first put | 4 of 4 | 0 of 12 | The pings began at the first write, which waited for one | They begin with the first connection | `TestFirstWriteOfAnIdleClientTakesOneRoundTrip` |
| A network stall of 10 s | 16 of 16 | 0 of 48 | An unanswered ping closed its connection, and an idle client opened none | It probes one such node a second | `TestIdleClientReconnectsAfterAStall` |
| A stall of 4 s | 8 of 30 | 0 of 90 | The late pong made the leaseholder seem degraded, and further pings kept that estimate from expiring | An idle ping is no latency sample | `TestStalledIdlePingDoesNotMakeALeaseholderSeemDegraded` |

Keeping the unanswered connection open was rejected without a trial: after lost packets, the next call would wait for TCP's backed-off retransmission.

## A slew between two pings

**Found by** a model, while it added the pings. A delayed write could start 84 ms after its timeout.

**Cause.** A confirmed time excludes a step, but not a slew, and it includes half a round trip. A write with a timeout below three round trips also had no deduction for drift.

**Fix.** A Go client keeps the time that its pongs prove the cluster to have reached, and advances it at 96%. That caps the estimate, and every write has the deduction, so no expiration is later than before.
`TestSlewBetweenTwoPingsDoesNotDelayAWritesExpiration` failed before, like the three tests above.

## Cost

- A client that only reads also sends a ping every 2 s while idle. For a few seconds after a stall of over 5 s, its next call may need a new connection.
- An idle client makes up to one connection attempt a second while a node that stopped answering is neither back nor removed.
- By the code, a write loses up to about 80 ms of its lifetime, or 40 ms on a connection in use. If less than a round trip remains, it needs a second one, so an idle client 60 ms away can fail with a timeout of 100 ms.
