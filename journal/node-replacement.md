# Replacing a node

## The problem

A replacement ran at the fixed limit of 32 MiB/s per sender. Each large snapshot became a sorted run, which joins and an expiry rewrote, and a small one also passed through the log.
A window of 4 MiB allowed 60 MB/s at a round trip of 66 ms.

## Writing once

| Option | Result |
|---|---|
| Send the files | Not built. A table spans ranges, and has newer layers above it |
| Write the versions below the collection threshold to the base | Not built. Rows of the last retention period would still be rewritten |
| **Write the oldest version of each key to the base** | Chosen. Every read of the base already compares timestamps |

The base is below every fence, so this needs a span with no fence and no version. A node that has lost the same range within the retention period gets a sorted run as before.
A version that is newer than a range tombstone over it also stays out of the base, so the tombstones are sent first.
The remaining versions of all snapshots of one checkpoint share a sorted run, unless they are many.
The entries of the expiry index are ingested before their rows, and sweeps stay below them meanwhile.

## The rate

The limit follows the sum of two p99 values that a node already has: the time of a read in the store, and the wait of a goroutine for a processor. It does not see the kernel's run queue, or writes.

Three nodes of 640 MiB with 1.4 GB each ran on one quiet machine of 32 cores, with the files in the page cache and the phase `replace` of `benchmarks/large`. The runs alternated.

| | MB/s | Bytes written per byte | Read p99 in the first 5 s, over the usual one |
|---|---|---|---|
| Before (64eff02c) | 40, 39, 41 | 2.6 to 2.8 | 1.3 to 1.7 |
| f5139128 | 69, 182, 66 | 1.0 | 1.9 to 2.2 |

All three new runs began at about 220 MB/s. Two then fell to the lowest rate and stayed there. The likely cause is that the generator's verification, a heavier load, had begun.
So a delay that outlasts three halvings now becomes the usual latency. The table precedes that change.
The windows allow a sender 20 MiB per round trip at this memory: 320 MB/s at 66 ms, and 140 at 146 ms.

## The slowdown after five seconds

That explanation was wrong: the slowdown remained. A trace of each sender, once a second, with 3.9 GB in 1,000 ranges and `--memory 256MiB`, showed this:

| Sender | At first | After about five seconds |
|---|---|---|
| 66 ms from the new node | 117 MiB/s, a full window | 15 to 46 MiB/s, with an empty queue |
| 146 ms from it | Nothing sent | Nothing sent, one offer in flight, and 150 to 170 requests queued |

The trace was the same with a lowest rate of 2,000 MiB/s. The new node refused each offer of the far leader, and asked the near voter for that range.
So the far sender's window stayed at 64 KiB, which admits one offer per round trip: 7 ranges a second. All 128 assignments that the new node may have ended up in that queue.

| Option | Result |
|---|---|
| Offers ignore the window | Rejected by reasoning: on a slow link, many accepted transfers would each wait too long for a turn |
| The leader names the sender | Not built. It needs a new message |
| **Each refusal allows one more concurrent offer, and an acceptance halves their number** | Chosen. That replacement took 28 s, where earlier runs had not ended in a minute |

## The invalidation of the cache

With `--memory 640MiB` it took 31 s, although the windows were larger. Up to 30 complete snapshots waited on the receiver, whose one invalidation task used 0.9 cores.
That task reads every key of an installed snapshot, to remove its row from the read cache. Now four tasks do that, and fences are still lifted in order.

The run after that change also took 31 s. It was timed from the loss of the node, whereas the earlier two omitted the first 5 s, so the gain is at most those. Each figure is one run.
Invalidation took 1.6 cores, or 58% of the receiver's CPU time, and writing the tables 21%. In the last seconds only the near sender had ranges left. It sent 137 MiB/s, and 11 to 16 complete snapshots still waited.

| Option | Result |
|---|---|
| Skip it if storage had no key in the span | Wrong: the cache also holds rows for absent keys, and a read-ahead can load a stage's base before its publication |
| Sweep the cache instead of the snapshot | Not built. Each sweep would take seconds at 64 GiB |
| **The cache admits no row outside the spans that the node had at its start, until a commit changes them** | Chosen. The same tasks now take 9 to 19% of the receiver's CPU time in its first seconds, in which they fill the cache |

## Few senders in a large cluster

On 30 machines only three to five nodes sent at once, each at about 2.9 MB per round trip. A plan gave each group of ranges a batch in turn, but always in the same order,
and every plan after the first has only a few assignments to give. So the first groups got them all. Now the leaseholders with the fewest assignments come first.
In the planner's test, ten senders stay active instead of two. The effect on the rate was not measured with this change.

