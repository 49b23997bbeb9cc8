# The write path, second pass

The [main job](main-job.md) was at 2.7 times the release, and the highest mix was far below its target of 3 M reads a second.
The plan was one encoding per entry, fewer hand-offs, and shards. The profiles pointed elsewhere.

Unless stated, figures are single runs on an 8-core virtual machine whose host was shared. The cost of one build rose from 1.46 to 1.97 cores within ten minutes,
so only runs side by side, and shares of one profile, show a difference below a third.

## Copies are not the cost

An entry was already encoded once. What follows are copies of that encoding, or of its value:

| | Copies | Allocations |
|---|---|---|
| Leaseholder | 9: request, entry, log block, two messages, two frames, write buffer, read cache | 1, the entry |
| Follower | 4: entry, log block, write buffer, read cache | 1, the entry |

In a `perf` profile with 132,000 samples they were about 1% of a node's time together. Sharing one buffer could not gain more, and would keep a whole message
alive for each range's last entry, so it was not built. No line of the store's thread was above 0.9%, and the highest were all waits for memory.

| Change | Gain |
|---|---|
| Messages and log blocks grow through the pool, or by doubling | Their growth was 25 to 33% of all allocated bytes |
| The heap profile samples every 4 MiB | Its stack traces were 0.5% |
| Entries and proposals in a queue that does not move its elements | Not measured alone. Those arrays were about 1.5% |
| Prefetches are issued in batches, and an entry is prefetched only once it is committed | Side by side: prefetching 1.25 to 1.09 s, and the thread 5.03 to 4.89 s |
| Staging a few retry records in the replica; not built | It would save 0.6%, and add two cache lines to each of the replica's 3.7 visits per write |

## One processor for the main job

With `--max-procs 1`, three nodes took 2.01 cores instead of 2.49, but flushes then gave reads a p99 of 30 ms. The node already had a mode with one processor
and [one more per long task](wake-ups.md), and the main job never stayed in it, because each flush exceeded the threshold.
The time of long tasks no longer counts towards expanding. Side by side, that gave 263,715 reads per CPU-second against 243,457.

- A trace then showed reads waiting for 10 to 18 ms behind `io_destroy`, `madvise` and `unlink`. The runtime takes a processor from a blocked system call only when its monitor wakes. These are long tasks now.
- A new segment of the log was one too, briefly. But changing `GOMAXPROCS` waits for a running collection, and no sync may.
- I first left intervals with a long task out of the decision to shrink. Paced merges then began to last a whole retention period, so one node never shrank and the others kept an idle second processor,
  which costs as much as five. A pause now returns its processor, and shrinking goes by the whole load.
- The price is read latency: p99 was 3.6 to 4.5 ms on one processor, against 3.0 ms. On a slow host the load exceeds the threshold, and the gain is lost.

## Periods

The fixed costs of a period (a sync, two to four messages, a reply per connection, their wake-ups) are about a fifth of the main job.
A write waits for up to one period on the leaseholder and one on the follower.

| Period | Peer messages/s | Write p50 / p99 beyond the round trip, ms |
|---|---|---|
| **4 ms** | 1,059 | 9.9 / 16.1 |
| 5 ms, with 3% steal | 884 | 12.1 / 28.3 |
| 6 ms | 772 | 11.6 / 21.7 |

The limit is 20 ms, so the period stays. By calculation, 8 ms on the leaseholder and an immediate sync on the follower would save a third of those costs with three nodes,
and triple the syncs of a node that is the near follower of six.

## Read latency at the highest mix

At 1.6 M reads a second, read p99 was 5.2 to 5.6 ms with 20 of 32 cores idle.

