# Where the time goes on the slice

The slice is one node's share of the [full-size job](thirty-machines.md), on three nodes of one machine. This table follows the first changes after release 0.6:
[asynchronous reads](asynchronous-reads.md), [merges by size](write-amplification.md), [reads that stay in their region](reads-in-region.md) and [cheaper replication](frames.md). Those entries have each change's own gain.
The full-size run has not been repeated.

**Method.** `benchmarks/slice --warm-up 40s --duration 25s --variants points,nearest-only`, with commits 9720c0a7 and 8e53c6fb alternately, three runs each, on an otherwise idle 32-core AMD EPYC virtual machine without CPU steal.
The three nodes share one disk. No answer was wrong, in 117 M checked reads. Three later commits changed the retries of refused reads, and one the misses of busy connections; they are not in these figures.

| Measure | Release 0.6 | Now | Target or limit |
|---|---|---|---|
| Reads per CPU-second | 25,400, 24,900, 24,900 | 38,400, 34,900, 38,000 | **Missed:** 50,000. The limit is about 85,000 |
| Follower hits, % | 91.7, 92.7, 93.4 | 100.00, 98.88, 99.99 | 99.5; **missed once** |
| Failed reads of 3.75 M | 0, 6,641, 2,104 | 0, 2, 0 | None; **missed once** |
| Read p50, ms | 1.9, 1.9, 1.7 | 2.4, 2.4, 2.4 | |
| Read p99, ms | 152, 172, 156 | 10.0, 273, 10.8 | 10; **missed** |
| Write p99, ms | 303, 287, 308 | 263, 786, 270 | |
| Cores of the three nodes | 5.9, 6.0, 6.0 | 3.9, 4.3, 3.9 | |
| Cache misses a second | 30,300, 29,200, 30,000 | 28,500, 29,400, 28,500 | |
| Disk MB/s read | 760, 776, 799 | 502, 441, 534 | |
| Disk MB/s written | 454, 439, 470 | 384, 344, 428 | 37 are replicated |
| Then with `nearest_only`: reads per CPU-second | 30,800, 30,500, 30,300 | 42,100, 46,200, 47,600 | |
| Its read p99, ms | 11.8, 24.5, 16.5 | 6.6, 6.0, 5.8 | |

The second load runs a minute later on the same cluster, with a warmer cache and after the load's compactions. So the ratio of the two p99s says little about the route; the variants must alternate for that.

| Share of the first node's CPU profile, % | Release 0.6 | Now |
|---|---|---|
| Workers for misses | 46 to 49 | 5 to 11 |
| Connections, which now include most misses | 5 to 8 | 37 to 45 |
| Compactions | 10 to 13 | 6 to 10, in the two runs that listed them |
| Event loops, mostly the store's thread | 7 to 10 | 11 to 12 |
| Scheduler | 5 to 6 | 7 to 8 |
| All samples of 19 s, in CPU-seconds | 35 to 36 | 21 to 26 |

## What it shows

- **The gain is 1.5 times, not 2.** Reads still take half of the CPU time, and one in five misses the cache. What is left there is the lookups themselves, and the loop for sockets and disk that is not built.
- **The disk writes ten bytes per replicated byte**, because this period still has the merges and compactions of the load. Cheaper bulk loads and sorted runs in plain files are the next steps for that half.
- **The median read is 0.5 ms slower**, which is what loading the misses together costs.
- **The second run's tail was not traced.** Its writes were late too, its disk moved fewer bytes, and workers took twice their usual share, which fits a stall of the shared disk.

## With ten generators, after the second redesigns

This table follows [the loop for sockets and disk](tick-loop.md), [block files](block-files.md) and [rounds of writes](write-rounds.md). The load now comes from ten processes, like a node's at full size.
That costs release 0.6 two thirds more CPU time than one process did, so the figures above are not comparable with these. The gain with one generator was not measured again.

**Method.** `benchmarks/slice --warm-up 35s --duration 20s`, with commits 9720c0a7 and c3c47f3c alternately, three runs each, on an otherwise idle 32-core AMD EPYC virtual machine. Each build ran its own generators.
The first run of 0.6 had up to 14% CPU steal, and the others at most 1%. No answer was wrong, in 48 M checked reads.

| Measure | Release 0.6 | Now | Target or limit |
|---|---|---|---|
| Reads per CPU-second | 14,600, 14,700, 15,400 | 33,600, 32,200, 32,400 | Twice 0.6: met, at 2.1 to 2.3 times |
| Follower hits, % | 92.4, 95.8, 99.96 | 100, 100, 100 | 99.5 |
| Failed reads; failed writes | 53,739, 3,448, 0; 76,298, 37,739, 0 | None | None |
| Read p50, ms | 1.4, 1.2, 1.2 | 1.8, 1.9, 1.7 | |
| Read p99, ms | 5,001, 363, 11.3 | 6.1, 6.9, 10.7 | 10; **missed once** |
| Cores of the three nodes | 10.1, 10.2, 9.8 | 4.5, 4.7, 4.6 | |
| Cache misses a second | 27,200, 29,700, 29,200 | 29,500, 29,500, 29,700 | |
| Disk MB/s read; written | 672, 585, 804; 278, 171, 381 | 366, 361, 444; 272, 261, 345 | 37 are replicated |

| Share of the first node's CPU profile, % | Release 0.6 | Now |
|---|---|---|
| The loop, with its reads, misses and sockets | | 57 to 69 |
| Scheduler | 14 to 21 | 4 to 7 |
| Long background tasks, such as merges | 3 to 7 | 11 to 17 |
| The store's thread | 2 to 4 | 4 to 6 |
| System calls, in all of these | 34 to 43 | 36 to 40 |

The period still contains the merge of the load. Of the loop's share, submitting disk reads is only 4 to 7 points; the rest was not broken down.
