# Batches that wait for a min_timestamp exceed --memory

**Found by** an independent tester (a model). Case: `waiting-batches-exceed-memory`. 60 batches of 10,000 small puts took a node of 2 GiB to 3,201 MiB.

**Cause.** Each write that waited for its `min_timestamp` or a fence had a goroutine and a timer, ten times its charge. The caller of `delete-range` was charged for none of its writes.

**Fix.** The waiting writes of one call share a goroutine, which is charged to the client's memory. `delete-range` is charged as a batch. The case now peaks at 1,906 MiB.

**Cost.** A write of a batch notices a settled fence up to 50 ms late.

**Tests.** `TestWaitingWritesOfABatchShareOneGoroutine`, `TestDeleteRangeIsChargedForItsWrites`.
