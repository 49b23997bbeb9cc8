# A gRPC connection deadlocked with a Node.js client

**Found by** an independent tester (a model). With Node.js 20 and a window of 4 MiB, eight large gets, a large put and a small get at 3 s hung the channel until the node dropped it as stalled, after 10 s (17 of 18).

**Cause.** The goroutine that reads a connection also wrote inline replies, refusals and ping acknowledgements, and waited for the current write after a cancellation.
That client did not read while its own write was blocked, so each side waited for the other.

**Fix.** The reader writes only what the socket takes at once, and queues the rest for another goroutine. Every writer empties the queue first, so frames keep their order.
TLS permits no write that may fail, so the reader polls the socket before each 12 KiB. A canceled call ends at once, and keeps its memory until the write has ended.

The queue is charged to the connection's share. Above one connection buffer, gets go to grpc-go, which admits them by that share.
Above two, which takes unread refusals, the reader waits as before. The stall timeout sees the blocked write in either case.

**Cost.** One `poll` per 12 KiB of inline replies, and one write per 12 KiB of a larger batch. A client whose socket is full can get `overloaded` where it used to be slowed.

**Limit.** Outside Linux, a writable socket may take less than 12 KiB, so the reader can still wait for its own write. `TestKnownIssueSmallSendBufferBlocksTheReader` shows that on Linux, with its smallest send buffer.

**Tests.** `TestBlockedOutputDoesNotStopInput`, `TestOutputQueueIsBoundedChargedAndOrdered`, `TestCanceledCallKeepsItsMemoryDuringABlockedWrite` and `TestSocketTakesItsWritableBytesAtOnce`.
The tester's case then hung in 0 of 18 trials, against 3 of 3 at 0114cf0.
