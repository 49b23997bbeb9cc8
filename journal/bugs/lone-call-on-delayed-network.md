# A lone call through a delayed gateway never succeeded

**Such a node fails `/readyz`** since 3bae2d37: `TestDelayedGatewayIsNotReady`. Its own calls are still slow, which is a [known issue](../../docs/known-issues.md). The rest of this page describes the earlier state.

**Found by** writing a test for a gateway with a degraded network. With 1 s of delay on its node, 9 of 10 consecutive puts timed out, although each needs only 2.2 s.

**Cause.** Without other calls, the connection was silent until the reply. After 500 ms the node counted as down, and the attempt was abandoned. Its late reply marked the node as up, and the next attempt ended likewise.

**Fix.** The delay that both of a node's last two pings had extends that timeout, by up to 2.5 s and for 3 s. All 10 puts now succeed. At 2 s of delay, the first two still fail.

**Cost.** The failure of a node that was already slow is noticed later, by its delay.

**Tests:** `TestLoneWriteSucceedsThroughADelayedGateway`, `TestOnlyARecentRepeatedPingDelayIsSustained`.

**Still open.** Such calls stay slow after the node's leases have left, because the request and the reply cross its network (`TestKnownIssueWriteThroughADelayedGatewayIsLate`).
No change of the node can meet the promise that writes are slow only "until its leases have left": with 1 s of delay, the forwarded request and the reply take 2 s. The caller must use another gateway.

The first put of an idle gateway also fails, which is no necessity. In a trace, it was abandoned after 520 ms, and waited 2.2 s for a new connection to another replica.
Less than twice the delay then remained, so it asked only for a successor. That rule saves the writes of a delayed leaseholder, and was left unchanged.
