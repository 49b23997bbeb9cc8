# A canceled Python write could start until its timeout

**Found by** an independent tester (a model). Five of five puts that waited for their `min_timestamp` committed after their task's cancellation.

**Cause.** The pipeline has no message for a cancellation. The client canceled the request ID only before the key's next write.

**Fix.** It now does so at once, and none of five committed. It skips a `request_id` of the caller, who may repeat the write and would get the recorded refusal.

**Cost.** One further request for each canceled write.

**Test.** `test_cancelled_write_is_refused_unless_the_caller_can_repeat_it`.

## After a failover

**Found by** another independent tester (a model). Case: `canceled-python-write-starts-after-failover`. With a killed leaseholder, 14 to 18 of 50 writes committed 2.3 s after their cancellation, and in one of three runs 6 overwrote another client's put.

**Cause.** The gateway does not relate the cancellation to the waiting write. Both retry, and the first to reach the new leaseholder wins.

**Fix.** `PipelineRequest.canceled_ids` ends the write's context at the gateway, as a reset does for a unary call. Python sends it for every kind of write, and resets the stream of a large one.
A cancellation can arrive with its write, as after a pause, and be decoded later. So the connection's reader marks each message that starts with that field, and a write starts only once those are handled.
Python keeps a draining gateway's stream open while it has writes. The Go client already stops at its context, and the Node.js client has no cancellation of a call: its `close` resets all streams.

With a killed leaseholder, none of 50 canceled writes committed in three runs. With nodes of the two previous commits, which ignore the field, 25 and 28 did. The field changes no stored state, so it needs no cluster version.

**Cost.** A context and a map entry for each write on a pipeline, and a message for each cancellation. The time was not measured.
A canceled write with the caller's `request_id` can now [block its key](canceled-write-blocks-its-key.md#python-open) on its gateway.

**Limit.** A cancellation keeps its position in the stream. It waits behind calls that the node cannot start because the client has over 1 MiB of unread replies, and it is lost behind a message that ends the stream's input.

**Tests.** `TestCanceledPipelineWriteDoesNotStartAfterAFailover`, `TestPipelineWriteWaitsForACancellationThatHasArrived` and `test_gateway_does_not_start_a_cancelled_write`.
