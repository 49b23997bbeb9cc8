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

**What remains.** Plain HTTP and gRPC callers need `max_timestamp`, as documented. A client that has not yet had a sample sends no timestamp.

**Tests.** `TestWriteThatTheNetworkHasDelayedBeyondItsTimeoutDoesNotStart`, `TestWriteCommandsSendTheClusterTime` and `TestWritesHaveTheClusterTimeOfTheirSending`.
