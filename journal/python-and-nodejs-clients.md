# Python and Node.js clients

**Problem.** With generated stubs alone, an independent tester (a model) got 5,940 concurrent gets a second from Node.js, and a frozen gateway failed reads for 14 s.
The targets were 50,000 gets a second, and 1 s without an error. [The manual](../docs/benchmarks.md#python-and-nodejs) has the results.

## Decisions

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Detecting a frozen node | After 200 ms of silence, `get_topology` on the pipeline ([why](bugs/clients-stay-behind-proxies.md)), with 500 ms plus two round trips. Time counts in ticks, so a stalled client blames no node | gRPC keepalive: nodes permit a ping only every 5 s, and it does not reveal a partitioned node |
| Blocking Python | The asyncio client in one background thread | A core without I/O and two drivers, which duplicates the connection handling |
| Reading one's writes with `staleness` | The new field `ReadOptions.session_timestamp` | An estimate of the cluster time in each client, or a second read |
| Batches of writes | One pipeline call each | The `write` call, whose slowest range delays all results |
| A call above 32 KiB | A stream of its own | The shared stream, which an oversized message ends for every call |
| Fencing a write without a reply | Before the key's next write, a delete with the same request ID and `max_timestamp=1`, which records a refusal | An expiration from the gateway, which a frozen gateway never sends |

## What failed

- The first asyncio client did 16,000 to 19,000 gets a second with 512 tasks, at 107 to 138 µs each. The profile showed messages of ten gets, queued behind `grpc.aio`'s single outstanding write.
  Merging the queued messages at each write was the only change between that and the manual's figure.
- Blocking Python misses the target by far. Each call wakes the event loop's thread and then its own.
- The fault test found that a partitioned gateway answers `not_closed`, not `unavailable`. Both clients returned that to the caller. They now retry it on another gateway, unless the route is `nearest_only`.
