# Slow watches exceeded a lowered memory limit

**Found by** an independent tester (a model), in the fix of [buffers-ignore-lowered-limit](buffers-ignore-lowered-limit.md). Case: `lowered-limit-keeps-watch-memory`.
After the limit of a node with `--memory 8GiB` fell to 640 MiB, 300 slow watches took it to over 710 MiB.

**Cause.** The pool of streams, the feed and the limit on watches kept the sizes of the initial budget.
So did the hard limits of the request pools, the gateway's pending calls, the connection limit and buffers, table indexes, copied retry records, the write window, snapshot transfers, the queues of peers and backup calls.

**Fix.** `applyMemoryPlan` resizes all of them, in both directions. The semaphore of x/sync has a fixed size, and a waiter above a lowered limit would block its queue, so `budget.Semaphore` replaces it there.
Two places assumed a constant limit. The feed's intake would have forgotten an overflow when its limit rose, and so omitted changes. The connection limiter would have found no connection to displace.

**Cost.** None while the limit is constant.

**What remains.** Connections, watches, batches being sent and indexes in use stay beyond a lowered limit until they end. A node follows the limit only once it has joined a cluster, so `init` checks its split keys against the initial budget.

**Tests.** `TestPoolsAndBlockCacheFollowAChangedLimit`, which also fails without the call of `LimitCache`, `TestLimitCacheResizesTheBlockCache`, `TestStreamPoolChangesItsLimitUnderHoldersAndWaiters`, `TestChangedMemoryLimitOmitsNoChange`, `TestPeerConnectsWhileClientsExceedALoweredLimit`.
No test covers the resizing of the indexes, the store's and the peers' queues, the gateway's limits or backup calls.
