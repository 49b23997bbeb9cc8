# Where the time goes on 30 machines: the baseline

By an independent tester (a model). Later full-size tables are compared with this one.

Commit 9720c0a7 (release 0.6), one run. Thirty virtual machines of 8 cores in three regions (66, 64 and 146 ms), and 30 generators of 4 cores that send every millisecond.
250,000 ranges, 1,000-byte rows, 11 GB a node, `--memory 3GiB`, `--retention 1m`. A ballast left about 3.5 GB of page cache. The disks write 340 to 400 MB/s. It used shell scripts, which [`benchmarks/fullsize`](../benchmarks/fullsize/README.md) now replaces; see [the differences](#repeating-the-run).

**No answer was wrong**, in 139 M checked reads and 109 M writes. The phases ran in this order.

| Phase | Result | Limit | Half; 90%; last | Runnable; only disk; asleep | Cores; disk MB/s written, read | Why the last was last |
|---|---|---|---|---|---|---|
| Load 120 M rows | **18 of 30 loaders failed** after 352 s. 2,253 GB written for 343 | 33 s | 236; 319; 342 s to 90% of their writes | 70; 2; 28% | 1.1; 210, 46 | More work: repeated writes (1) |
| 1.5 M reads, 120,000 writes a second | None fails. **25,000 reads per CPU-second; 94% follower hits** | 120,000; 100% | Read p50 5.9 ms, **p99 87 ms** | 97; 1; 3% | 2.0; 82, 81 | Reads sent to another region (2) |
| Three times that, 60 s | 338,508 of 270 M reads and 35,122 writes fail; 84% hits | None fails | Read p50 10 ms, p99 1.0 s | 98; 0; 1% | 2.7; 108, 108 | 96% of those reads are six generators' (3) |
| A node is down for 60 s, and returns | None fails; longest write 2.8 s. **Ready after 64 s** | 6 s | One node | 97; 0; 3% | 3.5; 340, 329 | It wrote 22 GB to take in 0.7 (4) |
| A region is cut off for 40 s, and returns | One write fails elsewhere. **42 GB of snapshots for 3.2 GB missed** | 3 s | 67; over 74; over 74 s | 98; 1; 1% | 2.9; 267, 319 | Idle ranges were copied whole (4) |
| 720,000 writes a second, 25 s | 637,000 accepted. Nodes are degraded 45% of the time | All | Write p50 357 ms; p99 refused | 100; 0; 0% | 2.9; 201, 114 | Slow log syncs (5) |
| All nodes are killed and restarted | The last request fails 23 s after the start; 10 M reads fail | 5 s | 33; 41; 48 s until ready | 96; 0; 4% | 3.0; 79, 165 | Not traced. Cache fills took 17% of the CPU time |

## What it shows

1. **One node stalled the load.** The cluster led about 600,000 writes a second for 200 s, and then 100,000. From 220 s on, that node led 24,000 writes a second, and the median node 2,500. It led 8.4 M in all for a share of 3.8 M rows, so over half were repeats. It was not degraded then, and logged nothing. The cause was not traced.
2. **The clients' routing makes the tail worse.** In alternating runs of 20 s, the default route had a p99 of 73 and 142 ms, with 96 and 98% hits. `nearest_only` had 39 and 41 ms, and no failure. In the first mix, 5.5 M reads were remote, and only 0.8 M hedged.
   **The CPU time goes to cache misses:** 37%, beside connections and cached reads 17, compactions 13, the scheduler 11 and the store's thread 11. That cache was still warming, with 21% misses. The four later runs served 29,000 to 44,000 reads per CPU-second.
3. Those six generators had fallen behind by 0.2 to 2.1 s, so their clients probably refused the reads. The writes failed in the last 7 s. Two nodes' engines were overloaded, and eight nodes were degraded by their syncs.
4. **Catch-up goes by range.** The region took 100,220 snapshots, which matches its 25,000 written ranges plus the 75,000 idle ones that it had led. Busy ranges exhaust the log budget, which also drops the takeover entries of idle ranges, and those then need whole snapshots. At a terabyte, that is a third of a node's data.
   The single node got 2.7 GB in 3,258 snapshots. Merges and joins took 30% of its CPU time, and cache fills 29%.
5. Fifteen nodes were degraded by their syncs, nine by applies and three by CPU. The busiest disks wrote 360 MB/s, and the store's thread averaged 0.7 cores. So the disk probably comes first. The region's catch-up had not quite ended.

## How it was counted

- **Limits.** The load writes 11.4 GB a node once. A catch-up writes the missed bytes twice, after a start of 2 s. The restart's is the estimate of [the earlier breakdown](time-breakdown.md).
  The mix's is an estimate from standalone prototypes: 50,000 reads of 5.9 µs with 10% misses, and 12,000 applied writes of 10 µs, or 0.41 cores a node. Those prototypes omit real lookups; with today's, the limit is about 85,000.
- **States** are samples of all threads, ten times a second: some thread is runnable, or else waits for the disk, or all sleep. The load's cover its first 200 s, and a return's only the returning nodes. Sockets took 8% of the mix's CPU time for replies, and 1% for peers.
- **The machines lost about a core each to CPU steal**, beside the 3 to 4 that they used, of which a user-space network tunnel took about 1.4. That inflates CPU times and the local tail. A quiet machine would send fewer reads away.
- The failed loaders left about 6% of the keys absent, so the later runs had no `--expect-loaded`.

## Repeating the run

**The problem.** The run above took a schedule that was typed by hand, two Python samplers and 165 core-hours. Its samples barely fitted the transfer, and an earlier run had lost the check of its histories. Nobody could repeat it.

**The choice.** One Go program, of which every machine runs the same command line with a common start time. An agent that takes commands would be simpler to steer, but it would be a remote shell without authentication.
A step is one phase, so that two builds can alternate, and a failed phase does not spoil the others. The histories go to the coordinator at the end of each phase, and the table has no result for a run until they are checked. The sampler is that of `benchmarks/profile breakdown`, moved to a package.

**Differences from the baseline**, which a comparison must allow for:

- The region is cut off by the nodes' own fault injection, which works on any network. Clients still reach the region, and no TCP connection backs off.
- The phase `region` lasts 125 s after the fault, because 74 s were too few.
- A return counts as finished once the node is ready and its follower reads are no longer refused.

**Rehearsal.** All nine phases on one machine, with three nodes, 300,000 rows and a fifth of the durations, took 5.6 minutes and left 1.5 MB of results. No answer was wrong.

**A wrong guess.** I first took a node as recovered once it was ready and `tidemark_unserved_replicas` stayed zero. That gave 16 s for a region whose reads were local after 4 s: the gauge rises again whenever leases move back. `/readyz` alone errs the other way, because it succeeded 4 s before the last refusal.

## The slice

`benchmarks/slice` is one node's share of this job on one machine. Its first run, of release 0.6 on 8 cores of a busy machine with 25 s of warm-up and 13% CPU steal, gave 31,000 reads per CPU-second and 89% hits, and refused 160,528 of 3 M reads.
With multi-key gets and scans, it read 852 MB/s from the disk for 37,000 requests a second, and gave 7,000 requests per CPU-second.
It evicts only clean pages. The harness's earlier eviction synced each file first, which four times a second would have changed the writes that it measures.
