# A commit starts after its caller has disconnected

Found by an independent tester (a model). Case: `disconnected-commit-starts-after-failover`.

**Symptom.** Commits that waited for a failover took effect 2 s after their callers had disconnected, and overwrote their next puts through another node.

**Cause.** A canceled attempt goes on in order to release its locks, and its steps knew only the attempt's end, not the caller's cancellation.

**Fix.** `call.isAbandoned`, which precedes each retry and each encoding of a write, includes the caller's cancellation for the steps that carry a part. Queries and decisions still go on.

**Cost.** One more channel check for each step.

**Test.** `TestNoWriteStartsAfterItsCallHasEnded`, for each kind of write.
