# Routing in the client

## Problem

A client, and every node as a gateway, must find one of 250,000 ranges on one of 450 nodes for each of 1.5 M requests a second, leave a failed node quickly,
come back to it, and never apply a write twice.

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

## Known costs

A strong or bounded scan asks every range of its interval for a timestamp before its first page, because the cursor fixes the timestamp for all pages. Taking the clock plus the clock bound
would avoid that, but strong reads would then depend on clock offsets. Asking only the ranges of the first page would miss acknowledged writes on later ones.
Over 250,000 ranges a gateway's first strong scan timed out after 5 s, and its second took 3.4 s, mostly 16 waves of one round trip to the farthest region. Larger waves would hold up
the store's thread. The remedy, not built, is one request per node that closes a timestamp for all its leases in a span.

A client learns that a node is unreachable only by trying it. In a demo's cut-off region, a gateway's first refusals took 2.0 s (a read) and 3.9 s (a write), and later ones 0.5 to 0.6 s.
