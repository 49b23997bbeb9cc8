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
- **Replies are encoded by whichever goroutine finishes the call,** into a queue that never waits. They are sent when a call has all its replies, or after 3 ms.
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

At first the target was missed. `benchmarks/peer --rows pipeline --pacing-interval 500us` puts the nine nodes on the three cores of etcd's members:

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

## Why an open loop is so much worse

A closed loop sends a message when replies have freed its slots, so its messages are large. The open loop sends 6,000 a second at any rate.
Counted on the nine nodes at 100,000 reads a second, each message causes 4.8 writes, 9.4 reads and 4.6 context switches: the gateway, two other nodes, and the gateway once or twice more.

| Stage | Cost | Floor | Basis |
|---|---|---|---|
| A message | 270 to 300 µs | 210 µs | 4.6 wake-ups at the [45 µs of an echo server in C](wake-ups.md#the-floor-at-the-design-density) |
| A read | 1.3 to 1.8 µs | 0.9 µs | 0.4 µs for the row, and for two thirds a second pair of copies; an estimate |

So the messages take 1.7 cores, and 1.25 at the floor. 15 times etcd's reads per CPU-second then needs about 600,000 reads a second on 2.5 of the three cores that the nodes share.
They serve that, at 3.5 to 4.3 µs a read, but with a p99 of 9 to 50 ms. When the host withholds 3% of the CPU time, even 100,000 a second exceed 5 ms, and the search ends there.

With twelve cores for the nine nodes, on a 32-core virtual machine, the p99 stayed at 2.5 to 3 ms up to 770,000 reads a second, with outliers of 7 ms. Three runs of `benchmarks/peer` at 255db6b:

| Reads a second | Per CPU-second | etcd | Ratio | Remark |
|---|---|---|---|---|
| 538,000 | 205,711 | 7,651 | 16 | Against the 12,700 of the other runs, because etcd's search went wrong |
| 511,000 | 189,949 | About 12,700 | 15.0 | |
| 284,000 | 123,775 | About 12,800 | 9.6 | 12% steal |

So the target is reached within the noise (14.97 times in the one clean pair) on a quiet machine with enough cores, and missed on eight cores (3.4 times, and 15 in a closed loop).

| Change | Result |
|---|---|
| The gateway reads its own keys in one batch of the store, without a call for each, and no longer looks up every forwarded key in its own replicas | Its own reads fell from 15 to 6% of the profile, and the lookups from 4% to none. Kept |
| Keys alias the message, a timeout needs no timer, and replies wait 3 ms instead of 1 for the rest of their call | About 8% of the profile; within the noise of whole runs. Kept |
| All replies use pooled buffers | With values of 1 MiB, 4.4 to 5.0 ms per request instead of 15, in runs of two different commands. Kept |
| Other calls reuse goroutines | Growing stacks was 10% of the profile of scans of ten rows, and is gone. Kept |
| Each client keeps to one gateway | 6.8 against 7.6 µs at 300,000 reads a second, and 5.4 to 6.4 against 6.8 to 7.7 in two further pairs |
| And sends once a millisecond, as the Go client does | 5.1 µs at 300,000 with a p99 of 5.0 ms, and 4.0 µs at 450,000 with 8.5 ms |

The last two rows change the generator, not the product, so the benchmark does not use them. They are the advice for a client library.
Not built: a node that polls its sockets once a millisecond. By the counts above it saves a quarter, and adds up to 3 ms to a read.

## Refused messages

A message that was too large ended its stream with a trailers-only response, even after replies, so `:status` came twice. Python's grpcio 1.78 accepted that, and Node's grpc-js 1.14 hung.
Only grpc-go knows whether it has sent headers, so the connection now drops the stream's further input, and the handler returns the error after the replies of the calls that have started.
Both libraries then ran 100,000 and more reads, a half-close, and an oversized message before and after a reply. One Python process checked over 140,000 reads a second.
