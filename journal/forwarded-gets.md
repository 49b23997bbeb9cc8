# Forwarded gets over gRPC and HTTP

## The problem

On nine servers, three per region, a get over gRPC or HTTP cost 160 µs of server CPU time at 15,000 a second and node, against 30 µs with the Go client. Two thirds of those gets have no local replica.
In the gRPC profile, the three goroutines of grpc-go took about a quarter of the node, and the Go scheduler 9%. In the HTTP profile the scheduler took 22% and system calls 21%, and no function of ours over 3% by itself.

## A forwarded gRPC get skips grpc-go

[An earlier version](unary-grpc.md) ran such a get on a worker, which wrote its own reply. It saved under 10% at 3,000 gets a second, and was removed.
This one has no goroutine per get. The connection's reader starts it, the reader of the other node's replies encodes the response, and one goroutine writes all that a batch of replies has queued for a client.
Cache misses use the same queue, so no worker waits for a client any more.

A failure, a response above 16 KiB or 20 ms without one hand the call to grpc-go, which repeats it. So errors, deadlines and the admission of large replies still exist once.
A frozen and then killed replica cost a read at most 186 ms instead of 162, in one run each with TLS, and none failed.
Callers with prefixes or a rate are left out, because a repeated get would be charged twice.

Nine nodes on 10 cores, 50,000 cached keys, and one gRPC connection to each node of one region. Three alternating runs of 3 s, beside a second such cluster. In the last two, the host withheld about a quarter of the CPU time. No answer was wrong.

| µs of all nodes per get | Before | After | With gathering too |
|---|---|---|---|
| gRPC, 45,000 gets a second | 109, 87, 84 | **67, 56, 55** | 60, 46, 46 |
| Their median latency, ms | 1.7, 3.2, 3.7 | 1.3, 2.5, 1.6 | 1.8, 2.9, 2.0 |
| The same connections with 3,600 puts a second | 136, 118 (overloaded), 105 | 138, 114, 115 | 130, 111, 110 |
| HTTP, 30,000 gets a second | 113, 105, 70 (overloaded) | 115, 99, 102 | 103, 97, 100 |
| A lone gRPC caller | 247, 270, 288 | 187, 241, 199 | 198, 231, 233 |
| Its median latency, ms | 0.47, 0.53, 0.53 | 0.43, 0.48, 0.41 | 0.45, 0.47, 0.67 |
| Its gets a second | 3,579, 3,514, 3,090 | 3,389, 3,181, 3,732 | 2,716, 3,315, 2,786 |

The last column let a gateway [gather](wake-ups.md) its requests to a node from 1,500 a second on, also for blocking callers. It was not kept: it adds half a millisecond, its trials slow a lone caller,
and with ten nodes per region a gateway sends each too little to fill a batch.

## A connection with frequent writes gains nothing

grpc-go must see streams in the order of their IDs. So a put forces every earlier pending get into grpc-go, which repeats it. A connection therefore skips 32 deferrals for each that it has wasted, net of those that were answered.
That also covers large values and slow replicas, and replaces the pause of 10 s of the earlier version.

| Way to let a put overtake pending gets | Why it was not built |
|---|---|
| Hold the put until they are answered | Its timeout and the detection of pauses count from the moment at which it is forwarded |
| Answer every outcome without grpc-go | It needs a second implementation of flow control and of the admission of large replies |
| Reset a late get with `REFUSED_STREAM` | Clients repeat only once, and proxies count it as a failure |
| Give grpc-go stream IDs of its own | The most promising. But it rewrites every frame in both directions, and `GOAWAY`, and a mistake sends a reply to another call |

## The collapse of HTTPS was the generator's

At 20,000 gets a second and node, 69% were answered. But four of the nine generators failed, while others that used the same nodes had no failure. The nodes were moving replicas off full disks, which probably began a backlog.
In net/http's queue, each request then reached a connection with almost none of its timeout left. Its cancellation closed the connection, and the handshakes kept the generator busy.
A request now waits for a free connection before its timeout starts. With a generator on one shared core, 14,000 gets a second offered and a timeout of 1 s, the old driver got 13,945, 54 and 211 answers a second, and the new one 5,725, 5,652 and 10,133.
The run on real servers has not been repeated.

## What stands in the way of the other targets

None of these was measured again, because their gets are local or use HTTP, and those paths are unchanged.

- **14 µs per local gRPC or HTTP get with 512 connections, and 1.1 times Valkey.** Each get needs a read and a write of its own socket. Valkey takes 15 to 17 µs in the same setting, and an echo server [two thirds of that](tick-loop.md#what-is-left).
  gRPC and HTTP add a second read, which finds the socket empty, and a goroutine's wake-up. Only the tick loop avoids both, and their cancellation relies on that empty read.
- **110 µs through HTTPS gateways.** A forwarded get wakes its connection's goroutine twice, and the writer and the reader of the connection to the replica. Gathering removed only 2 to 11%.
  The handler would have to return before its reply exists, which `net/http`'s interface does not allow.
- A forwarded get also searches the node's own replicas for its key, in case one has just arrived. With 25,000 replicas that is 2 to 3% of the node.

## Independent test

An independent tester (a model) ran five real nodes with 256 MiB each, with TLS, and without it under the race detector. It found no wrong answer, data race or call without a reply.
It used grpcio, grpc-js, grpcurl and an HTTP/2 client that checks flow control and the end of each stream. The Python and Node.js packages work too, but use `KV.Pipeline`, and so not this path.

- Read options, errors and generations agreed with those of grpc-go's path. Roles, prefixes, rates, revoked tokens and cluster IDs were enforced, and denials were audited.
- Slow readers, the smallest connection window, 150 connections that did not read, and 75,000 resets a second kept the gateway below 185 MiB.
- Six graceful stops under load lost no call. Two frozen replicas in turn failed no get.
- With both frozen replicas and a flood of resets, the gateway refused other gets as `overloaded`: 726, 73 and 8 in three runs of 120,000 to 200,000 gets, against 1, 28 and 18 before. The cause was not determined.
