# Scans, memory per row, and prefetches that overlap

This continues [the row cache](row-cache.md). Figures are from an 8-core AMD EPYC virtual machine on a shared host, where one binary varied by up to 50% between minutes.
`BenchmarkMainJob` ran on a 32-core machine beside other work, with the variants side by side.

## Prefetches

A point read cost 0.57 µs in `steady`, most of it in prefetch instructions. A C loop that prefetches 32 random lines of 256 MiB pays 13 ns for each, and `BenchmarkMainJob` paid 58.
The difference is the code between two prefetches. One that misses the TLB stays in the instruction window until its page walk ends, and a bucket's search with its mispredicted branch fills that window.
So only a few walks overlapped. `prefetch.Batch` collects a step's addresses, and a loop of four instructions issues them.

| Change | Measure | Before | After |
|---|---|---|---|
| `prefetch.Batch` for buckets, rows, directories and views | Prefetch stalls, share of the benchmark | 28% | 10% |
| | A read in the benchmark, ns | 255, 258 | 224, 185 |
| A write prefetches the end of its segment and of its directory. Each atomic store waited for the copy before it | A write in the benchmark, ns | 417 to 518 | 319 to 365 |
| One slow window no longer suspends the client's gathering | Writes of a simulated client whose rate dips every 730 ms | 82,100 | At most 60,000 |

In a node, the gain for reads is within the noise. Single profiles of `steady` gave 0.57 µs before, and 0.43 and 0.65 after. So I ran bd438db and e7d02b2 at the same time on one machine, twice,
each with 300,000 reads a second. A read took 0.69 and 0.28 µs before, and 0.56 and 0.34 after. A write's update of the cache took 0.63 and 0.42 µs before, and 0.46 and 0.31 after.

The table's last change was found by counting a connection's packets in `steady`: 900 to 3,200 a second instead of 1,000. Callers that wait for replies slow down in the first window, so only that one is judged now.
Sending the replies still costs about 0.4 µs per read. Nearly all of it is the system call of a batch and the wake-up of the client, not the bytes.

Prefetching a whole row instead of its header was again no gain (234 against 222 ns). A table sized to the rows, 13 MiB instead of 170, would save about 10 ns by the C loop, and was not built.

## Scans

The floor is a C program that sleeps in `read`, copies 28,900 bytes per scan from random places in 300 MiB, and writes them to a loopback socket. CPU time per scan, two runs:

| Scans per wake-up | Without the copy, µs | With it |
|---|---|---|
| 1 | 48, 53 | |
| 12, in writes of 3 | 10.3, 11.4 | 12.9, 14.4 |
| 12, in one write | 8.8, 9.5 | 11.5, 13.2 |

etcd takes 200 to 400 µs, so the target of 15 times is 13 to 27 µs. It is out of reach without batches, and close to the floor with them.

| Change | Its own gain |
|---|---|
| A scan counts as up to 11 requests, so a connection with about 5,000 scans of 100 rows a second gathers them | 34 to 38 µs to 23 to 24, at 36,000 scans a second. The median latency goes from 0.4 to 1.2 ms |
| A scan prefetches the next 32 rows while it copies, runs omit their keys' common prefix, and a row on the wire has a fixed header | Together 24.6 to 25.5 µs to 23.4 to 23.9. A run takes 15 instead of 31 bytes per key |

`peer --rows scans`, with one core per node. Its search lowers the rate when the host's noise breaks the p99 bound, and a lower rate means smaller batches:

| Build | Rate | µs per scan | etcd, µs | Ratio | Most CPU steal |
|---|---|---|---|---|---|
| bd438db, which gathered from 10,000 scans a second | 35,400 | 20.7 | 269 | 13.0 | 5% |
| After | 18,700 | 30.6 | 268 | 8.7 | 18% |
| After | 34,300 | 22.1 | 240 | 10.9 | 3% |

**The target is missed, and at equal rates a scan is less than a tenth cheaper than in bd438db.** The searches' steps at 49,000 to 82,000 scans a second cost 18 to 21 µs, and the closed loop rose from 42,000 to about 80,000 a second.
Of 23 µs, the write system call takes 9, as in the C program. Finding and copying the rows takes 9.5 against its 3, of which 2 are the B-tree of runs. The rest is the wake-up and the read.
In one run at 54,000 a second, with 8% steal, the generator used all its cores and half of the scans failed. I did not find out why it did not recover within those 5 s.

A scan is 5 µs in a microbenchmark, and about 9 in a node, whose caches the kernel's copies empty. These changed nothing beyond the noise, and were dropped:
reply buffers of 512 KiB, groups of 8 or 16 rows, one copy for a row's key and value, and a B-tree of degree 64.
Sending from the cache with `vmsplice` would save the kernel's copy. It was not built: a segment could be reused while a socket still refers to it.

## Memory

One node with 1,000 ranges is loaded with rows of 275 bytes. It then takes 300,000 uniform reads and 24,000 writes a second for a minute.

| Build | `--memory` | Rows loaded | Cached after the load | After the minute | `--memory` per cached row | Most resident |
|---|---|---|---|---|---|---|
| Before | 8 GiB | 22.3 M | 21.11 M | 20.54 M | 1.48, then 1.52 times its size | 7.73 GiB |
| After | 8 GiB | 22.3 M | 22.30 M | 21.56 M | 1.40, then 1.45 | 7.79 GiB |
| After | 12 GiB | 33.6 M | 33.42 M | 33.57 M | 1.40, then 1.40 | 11.18 GiB |

The later runs wrote to other ranges every 15 s, which leaves garbage in four times as many segments. About 1.2 GiB is fixed: the block cache, the write buffers and the heap's reserve.
So 1.4 holds from 8 to 12 GiB on, and a node with many replicas needs more.

| Change | Gain at 8 GiB, by calculation |
|---|---|
| A version without an older one has no link: 296 instead of 304 bytes | 170 MiB |
| The heap keeps 320 instead of 448 MiB for requests | 128 MiB |
| The margin of a large budget is 64 MiB and a 128th, not a 32nd | 128 MiB |
| A full bucket overflows into its neighbour | No memory. Misses in the benchmark at 13.3 M rows went from 0.011 to 0.001% |

A reserve of 20 segments instead of 50 kept 1% more rows, and raised the misses of a nearly full cache from 1.4 to 3.8%. A table of a 24th would lose 0.03% of the rows. Neither was kept.

### A nearly full cache lost its recent versions

Measuring near the limit found a cliff. With all rows cached, a third of the reads from 3 s earlier missed. The cleaner compacted many old segments with little garbage,
and those pushed the young ones, which hold the hot keys' versions, out of the queue of draining segments. `BenchmarkMainJob` with 6 M keys:

| Policy | `-cache-percent` 113: misses | 116 or 118: misses | Write, ns |
|---|---|---|---|
| Free in the order of cleaning | 31% | 29% | 630 to 690 |
| Free the oldest segment first | 0.2% | 0.2 to 0.4% | 670 to 790 |
| **And compact no segment that is younger than 4 s** | 1.3% | 0.02% | 450 to 520 |
| The same with 8 s, and no early compaction | 4.9% | 0.02% | 500 |

The chosen rule evicts 0.8% of the rows at 113, where the second keeps them. It wins where the data is larger than the cache: in a small model it halves the misses of hot keys.
A cache with capacity now also compacts only segments that are mostly garbage, so it moves at most one row per written row. That gain was not measured alone.

## The command line

`tidemark scan` spent its time in a call per printed character. 100,000 rows now take 0.23 s instead of 0.66, and 1.3 s instead of 2.0 as JSON.
