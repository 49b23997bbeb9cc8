# A canceled Python write could start until its timeout

**Found by** an independent tester (a model). Five of five puts that waited for their `min_timestamp` committed after their task's cancellation.

**Cause.** The pipeline has no message for a cancellation. The client canceled the request ID only before the key's next write.

**Fix.** It now does so at once, and none of five committed. It skips a `request_id` of the caller, who may repeat the write and would get the recorded refusal.
That write, and one with `skip_request_id`, can still start until its timeout. The Node.js client has no cancellation of a call.

**Cost.** One further request for each canceled write.

**Test.** `test_cancelled_write_is_refused_unless_the_caller_can_repeat_it`.

## After a failover (open)

**Found by** another independent tester (a model). Case: `canceled-python-write-starts-after-failover`. With a killed leaseholder, 14 to 18 of 50 writes committed 2.3 s after their cancellation, and in one of three runs 6 overwrote another client's put.

**Cause.** The gateway does not relate the cancellation to the waiting write. Both retry, and the first to reach the new leaseholder wins.

**Not tried.** A pipeline message that cancels a call by its ID would end the wait at the gateway, and would also cover writes with the caller's `request_id`, or without one.

**Test.** `TestKnownIssueWriteOvertakesItsCancellationAfterAFailover`.
