# Threads on the write path

Three nodes stopped at 87,000 writes a second with most cores idle, and a disk read at apply stopped every range of a node.

## The limit is one thread

The load is a closed loop of 256-byte puts to 500 of 5,000 ranges on three nodes, without injected delay, for 12 s. That is too short for expiry.
Each node applies every write, so 500,000 a second leave its store thread 2 µs per write. The floor is about 0.5 µs: four copies of
300 bytes and some six overlapped cache misses. The machine has 32 cores and was shared, at a load average of 7 to 20.
Each row is one run, and other changes to the write path and the cache landed in between, so only the pairs isolate a change.

| Change | In flight | Writes/s | Store thread: µs per write, busy |
|---|---|---|---|
| History tables, reused log files | 8,192 | 164,000 | 5.8, 95% |
| Pooled writes and batched answers, with the direct leader and pacing | 16,384 | 268,000 | 3.5, 93% |
| Large messages sent from another thread | 16,384 | 264,000 | 3.1, 82% |
| The cache updated on another thread, and a log buffer that is kept: before, after | 16,384 | 226,000, 300,000 | 2.6, 79% after |
| The same build | 50,000 | 382,000 | 1.9, 71% |
| A pass ends after 2,048 writes: before, after | 16,384, on 8 cores each | 329,000, 360,000 | 2.3, 77%; 2.2, 79% |
| The same pair | 50,000 | 528,000, 535,000 | 1.6, 87%; 1.8, 97% |
| Whole entries prefetched, and the cache's buckets by its own thread | 50,000, on 8 cores each | 520,000 | 1.6, 81% |

Pinned to 2 cores each, the last build did 151,000 on that machine. The one before it did 249,000 on a quiet 8-core machine, and refused 1.5% as `overloaded`.
So 8 cores give 3.4 times the first figure and 2.1 times the second, which is the more credible. A node uses at most 3.8 cores.

## Stages, not shards

Shards would scale further, but each needs its own write buffer, checkpoint and part of the update to every peer, and a split
would have to stay within its shard. They were not built. Stages keep one state machine, and cost nothing under light load, because a stage takes only large tasks:

| Work | Leaves the thread from | Joined |
|---|---|---|
| The update of the read cache | 512 writes in a batch | Before views are published. The thread runs what the worker has not started |
| A message to a peer | 192 KiB | Never; later messages queue behind it |
| The callbacks of answered writes | 128 answers | Never |

- A stage alone left the thread idle for a quarter of the time. A trace showed the log waiting for the disk for as long: a pass applied its whole backlog before it
  started the next sync. Bounded passes overlap the two, but put fewer writes in an entry, so they gain 10% at one concurrency and nothing at another.
- A prefetch on the store's thread is wasted if another core uses the line. That of the cache's buckets was a tenth of the thread.
- The thread waited 9% of its time for the cache's stage. Finishing one batch's Readies during the next batch's update would hide that, and was not built.
- Writes still enter the store one at a time. In `steady` a socket read holds about one write, so a batch would have one element. Pooling removed their allocations instead.
- Delivering answers only at the end of a pass failed seed 57: a later apply of that pass had changed the voters that the acknowledgement counted. They now leave before each apply.

## Disk reads at apply

A condition and a request ID are evaluated at apply, on every replica. The options were:

| Option | Verdict |
|---|---|
| Evaluate on the leaseholder and replicate the result | Changes what old entries mean, and needs a lock per key |
| Warm the cache, then apply as before | A small cache can evict the row again, and request records have no cache |
| **Load the inputs into a map that belongs to the Ready** | Always makes progress, and also spares the commit of the whole batch before each lookup |

The load starts when the Ready is taken, so on a follower it overlaps the sync. A range applies nothing else meanwhile, so the map plus the
entries' own writes is exact. A cached condition starts no task. A request ID always does.
Finding such writes by decoding each entry twice took 5% of the thread, so their entries have a kind of their own. Tombstones of replicas, which a split reads, stay in memory.

One run each on a quiet 8-core machine. The first load is 6,000 uniform writes a second, half of them conditional, to 1.5 M keys in 512 MiB, with the tables dropped
from the page cache about twice a second. The second is 4,000 callers whose puts have a request ID, without injected delay.

| Reads at apply | Cold: longest plain put, p99 | Cold: cores | Request IDs: writes/s | CPU µs per write |
|---|---|---|---|---|
| On the store's thread | 289 ms, 233 ms | 1.84 | 75,000 | 57 |
| A goroutine and a posted task per range | 236 ms, 225 ms | 2.45 | 63,000 | 86 |
| **One worker per pass, and more behind a load that has waited for 2 ms** | 242 ms, 225 ms | 2.28 | 88,000 | 57 |

Cold conditional writes therefore cost a quarter more CPU time. This disk is fast, so the first row hides little. With the earlier, slower cache misses
the same load gave plain puts a p99 of 593 ms before this change and 241 ms after.
