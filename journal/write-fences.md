# Fences for writes with an unknown outcome

**Problem.** "No write starts after its timeout" needs exact clocks. After [many fixes](bugs/write-starts-after-timeout.md), a lagging leaseholder could still start a write late, over its caller's next one.

| Option | Result |
|---|---|
| Better estimates of the leaseholder's clock | Lower bounds, samples per node and idle pings left the case open, and caused three other known issues |
| At a timeout, raise the sender's last commit to the expiration | Rejected without a trial. A cancellation or an early failure ends a call long before its expiration. A raise then would stop all writes of a gateway, and without one the write has no fence |
| A fence per key | Chosen. A late reply or a successful repeat of the request ID ends it, so a cancellation in a healthy cluster delays the key only until the reply |

**Limits.** Fences are in memory, and a caller that gets no reply has no expiration. It needs `max_timestamp` or a `request_id`.
A canceled write that is never answered, and [cannot be revoked](bugs/canceled-write-blocks-its-key.md), blocks its key on that gateway for the rest of its timeout. The cost per write was not measured.

**Found in a review of the code.** The Python and Node.js clients dropped the expiration of a write without a request ID if an earlier attempt had been refused, so that write had no fence.
A repeat whose refusal the replicas had recorded did not end its fence. And each write of a hot key started one timer for every expired fence of that key.

**Canceled commits.** Nothing read the result of an attempt that continued after its commit was canceled, so an interrupted `restore` blocked the keys of its batches for 60 s.
A definite result of that attempt now ends the fences. A waiting write then loads the last commit again, because another range can have chosen the commit timestamp.

**Tests.** `write_fence_test.go` and `commit_fence_test.go` in `internal/kv/router`. On real processes, the audit's `checkFence` compares each late commit with its expiration and its caller's next write.
