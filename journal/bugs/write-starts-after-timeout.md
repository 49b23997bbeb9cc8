# A gRPC write started long after its timeout

**Found by** an independent tester (a model), at 697212c. A Pipeline put with a timeout of 1 s committed after 20.5 s, and reverted a newer value. A unary put without a deadline did the same.

**Cause.** After 16 KiB of input, a write waits for the client to acknowledge a ping, in case a cancellation is queued behind it. That wait had no bound, and the timeout began only after it.
The same mistake had a second form: a Pipeline write waited behind replies that the client did not read, also before its timeout began.

**Fix.** `dataservice.AdmitWrite` counts the timeout from the arrival of the write's whole message, bounds the ping by it, and passes only the rest to the router. A write that has no time left fails with `unavailable`.
The upload does not count, because a 1 MiB value at the slowest legal rate would then never succeed. The node cannot see how long a message waited in the client.

A second tester then found a third form: on a stream with a deadline, a call without a `timeout` ran until that deadline, and a put committed after 15 s. Every call now gets the default explicitly (`TestStreamDeadlineDoesNotReplaceTheDefaultTimeoutOfACall`).

A third tester found the same over HTTP, for a put that was pipelined behind a large reply. net/http hides when a request arrived, so the handler subtracts the time since the kernel's last input, from `TCP_INFO`
(`TestWriteTimeoutCoversTheWaitBehindAnHTTPReply`). That missed two cases: any later request renewed that time, and so did the end of a body that exceeds the receive window.

While a connection has a request in progress, `socket.ArrivalConn` now notes every 100 ms how much input has arrived, and ends each read at such a boundary. The buffers of TLS and net/http
then hold input of one known age, and a write's timeout includes the wait of its header. A single time per connection was rejected: a client that always has a request pending would lose all its writes.
Tests: `TestLaterPipelinedRequestsDoNotRestartAWritesTimeout` and `TestWriteTimeoutCoversTheWaitOfALargeHTTPBody`, which failed before, and `TestPipelinedWriteDoesNotInheritTheAgeOfEarlierInput`.

A node cannot measure a wait outside its socket, as behind another large request in the client's send buffer.

**Cost.** Two calls of `getsockopt` per HTTP write, one clock reading per read of an HTTP socket, ten timers a second per busy HTTP connection, one timer per gRPC write, and one clock reading per Pipeline frame.

**Tests.** `TestWriteTimeoutCoversTheWaitForThePingAcknowledgement` and `TestWriteTimeoutCoversTheWaitBehindUnreadReplies` in `internal/server`. All four of their writes committed before the fix.

## A pause of the node

**Found by** an independent tester (a model): an HTTP put with a timeout of 1 s started after a pause of 8 s, if further requests followed it. A model then found that every gRPC write did so, unless its client canceled it.

**Cause.** The kernel keeps only the time of the last input, and the gRPC server took the time of its own read.

**Fix.** A ticker notices each gap of 250 ms in the process's execution. For the next five ticks, input counts as having waited through that gap, unless its socket has been found empty since, or the connection is younger.
It uses no data of the kernel but the connection's age, so macOS has it too. That code was compiled, not run.

**Cost.** A timely write that arrives late in a long pause gets `unavailable`. Ten wake-ups a second, and one or two clock readings per read of an HTTP socket and per gRPC frame that grpc-go handles.

**Tests.** `TestPauseCountsTowardsTheTimeoutOfAPipelinedHTTPWrite` and `TestPauseCountsTowardsTheTimeoutOfAGRPCWrite`, whose three writes committed before. The tester's script found no reverted value in three runs.

## The leaseholder's margin

**Found by** an independent reviewer (a model), in the documents. A write's expiration was its deadline plus a second, so one that was delayed on its way started up to that late.

**Cause.** The margin was meant for a leaseholder that stamps ahead, as after a takeover. It saved no write: one that is stamped above its deadline is also acknowledged only after it.

