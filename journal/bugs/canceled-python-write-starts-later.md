# A canceled Python write could start until its timeout

**Found by** an independent tester (a model). Five of five puts that waited for their `min_timestamp` committed after their task's cancellation.

**Cause.** The pipeline has no message for a cancellation. The client canceled the request ID only before the key's next write.

**Fix.** It now does so at once, and none of five committed. It skips a `request_id` of the caller, who may repeat the write and would get the recorded refusal.
That write, and one with `skip_request_id`, can still start until its timeout. The Node.js client has no cancellation of a call.

**Cost.** One further request for each canceled write.

**Test.** `test_cancelled_write_is_refused_unless_the_caller_can_repeat_it`.
