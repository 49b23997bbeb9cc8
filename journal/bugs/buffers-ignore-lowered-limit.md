# The write buffers ignored a lowered memory limit

**Found by** an independent tester (a model), with a [mocked cgroup](../names-proxies-containers.md#limits-of-a-container). When the limit of a node with 856 MiB resident fell to 384 MiB, it shrank to 379 MiB, and reached 416 MiB in the next import.

**Cause.** Only the Go heap's limit and the read cache followed the budget. Two write buffers of 128 MiB exceed a small limit by themselves.

**Fix.** The size at which a write buffer is flushed, its free chunks, the retained log and the pending writes follow the budget. So does Pebble's block cache, through `Cache.Reserve`.

**Cost.** Right after the change, writes can wait for the flush of the last large buffer.

**That fix was incomplete:** [other budgets kept their sizes](watches-ignore-lowered-limit.md).

**Test.** `TestWriteBuffersFollowALoweredMemoryLimit`, on a real process whose budget falls from 8 GiB under a limit of 200 MiB.
