# The cost of a miss, and reads under a burst

## The problem

In the [second full-size run](full-size.md), a miss took 67 µs in the read path of a node without merges (5.4 CPU-seconds for 80,000), and its share of the submissions came on top.
A third of that was `preadv2`. The rest was spread over misses of the processor's cache: filters, the cache's vacant spans, and the searches of levels and indexes.

## The page cache

A file left the page cache only below one hit in 17. At full size the page cache holds at most a third of the data, and merges flush it. So over half of the misses went through it, and by the disk's byte counts most of those missed there too.
Each then allocated pages and notified the disk by itself, which took about 35 µs.

Raising the threshold alone would make a cold page cache that could hold everything fill 16 times more slowly, because only probes would fill it. So the probes are now a fixed sixteenth of the pages, and only they are scored.
Their hit rate is the one that the whole file would have. A simulation of uniform reads beside a first-in, first-out cache gave these percentages of hits and misses; the other reads bypass it.

| Share that fits | 10% | 30% | 45% | 60% | 80% |
|---|---|---|---|---|---|
| One hit in 17 | 8, 24 | 30, 61 | 45, 55 | 60, 40 | 80, 20 |
| **One in two** | 4, 13 | 15, 30 | 33, 39 | 58, 39 | 80, 20 |
| Two in three | 4, 8 | 11, 19 | 20, 23 | 40, 26 | 72, 18 |

I expected to keep all hits, with a subset of the files cached. Files change sides before their pages are read again, so up to half are lost. That costs up to a fifth more disk reads, of fewer bytes.
Two in three would save a little more CPU time, but cost half as many disk reads again where 60% fit. `cachestat` would tell a hit without starting a read, but needs Linux 6.5 and so a second path.

## Threads for a full queue

Once a block had waited 20 ms for the disk's queue, further misses were read on up to 128 threads. That takes three times the CPU time, so a node that was short of CPU time stayed in that state.
With 38% steal, such reads were 37 to 45% of the profile. Misses now wait for the queue, in the workers that already bound and refuse them.

## Smaller changes

- The filters of all sorted runs are one array per set of layers, with one hash per lookup. `SelectKey` still takes about 3 µs, nearly all for one line of each filter. **It showed no gain** on a node with few sorted runs; the full-size profile had 4% of a node in what it removes.
- The vacant spans have a key tree. They were 1.3% of a full-size node. The slice has none, so only a microbenchmark of the same idea exists: 475 instead of 1,213 ns with 25,000 spans.
- A loop ticks every 2 ms while it has only dense and slow members. Connections with one caller keep 1 ms, because no trial shows what a tick costs them.

## Measurements

One node, with `benchmarks/slice --nodes 1 --keys 2000000 --memory 800MiB --scale 0.333 --eviction-interval 15s --warm-up 15s --duration 14s`. No answer was wrong.
Three such nodes ran side by side on a 32-core machine, the old and the new build alternately. **Its steal varied from 0 to 39%, so only the first pair is comparable.** The 2 ms were a constant in these runs.

| Run; steal | Thousand reads per CPU-second, at 1 ms and 2 ms | Failed reads | Three times the load: the same; failed reads; p99 |
|---|---|---|---|
| Old; 38% | 20.3, 20.0 | 14,359 and 13,526 | 27.7; 673,806; 5 s |
| New; 34% | 34.8, 38.4 | None | 49.7; 11,147; 671 ms |
| Old; 39% | 20.1, 20.1 | 23,576 and 25,001 | 26.2; 723,017; 5 s |
| New; 0% | 39.3, 40.4 | None | 59.7; none; 14.8 ms |
| Old; 18% | 27.7, 32.3 | None | 43.6; 90,358; 5 s |
| New; 0% | 35.1, 42.1 | None | 60.8; none; 10.3 ms |

The longer tick gained 10, 3 and 20%, and in the 3% only its own period had a merge. It raised the median from 1.6 to 2.1 or 2.2 ms, and the p99 from 12.5 and 11.4 to 12.8 and 16.7.
The final rule, in three simultaneous pairs on four cores each of a busy machine: 45.5, 48.7 and 46.7 thousand instead of 38.8, 42.1 and 40.9. The median rose by 0.5 to 0.9 ms, and **the p99 from 12, 85 and 19 ms to 27, 107 and 25**.
Two pairs that ran at the same time, on four cores each of a busy machine, gave 41.8 and 40.9 thousand for the old build, and 45.9 and 51.5 for the new one at 1 ms. The changes were not timed one by one.

Without steal, lookups and submissions took 24 to 38 µs per miss at the normal load, and 35 and 42 µs at three times that. **So 35 µs is not shown**, and full size has more sorted runs and levels.
What remains at three times the load, per miss: 8 to 10 µs to fetch blocks; 6 to 7 for submissions; 4 to 5 for filters; and about 20 that are flat, and partly repeated by the second attempt.

## The burst at full size

The guess of one saturated loop was wrong: two of the three profiled nodes had 1.7 cores in their loops. The third had left its loops. Its round trips were delayed by up to 2.6 s, and it waited for a processor for 5 s per second.
The nodes that lacked CPU time mostly had over a core of steal, beside the tunnel. Two nodes refused most of the reads, as leaseholders of ranges whose followers lagged.

