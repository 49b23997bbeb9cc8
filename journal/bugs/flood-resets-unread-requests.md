# A flood of connections reset other clients' requests

**Found by** the fault scenario `client-limits`, on five cores. During its 5,000 connections, an HTTP scan and a request for `/metrics` got `connection reset by peer`.

**Cause.** Beyond its limit, a node closes a new connection that is still silent or idle after 50 ms. It judged that by what it had read. The flood can delay the first read for longer, so the request was still in the socket's buffer.

**Fix.** A connection with unread input is neither silent nor idle. That also applies where a new client takes the slot of an idle one.

**Cost.** One system call per candidate, only at the limit.

**What remains.** A client that sends nothing for 50 ms after its connection is accepted looks like one of the flood's silent connections. So does, for its slot, one that sends its next request just as the node closes it.

**Tests.** `TestFloodDisplacesNoConnectionWithAnUnreadRequest` and `TestClientWithAnUnreadRequestKeepsItsSlot`. On real processes, 2 of 6 floods failed before the fix, and none of 16 with it.
