# Routing in the client

## Problem

A client, and every node as a gateway, must find one of 250,000 ranges on one of 450 nodes for each of 1.5 M requests a second, leave a failed node quickly,
come back to it, and never apply a write twice.

The treatment of slow and returning nodes, and the retry budget, have since been [replaced](hedging.md).

## The range cache

`go test ./internal/rangecache -run '^$' -bench Find`: 250,000 ranges, uniform keys, one run on a busy machine with slow memory.

| Structure | Per lookup |
|---|---|
| Sorted slice of descriptors, binary search | 1,889 ns |
| Two-level copy-on-write tree of 8-byte key abbreviations, entries inline | 459 ns |

The binary search follows two pointers per step. The tree compares integers in the root and in one leaf, and touches a key only on a tie.
An update copies one leaf of at most 64 entries, and the root only when a leaf splits.

The cache is a partition of the keyspace in which each key keeps the descriptor with the highest generation. When only the left half of a split is known, the keys of the
right half stay with the outdated parent. That entry is wrong, but names the right nodes, and their refusal carries the right half. So splits need no directory.

## One state machine, and sequential code above it

A per-range request is an asynchronous state machine (`call`), shared by reads and writes. Reads of many ranges are ordinary sequential code on the caller's goroutine,
in waves of such calls. An asynchronous version of the scan logic would save one goroutine per scan, which is small beside the scan.

Timeouts and failure detection come from one goroutine that visits the busy connections every 20 ms, not from a timer per call. It stops when nothing is in flight.

No route is remembered after `not_closed`: each read asks its local replica first, which costs a local round trip and cannot go stale. A read that has left its region
sends the descriptor's generation, and gets the newer one back. Without that, a client whose local replica was replaced would read remotely forever, and see no error.

## What went wrong

- **A session that never returned to its follower.** The first session raised its bound with every read, for monotonic reads. A fallback to the leaseholder then raised the
  bound beyond the follower, which caused the next fallback. Sessions now track writes only.
- **A slow node looked dead, which made it slower.** In a test with 5,000 slow reads, a node wrote nothing until 64 KiB of small replies had built up. The client took it for silent and repeated
  all its reads, until the timeout. A node now also writes after 256 requests.
- **A bound on the count of reads does not bound their wait.** At 900,000 reads/s against nodes that served 600,000 from Pebble, the median latency was 595 ms. Reads from disk would
  all time out in such a queue. A busy connection now keeps a ping in flight, and refuses reads while that has waited for 250 ms. The first version also refused reads on a connection
  that was still opening; a test on two cores found that.
- **Reads waited for a second connection to a paused node.** With a node of nine paused under 30,000 reads/s, the longest read took 1,569 ms: reads that overflowed the first connection
  waited for a dial to time out. They now leave when the node is marked as down, and the longest took 611 ms (one run each). No request failed in either run, nor with SIGTERM or SIGKILL.
- **A slow node failed reads that two other replicas could serve.** Overload was at first final, to keep load from spreading. On separate machines, nodes that had just restarted were slow
  for about 4 s, and 1% of reads failed. A refused read now asks each other replica once, and a node that is back gets a bounded number of reads at a time for 5 s.
  The bound costs follower hits at high rates: at 67,000 reads/s for one restarted node, much of its region's load stayed remote while it applied.

Ten defences were removed one at a time, and a test failed for each: the fixed retry deadline, the unknown outcome, no repeat without a request ID, the highest timestamp,
the two split checks of a strong read, probing, the generation check, closing on demand, and shedding by delay.

## When the client's own network is the bottleneck

At [full size](full-scale.md), five of thirty generators failed for good, one after another, while the servers were healthy.

**Reproduction.** 90 nodes, and one generator with a fifth of that run's rates (10,000 reads and 800 writes a second, ticks of 20 ms) in a network namespace of its own. Between them ran a user-space tunnel over
two TUN devices, with one queue for both directions, a packet rate limit and tail drop. So TCP's acknowledgements and retransmissions count, which a proxy would hide. The VM's CPU steal was 0 to 40%.

**Cause.** The client sent 13,600 packets a second unhindered, and at first got along with a limit of 9,500. But a stall of 1.5 s made every local node silent for 500 ms. All their reads were repeated on the
twice as many connections to other regions, and each write whose leaseholder was marked as down asked another replica up to ten times a second. The offered rate rose to 13,400, losses kept nodes silent, and it never ended.

**Fewer packets**: 5,400 a second for the same load. `GetAsyncBatch` sends one packet per node and tick. Sampling pings share a packet with requests.
The ping for a silent node waits for the node's round trip too; before, most writes to another region caused one. Fewer packets alone only move the threshold, as the third column shows.

**Congestion control** (`client/congestion.go`) looks for a delay that every region in use has:

- The slowest tenth of the nodes' ping delays extends the failure timeouts, up to 3 s. So does a silence of all connections, unless a random node of some region answers a ping. One silent node, or region, is left as quickly as before.
- From 100 ms on, retries have a budget, and no second connection is opened. Redirects are free. Without congestion there is no budget, since a failover must repeat every read in flight.
- The median node's standing delay spaces each connection's writes. This is the only measure that raises the capacity, and the others keep the client alive until it acts. I did not measure the three separately.

Failed reads and follower hits in runs of 20 s; one run each, except the first row.

