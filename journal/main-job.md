# A third of the CPU: the total

The goal was three times the reads per CPU-second of 8f6abe5, once versions expire. **The median is 2.7, so it is missed.**

## Steps

`benchmarks/steady` on 8-core virtual machines. The steps were built side by side, and their rates differ, so compare only within a row. Most are single runs.

| Step | Its own gain | Entry |
|---|---|---|
| History by time | 83,006 to 117,635 reads per CPU-second | [History](history-storage.md) |
| Huge pages for the heap | 2 to 7% | [Huge pages](huge-pages.md) |
| A leader without a Raft node | 145,000 to 167,000 | [Direct replication](direct-replication.md) |
| The row cache in segments, and reads in stages | 161,000 to 201,000 | [Row cache](row-cache.md) |
| A client gathers its requests for 1 ms | 1.16 to 0.92 cores | [Wake-ups](wake-ups.md) |
| Reused log files | 4.0 to 2.4 disk bytes per byte, with the other steps | [Raft log](raft-log.md) |

## Total

8f6abe5 and bd6d898 alternately, at 400,000 reads and 32,000 writes a second, on three machines. No request failed.

| Machine | 8f6abe5 | bd6d898 | Ratios | Its CPU steal |
|---|---|---|---|---|
| First | 89,905, 82,253, 79,879 | 251,337, 174,847, 187,993 | 2.8, 2.1, 2.4 | 0, 3, 3% |
| Second | 88,763, 94,658, 94,624 | 289,907, 257,152, 289,414 | 3.3, 2.7, 3.1 | None |
| Third | 85,425, 86,497, 88,037 | 209,932, 316,489, 190,987 | 2.5, 3.7, 2.2 | 2, 0, 8% |

The new build varies far more than the old. Its four worst runs are those with steal: what is left is wake-ups and memory stalls, whose price follows the host's other load.
At 800,000 reads a second and a pacing interval of 500 µs, two pairs gave only 1.9 and 1.6 times. There 8f6abe5 failed 15,695 and 1.6 M requests, and so did less work.

## Stages and their floors

One node of the first machine's first run: 0.50 cores for 133,000 reads and 32,000 applied writes a second. The floors are estimates.

| Stage | Share | Cost | Floor | Basis |
|---|---|---|---|---|
| Point reads | 16% | 0.6 µs per read | 0.4 µs | [Its memory accesses](row-cache.md) |
| The rest of client connections, mostly sending replies | 11% | 0.4 µs per read | 0.2 µs | Copying 300 bytes through a loopback socket |
| The store's thread | 29% | 4.5 µs per write | 2.1 µs | [Cold memory and copies](direct-replication.md#floor) |
| Flush | 7% | 1.1 µs per write | 0.5 µs | One cold read, a checksum, a copy to the page cache |
| Merge | 5% | 0.7 µs per write | 0.3 µs | Reading that copy back |
| Scheduler | 13% | 2.0 µs per write | 0.5 µs | One wake-up per sync and per batch of requests |
| Log writer, peers' sockets, collector and the rest | 19% | 3.0 µs per write | 1 µs | 250 syncs a second of 90 µs, and two copies |

Only the reads are within twice their floor. The next steps are one encoding of an entry for the log, the peers and the rows, fewer hand-offs between threads, and shards.

## The customer's whole load

[History](history-storage.md#after-a-bulk-load) has the runs of the `dense` profile. 8f6abe5 has no figure there with 256-byte values: its data load took about 260 s instead of 85,
the load then kept 30 of the 32 cores busy, and my limit of 500 s ended the run before its report.
