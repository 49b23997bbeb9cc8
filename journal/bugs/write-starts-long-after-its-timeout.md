# After a network outage, a write started long after its timeout

**Found by** an independent tester (a model), at 4eacda4d. Cases: `command-write-starts-long-after-its-timeout` and `sdk-write-starts-long-after-its-timeout`.

**How it showed.** The network failed just after a request had been written to its socket, and TCP delivered it when the network returned.
33 of 60 `put` and `commit` commands overwrote the next `tidemark put` of their key, over 4 s after they had exited. 8 of 8 Python and Node.js puts committed 6 s after their timeout, over another caller's write.

**Cause.** These senders gave only a timeout, which the node counts from the arrival. The Go client sends an expiration in cluster time.

**Fix.** A write can carry `send_timestamp`, the sender's estimate of the cluster time. The node subtracts from its timeout whatever exceeds 500 ms between that and the arrival.
The clients already sample the time every 5 s, and a command asks for it first. After a forward step the node refuses one attempt as `unavailable`, which makes the client sample again and retry.
A node of an earlier release ignores the field, so it needs no cluster version.

**Rejected.** `max_timestamp` needs no new field, but its refusal is the final result of the request ID, so a step of the time would fail plain writes for good.
Resetting the connection at the timeout leaves requests in proxies, and grpc-js does not expose its socket.

**Cost.** 10 bytes and one clock reading per write of these clients; not timed. A write command takes one more round trip.
A client whose estimate lags by over 500 ms loses the excess from its timeout.

**What remains.** Plain HTTP and gRPC callers need `max_timestamp`, as documented.

**Tests.** `TestWriteThatTheNetworkHasDelayedBeyondItsTimeoutDoesNotStart`, `TestWriteCommandsSendTheClusterTime` and `TestWritesHaveTheClusterTimeOfTheirSending`.

## A client that had seen no live node

**Found by** a developer (a model), by reading. Case: `first-write-has-no-send-timestamp`.
Python and Node.js clients connected while the cluster had no majority, and their link then delayed all requests by 7 s. 8 of 8 puts committed 6 s after their timeout, over another caller's write. None did if the clients had connected earlier.

**Cause.** The estimate came from the bound for stale reads, which takes no sample from an outdated node. Without one, the clients sent no `send_timestamp`.

**Fix.** Until that bound exists, the estimate follows the `clock` of the last topology, as in the command line. None of 8 puts committed, in three runs.

**Cost.** If the outdated node's clock lags, writes lose that lag from their timeout, or get `unavailable` and are retried, until a live node answers a probe. If it is ahead, it hides as much of a delay.

**Test.** The case `only an outdated node` of `TestWritesHaveTheClusterTimeOfTheirSending`.