**Hits without a fault.** Of 845,000 remote reads in the second mix, 98% came from the one region in which a node lost 4.7 of its 8 cores to steal. The other regions had 99.8% hits and more. That is the policy working, so it is unchanged.

**Reads failed beside spare capacity** on nine machines: 127,000 in a burst in which no node refused any. One late check barred a distant node for 3 s while the client's region was overloaded, and with steal both were often barred.
In virtual time, with a local node at a fifth of the load and distant ones that stall for 150 ms every 1.5 s:

| Refused reads may ask a distant node that was slow | Failed, of 100,000 | Longest wait in the third second of a flood |
|---|---|---|
| Not for 3 s | 12,000 to 21,000 | 156 to 215 ms in 16 runs |
| Always, with its usual window | None | Up to 740 ms, and seconds on slower nodes |
| Always, with a window of 16 after each slow check | None | Over 250 ms in 7 runs of 16 |
| Unless it was slow for 300 ms | None in 59 runs of 60 | Over 250 ms in 5 runs of 60 |
| **Unless the client has failed reads for 600 ms** | None in 150 runs | Over 250 ms in 4 runs of 150, up to 363 |

With stalls of 250 ms the chosen rule fails about 100 reads, and in 3 runs of 150 as many as before. That also happened in one run of 240 with stalls of 120 ms. The queue that the excess builds delays pings, which raises the shared delay and with it the windows. Ignoring that delay, or those pings, did not shorten the waits.
None of this had run on real machines.

## Independent test

An independent tester (a model) found no wrong answer, and three faults. The tests of floods had been changed to repeat a measurement that exceeded its limit; they measure once again.

**A flood counted as the client's own delay.** A ping was ignored only behind 512 reads of its connection. One behind 300 raised the shared delay to 50 or 95 ms, which lengthened every permitted queue for seconds.
Pings of a node that has had a limit within the last second are now ignored. The table has 160 runs in virtual time per row; the old code's rare failures, up to 495 ms and 1.2 s, came in other runs.

| Variant | Longest wait in the third second: median, worst | A write with one retry: median, worst |
|---|---|---|
| Before | 194, 222 ms | 548, 686 ms |
| Rate of answers averaged instead of its peak | 204, 860 ms | 349, 578 ms |
| **Those pings ignored** | 156, 215 ms | 148, 430 ms |
| Both | 200, 226 ms | 160, 558 ms |

**Reads failed beside an idle node**, in 6 of 2,400 runs with stalls of 120 ms. A distant node that had stalled got few reads, so its window fell to one. When the other stalled next, a refused read had no target, and no budget for a retry.
A distant node whose last answers were on time now takes refused reads beyond its window, unless the overload is lasting. With stalls of 250 ms, 3 runs of 30 failed up to 452 of 100,000 reads, instead of 22 runs and up to 12,159.
Keeping an underused window from falling helped little (18 runs). Nine real machines had shown such failures in a burst; the fix has not run there.

**Each freed slot of the disk queue woke every waiting worker**, and new misses overtook them. Waiting sets now get the slots in order. With a simulated disk, one run each:

| Disk reads a second; waiters | CPU time per load | p99 |
|---|---|---|
| 10,000; 2,000 | 33 to 17 µs | 541 to 227 ms |
| 80,000; 2,000 | 19 to 8 µs | 102 to 64 ms |
| 80,000; 10,000 | 47 to 9 µs | 1,862 to 214 ms |

**The slice without steal**, with periods of 15 s after 15 s, alternately. "Before" lacks these changes, and also the contemporary ones to storage and admission, so the tick's own share is not isolated.

| Cluster | Thousand reads per CPU-second | p50, ms | p99, ms |
|---|---|---|---|
| One node, before | 34.7, 38.5 | 1.7, 1.6 | 9.3, 5.7 |
| One node, after | 42.6, 45.4 | 2.3, 2.2 | **15.0**, 6.8 |
| Three nodes, before (failed requests in each run; the last had 9% steal) | 26.9, 25.1, 19.2 | 1.8, 1.9, 1.8 | 299, 1,049, 5,001 |
| Three nodes, after (none failed) | 43.3, 36.0, 39.2 | 2.4, 2.2, 2.2 | **11.4**, **31.9**, 7.1 |

The median rises by about half a millisecond, as expected of the tick. Three runs of five miss the p99 of 10 ms, by more than the one millisecond that a tick adds.

**Faults.** Four nodes of 256 and of 128 MiB, with evicted files, served 2.8 M checked reads through kills, pauses, splits, replaced replicas, collection, expiries and deleted intervals.
A frozen and then killed node cost a read at most 129 ms. In a build whose disk reads hung for 12 s, no request failed, a read took at most 173 ms, and the node's cached reads at most 12 ms.
A real hung device was not tried, and short reads and I/O errors only through the existing tests.

**A period without writes** is a lack of CPU time, and older than these changes. Two single nodes shared three cores with their generators and other tests. The earlier build got 0.18 cores, and served no write and 149 reads a second for 20 s.
This one got 0.34, and served 756 writes and 37,000 reads a second; in another such run, 49 writes. Both failed reads with `not_closed`, so their stores fell behind. No profile was taken.