**Fix.** The expiration is the lowest cluster time that the deadline can have: the leaseholder's last reading without half a round trip, plus 96% of the time from it to the deadline. A refusal carries the cluster time, not the stamp.
That alone would leave an idle client's write too little time for a failover, because an attempt with an unknown outcome fixes the expiration. So such a client first pings the range's voters, and sends the write once any has answered.

**Cost.** A write that reaches the leaseholder in the last 4% of its timeout, or 8% after a short idle time, is refused. A Go client that was idle for its timeout plus 3 s adds a round trip to the nearest voter to its next write. Each write reads the clock once more.
The bound is as exact as the nodes' copies of the cluster time.

**Tests.** `TestLeaseholderRefusesAWriteAfterItsTimeout`, which failed before, `TestIdleClientRenewsItsClockBeforeAWrite`, with a mutation, and `TestIdleClientsWriteFailsOverFromAnUnresponsiveLeaseholder`.

## Defects of those two fixes

An independent tester (a model) found five on real processes. Its scripts pass with these changes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A write started 3.6 s late | The sample was the fast wall clock of a starting node | The client's cluster time replaces a sample that is unsynchronized or over a second old | `TestClusterTimeReplacesAnOldOrUnsynchronizedSample` |
| After a slew of 450 ms, an idle gateway's put with a timeout of 400 ms failed | The old sample overrode the gateway's own time | The same | The same |
| A client 150 ms away that wrote every 5 s with a timeout of 280 ms always failed | The ping took the write's time | A timeout below three round trips gets no ping, and no deduction for drift | `TestIdleClientsWriteWithAShortTimeoutTakesOneRoundTrip` |
| Writes on idle connections were refused for half a second after a pause | A waiting reader never finds its socket empty | The end of a pause checks every socket | `TestPauseSparesOnlyASocketThatGotNoInputDuringIt` |
| An HTTP put whose upload spanned a pause started 7 s late | Only the first and the last read counted | All pauses during the upload count | `TestPauseDuringAnHTTPUploadCountsTowardsItsTimeout` |

The third undid a part of the fix: such a write could start late by 2% of the idle time.

## Pings during the idle time

**Fix.** From its first write on, a Go client pings its nearest connected node when the notice of its cluster time runs low, and the others in turn if that does not renew it. It opens no connection for that. Gateways and clients that only read send nothing.
Every write without a recent sample now waits for one. A model also found two errors of arithmetic: half a round trip was subtracted twice after `write_expired`, and an expiration omitted the last sample's own backward correction.

**Measured** on real processes, with a client 150 ms away and a first version that rotated over all connected nodes. After a minute of slew, a put with a timeout of 280 ms that was held for 700 ms took effect before, and is now refused.
One put every 5 s with that timeout: 24 of 24 succeeded, in a median of 156 ms. So did a put right after each of six outages of 2 to 14 s.

**Cost.** One ping per idle writer every 2 s, so 5,000 a second for 10,000 clients, which was not measured. After a pause of the client, or as the first write on a long-idle connection, a write with a timeout below two round trips can fail.

That left the slew since the last ping, and caused two regressions. [The slew is now deducted](slew-delays-write-expiration.md), and [the regressions were fixed later](idle-pings-cost-round-trips.md).

**Tests.** `TestIdleClientsWriteWithAShortTimeoutTakesOneRoundTrip`, `TestSlewDoesNotDelayTheExpirationOfAPausedClientsShortWrite`, `TestOnlyAGoClientThatHasWrittenPingsWhileIdle` and `TestExpiredWriteSetsTheClockEstimateToTheLeaseholdersTime`, which all failed before.

## Later defects

Another independent tester (a model) found these on real processes. Both tests failed before, and its scripts pass.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After all machines were paused for 2.2 s, a write started 2 s late | The client's time, which follows a pause only after 3.5 s, replaced the leaseholder's sample | A sample of the same era, plus 4% of its age, caps that time | `TestWriteExpiresByTheTimeOfALeaseholderThatWasPaused` |
| Just after a pause, the first put of an older connection was refused | A socket was checked only after its first input | It is checked from its creation | `TestPauseSparesASocketThatHasNeverHadInput` |
