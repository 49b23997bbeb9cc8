# Forming a cluster, and the memory limit

## Init on one disk

Writing the first state to five members needs a commit protocol: if the coordinator dies after one of them, `init` is refused and
there is no quorum. I did not build that. `init` creates the system group with one voter, on the node that was called, and the group
grows by its ordinary repair. Every other node joins by the same call as a later node, and gets its initial ranges in the reply.
The price is a second or two with one voter, so `init` and the first node's readiness wait for the group's full size.

Concurrent calls reserve the lowest address first, so one wins instead of all failing.

Rejected without building: letting an empty node learn its cluster from the peers that dial its address. It would let a node without
`--join` rejoin, but a new cluster that reuses a dead node's port would join the wrong one.

## The memory limit caused a collector spiral

The first version set Go's soft limit to a fixed share of `--memory`. In a demo of 450 nodes and 250,000 ranges each node got 143 MiB,
so 107 MiB of heap, and the system leader, which holds the directory, needs more. It spent about 60% of its CPU time in the collector, answered joins after
their timeout, and the cluster had not formed after 100 s. The logs blamed clocks, because late heartbeats were refused; the profile showed the cause.

Replicas and the directory cannot be evicted, so a limit below them only burns CPU time. The limit is now adjusted after every collection
to at least 1.75 times the live heap, and the node warns once when the live heap alone exceeds the budget.

With that, the same demo was serving and loaded after 24 s (one run, on a busy machine). Idle, the median node used 0.010 cores and 49 MiB, and
the busiest 0.105 cores and 214 MiB, so a node that holds the directory is far above the 100 MiB that an idle node should stay within.
`GET /v1/status` for all 450 nodes took 177 ms the first time and about 40 ms afterwards, and raised the answering node to 85 MiB.

## What --memory did not count

Three nodes with `--memory 128MiB` peaked at 120 to 264 MiB, depending on the load. Heap profiles at the peaks showed, in the order of their discovery:

| Cause | Size | Change (108c5da, ec339f7) |
|---|---|---|
| The plan had no share for the binary's pages below 256 MiB | 27 MiB | Subtracted from the heap's share |
| Without cgo, as in a release, Pebble's memtables and block cache are on the Go heap. The plan had them outside, and they raised the limit by 1.75 times their size | 16 to 22 MiB | Planned by build tag |
| The collector's headroom was 3/4 of the live heap, most of which has no pointers and costs nothing to collect | Up to 70 MiB | 3/4 of the scanned heap, at least 8 MiB |
| The request budgets had minimums that added up to 256 MiB | | A soft limit from the room left after each collection, which spares a lone request |
| Encoding buffers kept 4 MiB each after one burst | 15 MiB | Kept only while an eighth is used |
| Request records last a minute, whatever the write rate | 12 MiB after 15 s | A limit on the rate when the heap is nearly full |
| A follower whose sync took a second accepted all entries meanwhile, and applied them in one batch, in six copies | 551 and 617 MiB resident, in two of four loads | At most 1/32 of the budget between two syncs |
| A scan's rows from its first range were uncharged while it waited for the second | 40 to 57 MiB | Charged until the page is complete |

Peak resident MiB of the largest of three nodes with `--max-procs 2` and 300,000 values of 1 KiB, on an 8-core VM. The loads ran for 6 s each, in this order, once; the generator does not back off after a refusal.

| Load | 128 MiB: before, after | 256 MiB: before, after | Served per second at 128 MiB: before, after |
|---|---|---|---|
| Initial bulk load | 229, **159** | 263, 252 | |
| Closed-loop writes | 122, 116 | 204, 215 | 13,329, 13,029 |
| 150,000 writes a second offered | 289, **145** | 343, **268** | 11,265, 5,951 |
| Closed-loop reads: Go client | 177, 118 | 269, 240 | 130,046, 126,890 |
| gRPC | 217, 119 | 279, 240 | 34,423, 57,989 (with other changes) |
| HTTP | 214, 120 | 289, 240 | 22,354, 10,068 |
| 256 concurrent 2 MB scans: Go client | 182, 119 | 288, 241 | 199, 157 |
| HTTP | 262, 121 | 371, 241 | 123, 26 |
| gRPC | 263, 120 | 378, 241 | 141, 35 |

The bold peaks still exceed the budget, on one or two of the nodes. Later heap profiles showed why. In the flood, a follower falls behind and gets a snapshot of a range near the split size, which exists three times at once:
assembled (12 to 18 MiB), as a log record (21 to 23) and as a Pebble batch (up to 24). The limit on snapshots being received is 4 MiB, but spares a lone one. In the bulk load, the writes in progress exist as requests, entries, a log record and a batch.
On a shared VM (bef9acc), the largest node peaked at 127 to 131 MiB in the load, and at 181, 148 and 159 in the flood; with `--split-size 4MiB`, at 129 to 136, and at 140, 143 and 143. A real bound needs snapshots that stream to disk, which is not built.
At 128 MiB, the records of the write flood also held the next minute's writes to about 1,460 a second, of 2,000 offered.

