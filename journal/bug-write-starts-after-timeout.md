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
For a pause of its process it has only the kernel's time of the last input, and only on Linux. An independent tester (a model) showed that later requests then still hide the wait, which is open (`TestKnownIssuePauseHidesTheAgeOfAPipelinedWrite`).
Dating all input of a pause to its start would also refuse timely writes, and net/http and TLS hide whether further requests follow one. Neither was built.
The leaseholder's [margin of a second](conflicting-promises.md) is open too. `max_timestamp` bounds a write in every case. The macOS code was compiled, not run.

**Cost.** Two calls of `getsockopt` per HTTP write, one clock reading per read of an HTTP socket, ten timers a second per busy HTTP connection, one timer per gRPC write, and one clock reading per Pipeline frame.

**Tests.** `TestWriteTimeoutCoversTheWaitForThePingAcknowledgement` and `TestWriteTimeoutCoversTheWaitBehindUnreadReplies` in `internal/server`. All four of their writes committed before the fix.
