# Merges beside the customer's whole load

## The problem

After the data load of `dense`, 116,577 writes failed while its generations were merged ([history](history-storage.md#after-a-bulk-load)). I guessed that unpaced merges filled the disk's queue.

A third of the profile on one 8-core virtual machine failed nothing, because that disk takes 1.8 GB/s. So I limited each node to 60 MiB/s with `disk_bytes_per_second`.
Then 548,253 writes failed, and no write had been slow. **The disk was low**: a merge kept its 3 GB of input until its end, and each of three nodes took half of the same free space.

## Slices

A merge now commits after each 8 write buffers of input, cuts those keys out of its inputs, and frees them. Its cursor no longer pins the tables that compactions replace meanwhile.

- The output stays one generation that grows. One per slice would turn a merge of 100 GB into an overload.
- An abandoned merge leaves that output beside the rest of its newest input, so a flush's number no longer orders the generations. Ties broken by number, by first key
  or by a count of cuts each failed on paper after a later join and a restart. A rank is now a byte string, which always has a value between two others.
- One merge ran at a time, so the flushes during a long one added up to an overload. Newer generations are now joined between two slices.

## One pacer

The former rule paused compactions when 2 MiB took over 10 ms, which is every disk below 200 MB/s, and knew nothing of the other writers.
Now each writer is charged its elapsed time, whatever it waited for, and all share half of the time. A checkpoint is charged and never pauses.

A third of `dense` at 60 MiB/s per node, with 200,000 reads and 40,000 writes a second, from the end of the data load. One run each:

| Build | Failed writes | Read p99 | Longest write | Largest engine | Generations |
|---|---|---|---|---|---|
| Before, 170 s | 548,253 | 5.2 ms | Refused | 6.7 GiB | Up to 36 |
| The pacer, 170 s | None | 3.4 ms | 615 ms | 4.6 GiB | 45 and rising: the large merge had not ended |
| Slices, and no pause after half of `--retention`, 200 s | None | 4.1 ms | 446 ms | 6.4 GiB | Up to 47, then 32 |

The second row only postponed the work, which is why a merge has a deadline. In the third the disks ran at their limit, and they became low just after the measured period: 24 GB is too little for this load.

## A paused compaction keeps everything

Slices were not enough. On the fast disk, an engine still grew from 5.0 to 7.5 GiB during its large merge, and 336,796 writes were refused for lack of space.
Pebble keeps all tables that existed when a compaction started, and beside an urgent merge the pacer gave that compaction 1 MiB a second.
A compaction now stops pausing once 256 MiB of removed tables wait for it.

The next run, of 160 s, refused nothing, and the largest engine had 5.8 GiB. But for 30 s the urgent merges and compactions raised the nodes to 4.8 to 5.3 cores, beside a generator of 2.4 on 8 cores,
and **read p99 was 213 ms** against 8.9 before. Urgent work has the same claim to the processors as reads, which is not solved.

## Work that was not needed

| Finding | Change | Gain |
|---|---|---|
| Snappy took a quarter of a flush, and saved about an eighth | Sampled blocks decide, and a generation must shrink by a quarter | In `steady`, with prefetches in groups, a flush fell from 1.20 to 0.93 µs per write. Disk bytes per byte rose by about 0.13, which I computed |
| The load left 30 generations. The next three caused a join of 2 GB, just before it expired | Expired generations count only in a backlog | Writing generations fell from 8.9 to 2.7 s of a node's CPU time |
| A partly expired generation was rewritten in each period | It waits, unless it is most of the input | That was an eighth of a merge. With the first row, a merge fell from 1.00 to 0.65 µs per write |
| At 20 writes a second, each sixth merge had Pebble rewrite a base of 244 MiB, which fitted its first level | That level has Pebble's default of 64 MiB instead of 256 | 244 to 38 MiB read in six periods; 2 MiB with 732 MiB of data |

The smaller first level costs `steady` one more compaction of its data load, and then less: over 16 merges, 198 MiB written per period against 214.
With the keys of one `dense` node, six periods wrote 8.2 to 8.8 GB with either size.

## What is left

- In `dense`, a quarter of those bytes are compactions. A merge writes 320 MB, which Pebble puts in its first level and, since that is smaller, compacts at once.
  A first level of 1 GiB would collect six merges, but rewrites every smaller base whole. The option cannot change while Pebble is open.
- A bulk load that spans several merges is compacted once, because their keys interleave.
- A flush's table writer, its sort and its copy to the page cache each take about a quarter of it.

In all, `steady` now writes 2.8 bytes to disk per byte instead of 2.55. Its window also holds a compaction that the earlier, shorter one missed.
While a load of 3 M keys was merged and compacted beside 20 writes a second, 20,000 reads a second had a p99 of 0.9 ms.

At full size on 32 cores, before the changes to joins and to paused compactions, the first 180 s took 11.2, 10.8 and 9.5 cores, with a read p99 of 7.4, 594 (at 16% steal) and 7.1 ms.
They refused 3,405, 1.9 M and no writes. The disk was not low, and I did not find the limit that refused the first. **The targets of 7 cores and 5 ms are missed in that period.**

## Yielding to the log

At six times the write rate, slow syncs degraded half of 30 nodes. An independent tester (a model) also saw refusals after a load on a limited disk, all from admission control, while an urgent merge and compactions ran.
Urgent writers never paused, so each took as much of a saturated disk as the log.

The log now reports the duration of each sync to the pacer. Above a mean of 20 ms, all urgent writers together get the time of at most one, and that and the deferrable share fall in proportion, to a quarter.
That floor matters: a bulk load's syncs are long by their size, and work that stopped for them would become an overload.
A checkpoint still never pauses. It writes no more than the log does, and writes would wait for a slower one. Snapshots keep their own rate limit.

One node loaded 3 M rows into 20,000 ranges, and then got 20,000 writes a second for 40 s on a disk limited to 18 MB/s, with `--retention 10s`. Only the pacer differs, in three alternating runs:

| | Refused writes | Write p99, ms |
|---|---|---|
| Before | 0, 0, 25,740 | 1,059, 904, over 5,000 |
| After | 0, 0, 0 | 226, 219, 222 |

The runs end before the load's merge does, so they do not show a disk that is too slow for good. Writes must then be refused.