| Cause | Evidence | Change |
|---|---|---|
| No thread polled the network during a pass of the store | In a trace, the longest gaps of a client's goroutine, 7 to 10 ms, matched passes on the log writer's goroutine. A thread that leaves the poller with one goroutine wakes no other | A pass borrows a goroutine only if there is one processor |
| Callers waited for the connection's mutex, once per read | The generator's three pacers ran 26,000 times a second, for 6,000 ticks | A batch queues its reads in groups |
| Each of four connections gathered for 1 ms | Each was below the rate at which gathering ends | The rate to the node decides |
| The kernel wakes a thread on a busy core beside idle ones | `perf sched`: 1% of the wake-ups waited over 1 ms, four in five of them with a core idle. A read crosses about five | None |

On a quiet 32-core machine, three runs each of bd438db and of 038edb2, which has only the first of these changes beside other work:

| Reads/s | bd438db: read p99, ms | 038edb2 | A second, light client at 038edb2 |
|---|---|---|---|
| 1.6 M | 4.8 to 6.7 | 4.0 to 4.6 | 2.1 to 2.5 |
| 3 M | 9.7, 15.5, 334 | 9.0, 10.9, 32 | 3.3 to 4.0 |

So over half of the tail at 3 M was in the loaded client, which the next two changes address. With 1 M reads a second to one node they gave 3.2 and 2.2 ms against 3.1, which shows little.
Without the borrowed goroutine, closed loops of 16 to 64 callers are as fast as with it, in three alternating runs each.

## Writes alone

A closed loop of 2,048 callers is bound by latency, not by cores: two periods and two syncs take about 10 ms. The period now shrinks once it holds enough writes.
Three nodes and the generator on one 8-core machine, with the data on tmpfs:

| Writes per period, at most | Writes/s | CPU µs per write |
|---|---|---|
| No limit | 164,000 | 25.4 |
| **512** | 191,000 | 24.6 |
| 256 (fe1f448, removed in 663f789) | 180,000 | 29.4 |

On the disk, with up to 8% steal, the three gave 126,000 and 176,000; 144,000 and 161,000; and 119,000 and 129,000. So the evidence for 512 is weak.

With 32,768 callers the machine was saturated at 224,000 writes a second, and refused 0.8%. Flushes and merges were 42% of a node's time and the store's thread 23%, or 1.6 µs per write.
That thread would therefore stop at about 630,000 a second. **Shards were not built**, and three times the rate of two cores is not shown.

## Total

`steady` at 400,000 reads a second, alternating, with the other work on reads and storage. The host was slow: the same bd438db had done 274,161 before.

| Reads per CPU-second | First pair | Second | Third |
|---|---|---|---|
| bd438db (steal) | 175,334 (6%) | 173,598 (2%) | 216,612 (0%) |
| f6260f3 (steal) | 238,310 (3%) | 204,321 (6%) | 213,124 (2%) |

By the scheduler's share, the profiled node was mostly on one processor only in the first pair. Per applied write there:

| Stage | bd438db | f6260f3 | Floor |
|---|---|---|---|
| The store's thread | 7.0 µs | 5.4 µs | 2.1 µs |
| Scheduler | 3.4 µs | 1.5 µs | 0.5 µs |
| Log writer and peers' sockets | 2.5 µs | 2.1 µs | 1 µs |

The floors are those of a host that was a third faster. As measured, **no stage is within twice its floor**. What remains is spread over dozens of cache misses per write and the system calls of each period.

`benchmarks/peer` on that machine, with 2 cores per node and two runs per cell:

| Build | CPU µs per write; etcd's | Ratio | Mix: the rate that the search found, and the ratio there |
|---|---|---|---|
| 3f36275 | 21.3 and 24.1; 175 and 215 | 8.2 | 109,000 reads/s, 20.9 |
| f6260f3 | 20.9 and 21.3; 218 and 234 | 10.4 | 24,000 reads/s, 7.3 |

Both mixes miss the target of 40. With steal, the search's trials exceed 5 ms and it ends at a low rate. Below 2,500 writes a second a local cluster has no period,
so nearly every write has its own syncs and messages: 24,000 reads and 2,000 writes a second took 1.3 cores, about as much as 390,000 and 31,000 did in a short trial.
