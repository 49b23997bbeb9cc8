# An idle Go client's next call can take further round trips (partly open)

**Found by** an independent tester (a model), with a round trip of 150 ms and a timeout of 280 ms. All three cases were regressions of [the idle pings](bug-write-starts-after-timeout.md), 300b9b2d, which keep a write from starting late.
The counts are failed calls on real processes at 0114cf0, 12 s after the event.

| Event | Failed | Cause | State | Test |
|---|---|---|---|---|
| The last read before a first put | 4 of 4 | The pings begin at the first write, which waits for one | Open | `TestKnownIssueFirstWriteOfAnIdleClientTakesTwoRoundTrips` |
| A network stall of 10 s | 16 of 16 | An unanswered ping closes its connection, and an idle client opens none | Open | `TestKnownIssueIdlePingsCloseConnectionsInAStall` |
| A stall of 4 s | 8 of 30 | The late pong made the leaseholder seem degraded, and further pings kept that estimate from expiring | Fixed: an idle ping is no latency sample. 0 of 90 fail | `TestStalledIdlePingDoesNotMakeALeaseholderSeemDegraded` |

## Fixes that were reverted

e8568372 fixed the first two cases. Another independent tester (a model) found that each fix caused a regression, with default timeouts.

| Fix | Regression | After the revert | Test |
|---|---|---|---|
| Pings from the first connection on | A lost ping confirmed an outage, so 10 of 88 follower reads of read-only clients failed early just after the network had returned | No read failed in three runs | `TestOnlyAGoClientThatHasWrittenPingsWhileIdle` |
| One probe a second of a node that stopped answering | An idle client fetches no topology, so 10 clients dialed a decommissioned node 201 times in 20 s | No dial in three runs | `TestIdleClientDoesNotReconnectToARemovedNode` |

Keeping the unanswered connection open was rejected without a trial: after lost packets, the next call would wait for TCP's backed-off retransmission.

## A slew between two pings

**Found by** a model, while it added the pings. A delayed write could start 84 ms after its timeout.

**Cause.** A confirmed time excludes a step, but not a slew, and it includes half a round trip. A write with a timeout below three round trips also had no deduction for drift.

**Fix.** A Go client keeps the time that its pongs prove the cluster to have reached, and advances it at 96%. That caps the estimate, and every write has the deduction, so no expiration is later than before.
`TestSlewBetweenTwoPingsDoesNotDelayAWritesExpiration` failed before.

**Cost.** A write loses up to about 80 ms of its lifetime, or 40 ms in a gateway or on a connection in use. If less than a round trip remains, it needs a second one.
With a leaseholder 66 ms away and a timeout of 100 ms, 30 of 60 puts of idle Go clients fail, and 30 of 60 that a gateway sends 0.9 s after the previous one. None failed at 0114cf0, and none does with a timeout of 150 ms.

The refused write used to ask a follower before its repeat. It now returns to the leaseholder at once (`TestExpiredWriteIsRepeatedWithoutAskingAFollower`). A second refusal in a row takes the former path, so it cannot loop.

## Gateways

They need the deduction too: without it, the write of `TestSlewSinceTheLastPongDoesNotDelayAGatewaysExpiration` can start 12 ms late.

**Found by** a model, by reading; it was not shown on real processes. An idle gateway's write with a timeout of 30 ms could start 9 ms late, or 59 ms if the leaseholder had missed a forward slew.

**Cause.** Once its last pong was over a second old, a gateway used its node's cluster time, which is an estimate and no lower bound.

**Fix.** A node keeps the time that its heartbeats prove the system leader to have reached, with the Go client's logic, and that caps the gateway's estimate. It subtracts 2% of the liveness TTL, which is all the forward slew that a live leaseholder can have missed.
A gateway whose heartbeats go unanswered also uses the bound of its pongs. No message or wait was added.
`TestSlewBetweenTwoHeartbeatsDoesNotDelayAnIdleGatewaysExpiration` and `TestSlewThatTheLeaseholderMissedDoesNotDelayAnIdleGatewaysExpiration` failed before. `TestHeartbeatGivesALowerBoundDespiteAsymmetryAndSlew` covers the node's part.

**Cost.** An idle gateway's write loses 60 to 80 ms, plus the one-way delay from the system leader. On real processes, with a leaseholder 66 ms away and a timeout of 100 ms, 30 of 30 puts at intervals of 0.9 and 1.5 s failed, against 10 before. None failed with 150 ms.
With round trips of up to 146 ms and timeouts of 500 ms and 5 s, all 36 puts succeeded after idle times of 1.5 to 130 s, during a slew, and after restarts.

**Open.** A leaseholder checks the expiration against its own copy of the cluster time, which lags by half of any asymmetry of its heartbeats. With a lag of 100 ms, the write of `TestKnownIssueLaggingLeaseholderDelaysAnIdleGatewaysExpiration` can start 19 ms late.
By reading, so can that of an idle Go client, which pings only the nearest node. Two remedies were rejected without a trial. A ping of the leaseholder before each such write adds a round trip, and gets no answer in a failover. Subtracting the largest possible lag, 500 ms, takes that from every failover.

## A write at the end of a stall

**Open.** A model found it on real processes. Idle writers lost all packets for 2.5 s, and each made a put within 300 ms after that, with a timeout of 5 s. On the same 20 clusters, 113 of 1,200 got `outcome_unknown`, against 137 with the client of 0114cf0, and 121 before the revert.

**Cause,** from a trace. The write follows a lost ping on its connection, and is abandoned with an unknown outcome. The pong then arrives after over 3 s. A ping that a call has joined is a latency sample, so `chooseTarget` judges the leaseholder too slow for the rest of the timeout (`TestKnownIssueWriteAtTheEndOfAStallAvoidsItsLeaseholder`).

**Attempt.** Excluding the ping that only a probe has joined did not help: 24 of 180. The rule in `chooseTarget` was kept, because it lets a write learn its result from the successor of a node that is really slow.
