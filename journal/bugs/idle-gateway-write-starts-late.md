# An idle gateway's write can start after its timeout

**Superseded** by [write fences](../write-fences.md) (cf881f14). A write can still start late, but does not overwrite the next one: `TestTimedOutWriteDoesNotOverwriteTheNextOneAtALaggingLeaseholder`. The rest of this page describes the earlier state.

**Found by** a model, by reading; it was not shown on real processes. An idle gateway's write with a timeout of 30 ms could start 9 ms late, or 59 ms if the leaseholder had missed a forward slew.

**Cause.** Once its last pong was over a second old, a gateway used its node's cluster time, which is an estimate and no lower bound.

**Fix.** A node keeps the time that its heartbeats prove the system leader to have reached, with [the Go client's logic](slew-delays-write-expiration.md), and that caps the gateway's estimate. It subtracts 2% of the liveness TTL, which is all the forward slew that a live leaseholder can have missed.
A gateway whose heartbeats go unanswered also uses the bound of its pongs. No message or wait was added.
`TestSlewBetweenTwoHeartbeatsDoesNotDelayAnIdleGatewaysExpiration` and `TestSlewThatTheLeaseholderMissedDoesNotDelayAnIdleGatewaysExpiration` failed before. `TestHeartbeatGivesALowerBoundDespiteAsymmetryAndSlew` covers the node's part.

**Cost.** An idle gateway's write loses 60 to 80 ms, plus the one-way delay from the system leader. On real processes, with a leaseholder 66 ms away and a timeout of 100 ms, 30 of 30 puts at intervals of 0.9 and 1.5 s failed, against 10 before. None failed with 150 ms.
With round trips of up to 146 ms and timeouts of 500 ms and 5 s, all 36 puts succeeded after idle times of 1.5 to 130 s, during a slew, and after restarts.

**Left open then.** A leaseholder checks the expiration against its own copy of the cluster time, which lags by half of any asymmetry of its heartbeats. With a lag of 100 ms, the write of `TestKnownIssueLaggingLeaseholderDelaysAnIdleGatewaysExpiration` can start 19 ms late.
By reading, so can that of an idle Go client, which pings only the nearest node. Two remedies were rejected without a trial. A ping of the leaseholder before each such write adds a round trip, and gets no answer in a failover. Subtracting the largest possible lag, 500 ms, takes that from every failover.