| Limit, queue, event | Before | Batches only | Now |
|---|---|---|---|
| 9,500/s, 2,000, stall of 1.5 s; three alternating runs | 12,229 to 13,299; 49 to 78% | | None; 100% |
| 5,400/s, 10,000, generator stopped for 2 s | 102,500; 27% | | None; 100% |
| 3,800/s, 2,000, stall of 1.5 s | | 123,787; 21% | None; 100% |
| 2,200/s, 300, so 18% loss | | 95,135; 16% | None, and 5 writes; 99.1% |

A paused node's longest read in the fault suite stayed at 0.6 s.

Corrections on the way:

- A ping behind 512 of the client's own reads measures the node, so it does not count. Only then could the estimate also delay refusals as `overloaded` without feeding on itself. Before that, 359 reads failed in the third row.
- Spacing removes the delay that it is derived from. With a half-life of 4 s, the client overran a limit of 3,800/s every 14 s, and reads waited up to 2.5 s each time. With 15 s the peaks fell from 2.6 to 1.2 and 0.6 s.
  The half-life grows only while the delay lasts, so a short delay is forgotten within a second. Clients of fewer than 32 nodes never space their writes for congestion.

The costs: a client that is cut off from every node finds that out after 3 s instead of 0.5 s. And a permanent packet limit shows as a sawtooth in the latency, with a p99 of 1.7 s in the first 70 s.

## A replica that has moved

A removed replica's refusal named no location, so each client's next read of that range went to the leaseholder, usually in another region. While two new nodes were filled,
the audit counted 2.2% of such reads. A voter is demoted before it is removed, so it already knows its replacement. The node now keeps the last descriptors of up to 8,192 destroyed replicas in memory, and puts them in its refusals.

That left 1%, and whole regions missed one range for 0.7 s. The cause was not in the client. When an order replaced several replicas, a new voter was swapped for any old one,
so a region had two voters and another had none until the next swap; losing that region then would have stopped the range. A new voter now replaces the one of its own region.

## A replaced replica in a cut-off region

The audit found a gateway that sent a bounded read to another region during a cut, although its own node had gained the replica. The first fix asked only that node,
and the documentation said that other such reads "can time out once". That was a guess, and too kind. With 1,200 ranges whose cached replica is on a dead node, the first read failed through both a gateway and a Go client.
The only refresh ran in the background after a whole round of silent nodes, one at a time, for 32 ranges; and it went on to the unreachable members, for 2 s each, because the local one marks its pages as outdated.

A bounded read now asks the nearest member once, and waits at most 500 ms for it. It does so when no replica is left to try, before its second attempt in another region, or before the first if its gateway has lost its liveness.
A scan then still failed in two of five runs under the race detector: it resolved its ranges in descending order, so each fetched its own page of 512. They now ascend.
The audit's new fault for this case then still failed 20 reads, each after 750 ms: the replacement had joined since the gateway fetched its topology, and the read passed over the unknown node. The reload now fetches the topology too.
One of three runs still failed, and its 128 first reads had all waited exactly 500 ms: the region's system member had been replaced as well, and the cached member list led the reload out of the region. I had seen those
 500 ms, and explained them wrongly as the time to find a node silent. A gateway now takes the members from its own node before each directory request, and a Go client asks its configured addresses in the region, which forward, before other regions.
Asking before every read that leaves the region was rejected without a measurement: while one node is down, all of its bounded reads would go through the directory.

## An entry that names a removed node

A removed node cannot refuse a read, so nothing told a client about its replacement: the first read of each such range left the region, and only its reply corrected the entry.
With 1,000 ranges and a decommission every 20 s, that was more than 1% of the audit's healthy reads. In another run a strong read took 2.7 s. Its entry was 42 s old, and the same client's reads with route `local`
were failing in a loop because their node was gone. I infer that they kept the one background refresh busy; the client logs nothing that would prove it.

A node is removed only once the directory lists no replica on it, so such an entry is certainly outdated. A call that is about to leave its region for a follower read, or that has no replica left to ask,
now reloads it once, with the 511 ranges after it (03e86b7). The same holds for an entry that names an unknown node. A node that is merely down causes no reload, for the reason above.
A client's first read after a removal can still leave the region, because only a failed connection makes it fetch the topology.

The background refresh stays. It serves the case with no evidence, where every cached replica is down or has moved, and there a fetch per call would send a failover's whole backlog to the system members.
A gateway's topology load before each directory request takes 0.27 ms with 450 nodes (one run of a temporary benchmark).

## Known costs

A strong or bounded scan asks every range of its interval for a timestamp before its first page, because the cursor fixes the timestamp for all pages. Taking the clock plus the clock bound
would avoid that, but strong reads would then depend on clock offsets. Asking only the ranges of the first page would miss acknowledged writes on later ones.
Over 250,000 ranges a gateway's first strong scan timed out after 5 s, and its second took 3.4 s, mostly 16 waves of one round trip to the farthest region. Larger waves would hold up
the store's thread. The remedy, not built, is one request per node that closes a timestamp for all its leases in a span.

A client learns that a node is unreachable only by trying it. In a demo's cut-off region, a gateway's first refusals took 2.0 s (a read) and 3.9 s (a write), and later ones 0.5 to 0.6 s.