## Several connections

With Linux's default limits, a connection carried 2.9 MB per round trip. `--simulated-round-trips` hides that, because it delays messages before the socket.
So these runs used a TUN device that delays packets by 66 ms per round trip, with an MTU of 9,000.

| Option | Result |
|---|---|
| Larger socket buffers | Not possible without changing the machine's `wmem_max` |
| One connection per transfer | Not built. A sender has only one or two transfers of large ranges at a time |
| Chunks take the connections in turn | Rejected by reasoning: at a low rate each connection is idle between its chunks, and starts slowly again |
| **A large chunk takes the first connection without a backlog** | Chosen. A slow link has small chunks, and so keeps one connection |

Three nodes of 640 MiB held 10 M rows, under 10,000 reads and 4,000 writes a second. Each row is one run, with 128 assignments per node. The run of the previous release did not end within its time limit, so the changes have no separate gains.

| Network | Ranges | Growth of the new node's directory, once steady | From the start of the node to the end of the decommission |
|---|---|---|---|
| Delayed packets | 56 | 310 to 336 MiB/s, after three seconds | 12.7 s |
| Simulated round trips | 56 | 309 to 332 MiB/s | 10.9 s |
| Simulated round trips | 700 | 239 to 259 MiB/s | 13.1 s |

The receiver used 2.6 to 3.2 cores, half of them to write tables. One sender used 1.0 to 1.5 cores to read them.

A learner that needed a second snapshot waited behind all first snapshots of its sender, which could explain the waves on 30 machines. It now goes first. That effect was not measured.

## What remains

The phase `replace` had measured 124 MB/s at commit db19698d, with a read p99 of 1.2 times the usual one. [Its rate has doubled](../docs/benchmarks.md), but that p99 now misses its target.
The cause was not traced. The throttle ignores latencies below 1 ms, and does not see the time that a read spends outside the store.
On an overloaded machine, with 60 ranges, one run reached 119 MB/s, and its p99 rose from 6.7 to 25.6 ms.

The roofline is the disk: `dd` would take 11.3 of the run's 15.5 s. The steady rate with large ranges equals that of `dd`.
The rest includes the kill, the deletion and the start of the node. Small ranges moved at about 60 a second, probably because each holds one of 128 assignments for two seconds. A higher bound was not measured.

## Small ranges

With ranges of half a megabyte, 128 assignments moved 150 ranges a second, whatever the disk. A fixed bound of 2,048 would queue a repair behind minutes of rebalancing when ranges are large.
So a node's bound is now the number of its assignments that have finished in the last four seconds, from 128 to 2,048. A sender may have 256 transfers instead of 64.

Three nodes of 8 cores and 3 GiB ran in tmpfs on a quiet machine, under 20,000 reads and 1,000 writes a second. The builds alternated, and the new one had other changes too. Rates count from the new node's start.

| Data | Before, MB/s | After | Its best second | Bytes written per byte |
|---|---|---|---|---|
| 1.6 GB in 3,300 ranges | 65, 64, 60 | 149, 144, 125 | 384, 328, 363 | 1.05 |
| 3.6 GB in 100 ranges | The runs timed out before it | 326, 292, 334 | 1,158, 817, 846 | 1.01 |

Both miss 800 MB/s. These runs are mostly their ramp: the bound takes about six seconds to grow. With large ranges the rate also fell to about 100 MB/s for three seconds, probably because the throttle saw delayed reads.
The highest p99 of a second went from 2 or 3 ms to between 4 and 6. The new node spends 15 CPU-seconds per GB of small ranges, a quarter of it to fill its cache.

## The split size

A terabyte was about 90,000 ranges at 16 MiB, and is a quarter of that at 64 MiB. History counts an eighth: it leaves, and a range does not.
The default stays at 64 MiB: about 22,000 replicas are a tenth of what one node has been tested with, and such a range moves in a fifth of a second.

A measurement read the whole range: at each split, and on every replica after each 64 MiB of writes.

| Option | Result |
|---|---|
| Count live bytes exactly | Not built. Each write or merge would have to read the row that it replaces |
| The size of the tables alone | Not built. Compression and uncompacted rows make it wrong by any factor |
| Bisect the keys into 16 or more segments by the indexes, and read 128 KiB of each | Up to 21% too high, where the compression changed within a segment |
| **The same, but read all of a segment whose density differs from the next one's** | Chosen. It reads 4% of a uniform range of 64 MiB, and up to 25% of an uneven one. The error was at most 2.5%, plus the recent overwrites |

The figures are those of `TestEstimateOfASpanIsNearItsMeasurement`. Request records, and a range of which over an eighth is recent, are still read whole.