Two attempts failed. With one soft limit for HTTP requests and responses, waiting requests filled it, no response fit, and scans fell from 54 a second to 1; responses now
have their own. And a headroom of half the scanned heap made the system leader collect 433 times while 450 nodes joined.

A minimum above 128 MiB would have been simpler, but that value was documented. The price of the bound is in the table: a node this small refuses load that it used to carry with more memory than it was given.

## An idle node's garbage

The dense profile divides the nodes' highest resident size in the idle period by the replicas, so it counts everything: the binary, Pebble, the directory and the collector's
headroom. The runtime keeps that headroom although an idle node takes minutes to fill it. A node that has served no request and allocated less than 4 MiB in a second now
calls `debug.FreeOSMemory`, again 8 s later, and whenever it has grown by a sixteenth (1987d79). Three nodes with 83,000 replicas each, on an 8-core VM:

| Resident KiB per replica | |
|---|---|
| 057199e | 7.62, 7.95, 7.58 |
| With the trim and the compact directory | 4.15, of which 2.4 live heap and 1.1 fragmentation |
| And with smaller buffers and the store's other changes (b6c6495) | 3.74, 3.73 |

## Four ways in which a start collapsed

Restarts of 450 nodes had taken 17 s once and 62 s another time. On 18 cores that other work also used, the old code had not started a new cluster after 230 s, which
left time to look. Each cause is work that grows when the cluster is slow.

**Late heartbeats** (a62a786). A node without liveness asked every seed for addresses once a second, each on a new gRPC connection, and the first seed is the leader. It woke all its replicas every 400 ms
and sampled them ten times a second: 10% and 5% of the machine. The leader had about 40,000 heartbeats queued, by the size of their allocations, and answered every copy, too late. Now a node announces only
after a failed dial, replicas sleep until the node can lead, and the leader keeps only each node's newest heartbeat, so a tick costs O(nodes) however late it is.

**Joins** (9d69704, 4866861). Each join scanned all 250,000 initial ranges on a goroutine of its own. They starved the leader's threads, timed out and came again; nodes waited over two minutes. With an index, a start took 76 s, in which
the leader used 44 s of CPU time and allocated 4.7 GB, much of it to decode ranges and encode them again. They now stay encoded, and the coordinator holds a join until it can answer.

**The launcher** (7d01bbb, cddc0db) asked all nodes for their status in every round. It now stops at the first batch with a node that does not serve. I could not show a gain: 200 nodes on 8 cores took 42 and 36 s to start and restart
before, and 59 and 46 s after, with other changes between the two builds.

**Campaigns** (b6c6495). Nine nodes with 250,000 ranges on nine busy cores had no lease after 30 s, with the store threads saturated. Once the queues exceed 0.9 s, each campaign is repeated in a new term before it
finishes. Postponing only those was not enough: 28,000 new leaders also retransmitted every 400 ms, and each such heartbeat created a Raft node on the follower. Both now wait for an estimate of the burst, 0.5 ms a campaign. That start took 44 s; a restart on those cores
still had not finished after 60 s. Three nodes with 83,000 replicas on 8 idle cores restart in 8.2 and 9.2 s, against 34.0 and 32.2 s. A window of campaigns in flight would need no estimate, and is not built.

**Together**, the gain is modest where the machine is simply too small. 200 nodes with 111,000 ranges on an 8-core VM, of which idling takes 3.3, alternating:

| Seconds | 057199e | f5caed6 |
|---|---|---|
| New cluster | 87, 86, 65 | 72, 56, 52 |
| Restart after SIGKILL | 70, 52, 49 | 64, 49, 56 |

The real profile ran only on 18 shared cores, of which idling takes 7 to 8. With most of them free (f2e1c8b), it started in 76 s and restarted in 13 s. With 5 to 10 taken by other work, it took 135 s once and had not started after 160 s another time;
the leader's own node was the last to become live. So the 60 s are not shown for a new cluster. One amplifier remains: under saturation every leader retransmits after 400 ms, and each heartbeat creates a Raft node on its follower,
which was 12% of all CPU time in a start of 200 nodes. The system group also changes its leader several times in such a start, as it did before.

## Bugs that the first end-to-end tests found

- Wiping one node's disk twice in a row left every range with four voters of which two were gone for good: the replacement had been promoted
  before the dead voter was removed. A dead voter now leaves first. The system group had the same window, which showed only later,
  on a loaded machine (4 of 15 runs; none of 24 after the same fix).
- With only its manifest missing, Pebble created a new database in the directory, and deleted the old tables as obsolete. A node that has joined now refuses to create one.
