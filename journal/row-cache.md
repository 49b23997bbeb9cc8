# The row cache in segments, and reads in stages

This continues [the read path](read-path.md). Figures are from an 8-core AMD EPYC virtual machine whose host was shared: the same binary varied by up to 45% between minutes.

## Problem

In `steady`, a point read cost 1.5 µs before its system calls, of 4 µs that it may cost with its share of the writes. A cached row needed 2.6 times its size in `--memory`.
A cache miss or a scan over tombstones blocked its connection, and a read from before a key's first version always missed.

The floor of a read is its independent memory accesses: the index slot, the view, the bucket, the newest version, and for a written key a directory and the visible version.
Overlapped, one costs 60 to 100 ns here, mostly for the page walk. With decoding and the copy that is about 0.4 µs. The floor of a row is its 275 bytes, a timestamp and a slot.

## Design

| Change | Replaces | Its own gain |
|---|---|---|
| The view holds its span's keys and is found through the index slot; the closed timestamp changes in place. A batch of reads is decoded once and takes each step together, with one pin | Five pointers, two decodings, an allocation per applied write | `BenchmarkReadManyReplicas`, 83,000 replicas: 480, 783, 765 ns to 225, 223, 208 |
| A directory per written key: an array of timestamps and addresses, searched by interpolation, one step per round of the batch | Skew-binary jumps, whose path starts at the newest version and so is cold after every write | Finding the version in `steady`: 0.42 to 0.23 µs per read |
| Segments that are freed in any order, chosen by the cost-benefit rule of log-structured file systems. Writes and fills have separate heads | A ring, which at 90% occupancy has to move nine bytes of cold rows per written byte | A write in commits of 16: 732 ns at twice the data, to 340–520 ns at 1.3 times the data and 128 MiB (the new benchmark's skew differs) |
| A cache with room keeps 256 MiB of superseded versions | Filling the whole budget with them | Page faults in `steady`: 3.2% of the CPU time to none; largest node 2,233 to 1,637 MiB |
| A header of 24 bytes, and 16 slots per bucket | 48 bytes, and a table that had to stay 70% empty | 370 to 330 bytes of cache per row |
| The cache borrows the heap's unused budget | A fixed 40% | See below |
| A new key sets the end of its run's validity, and a run records its first write. A row can say that it has no older version | Removing the run | 15,000 scans behind appends: 15,197 engine reads to at most 400 |
| A fence hides a cleared span, while a task removes its rows | Reading the span on the store's thread | No read on that thread |

Together, without the loan: 161,000 to 201,000 reads per CPU-second in `steady` at 600,000 reads a second, and p99 from 14.7 to 7.4 ms (one run each, retention 10 s).
The read itself went from 1.57 to 0.76 µs, of which 0.43 are stalls of prefetch instructions. That is within twice the floor, and misses the aim of 0.6.
`BenchmarkMainJob` with 13.3 M keys reads in 272 ns and writes in 479, against 235 and 397 with 1 M.

### Memory

The heap's limiter lends the cache all of the heap's budget beyond its recent peak and 448 MiB, and takes it back before it raises the heap's limit. Freed segments return to the kernel.
A further row of 275 bytes then takes about 360 bytes of `--memory`, or 1.3 times its size, by calculation. A fixed part of over 1 GiB comes on top.

Three nodes with 13.3 M rows and 83,000 replicas each, `--memory 6656MiB`, 400,000 reads and 32,000 writes a second: at most 6,239 MiB resident, 13.22 M rows cached, and 0.1% of the reads missed.
That is 1.9 times the rows' size in all, where the former rule asked for 10.5 GiB. A read took 0.67 µs in the store. The load had left 2% of the rows uncached; the table now expands earlier, which was the suspected cause.

## Misses

A connection's goroutine reads only from the cache, and skips at most about 1,000 keys. Small gets that miss go to workers of the connection, in groups that share a system call.
Scans that miss get a goroutine, a queue and a gate apart from those of cached large reads.

3.9 M keys with `--memory 256MiB`, uniform, 20,000 reads and 1,600 writes a second, one run each:

| Build | Cores | Read p99, ms | CPU steal |
|---|---|---|---|
| 8f6abe5 | 5.04 | 139 | 7% |
| A new worker for each batch of misses | 4.22 | 12.0 | 9% |
| **A new worker only if the others are behind, and Pebble iterators that are reused until the next ingestion** | 3.75 | 5.9 | 0% |

The steal differs, so the gain in CPU time is uncertain. At 40,000 reads a second and 5 s of retention, the second build took 5.92 cores against 5.71, with p99 of 40 ms against 377.
There a miss cost 1.7 times as much as in 8f6abe5: it opened a table in every sublevel that the merges had left, which the reuse of iterators addresses.

## Scans

The target of 15 times etcd is missed, and a scan costs what it did. At 18,000 scans of 100 rows a second, with one processor per node, 8f6abe5 took 60 and 59 µs per scan, and this build 57 and 58.
Beside etcd, two runs gave 5.8 and 4.7 times (61 and 69 µs, the second with 13% steal).

The target allows 22 µs. System calls alone take 27: the write 12, the reads 6, and the poll with its wake-up most of the rest. The cache takes 17, of which finding the run is 4 and the copy 4.
Only larger batches per wake-up would lower the first part. A flat index of runs could save about 3 µs, and was not built.

Two regressions of this design were found and removed. Fills between short runs were still 30% of the CPU time ten seconds after scans began; a scan's miss now has the next 32 gaps loaded.
And a long scan counted its runs as skipped keys, and so ran twice.

## Wrong guesses

- Superseded versions were expected to be old when their segment is cleaned. Directories are not: a hot key's is still in use after 12 s, and freeing it at once made 4% of the 3 s reads miss.
  So a cleaned segment stays readable for 8 s. In a full cache, cleaning earlier after each premature free oscillated (0.7% misses). Reserving as many segments as were opened in the last 4 s gives 0.03%.
- An eviction that kept at most seven eighths of each segment dropped hot rows that were adjacent. The limit now applies on average.
- Prefetching one line of a bucket instead of two, or a whole row instead of its header, changed nothing: 298 and 206 ns against 316 and 209, and 285 and 207. The page walk is the cost, not the lines.
- Read-ahead looked free in a warm cache. Each rare miss started one, which sorted the write buffer: 2 to 5% of the CPU time. It now backs off while it finds its rows cached.
- Overwriting a row in place would avoid compaction, but only for values of one size, and readers would need to validate each copy. It was not built.

## A deleted row that stayed

Seed 60817161, one of 140,000 on bd6d898, had a leaseholder refuse a conditional write that its followers committed. Its cache still held a row that had been deleted six seconds before.
A snapshot that only adds newer versions had brought the tombstone. The background task listed the span's keys when it ran, and by then a merge had collected the key.
Each part was right by itself: the fault needed the background invalidation, partial snapshots and a late task together. The task's cursor is now opened at the commit.
