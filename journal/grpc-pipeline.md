# A pipelined gRPC stream

## Problem

A program in another language had only unary calls: 30 µs of server CPU for a get that the gateway answers itself, and several times that for one that it forwards.
On nine nodes it forwards two thirds. The target is 15 times etcd's reads per CPU-second there, about 4 µs a read.

The floor has two parts. A read costs an estimated 1.5 µs: the row, the route, and a copy on each of two nodes. A *message* with keys on three nodes costs six packets and at least
four wake-ups, an estimated 150 µs on these virtual machines; it was measured at 250 µs with one thread per node.
So the target needs messages of 100 reads or more.

## Design

- **`get_each`** is one call with many keys and a reply for each. The options are decoded and planned once, and the router's batch sends one packet to each node, before the gateway reads its own replicas.
  Grouping single gets on the server would need a parser of our own, and would leave a Python client to build a message for each key.
- **Every other call runs the unary handler** on a goroutine, so limits, request IDs and write order exist once. The role is checked for each call, so a revoked token also stops an open stream.
- **Replies are encoded by whichever goroutine finishes the call,** into a queue that never waits. They are sent when a call has all its replies, or after 1 ms.
- **Memory.** A unary call has one reservation for its life. On a stream that would never shrink, and after one large message it would hold the node's only oversized reservation for good.
  So each message, call and message of replies has its own. grpc-go reports that it has written a reply by freeing its buffer. A refused message can only end the stream, so small ones may use the connection's unreserved buffer.
- **Shutdown** announces itself, and starts calls for one more second. The first version stopped the data service at the same time, and a write within that second failed.

## Measurements

Nine nodes and the generator on one shared 8-core virtual machine, 256-byte values, ticks of 500 µs, each tick's reads to a random gateway of their region: 6,000 messages a second.

| Reads a second | Reads per message | Reads per CPU-second |
|---|---|---|
| 100,000 | 17 | 36,000 |
| 400,000 | 67 | 129,000 to 140,000 |
| 700,000 | 117 | 219,000 to 225,000 |

The nodes used about three cores at every rate, so the messages are the cost. At 400,000, on another shared machine with one thread per node, system calls are 38% of the profile, the scheduler 10%, the gateway's own reads 11%, and routing and encoding the others 15%.

**The target is missed.** `benchmarks/peer --rows pipeline --pacing-interval 500us` puts the nine nodes on the three cores of etcd's members:

| Each node is pinned to | etcd, per CPU-second | Closed loop (p99 12 to 13 ms) | At a p99 of 5 ms | CPU steal |
|---|---|---|---|---|
| One of the cores | 16,675 | 198,000: 11.9 times | 53,600 at 85,000 a second: 3.2 times | up to 5% |
| All three, as now | 14,533 | 192,000: 13.2 times | 9,900 at 14,000 a second: 0.7 times | up to 13% |

Nine processes that share three cores miss 5 ms at the rates where messages are large, and in the second run the p99 was near 5 ms at any rate up to 160,000.
A machine with a core for each node was not measured.

## Tried

| Change | Result |
|---|---|
| The gateway's own reads go through its in-process connection, which reads batches with overlapped cache misses | 2 to 6% more reads per CPU-second in four pairs. Not kept: all callers would share that connection's memory |
| Buffers of 64 KiB for replies are reused | Allocating replies and collecting garbage fell from 7% to 4% of the profile. Kept |

Not tried: delaying forwarded reads so that several messages share a packet. A gateway here gets a message every 1.5 ms, so that would add milliseconds to every read.
