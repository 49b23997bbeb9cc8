# Rounds of writes

## Problem

The targets were twice Valkey's reads per CPU-second in `benchmarks/stores`, and 700,000 writes a second on one node. [An earlier attempt](frames.md) trimmed the work per range, and gained nothing on whole nodes.

A write had a pooled object of about 400 bytes, which the connection, the store's thread, a callback's goroutine and the replying goroutine each touched while it was cold.
That took 29% of a node that was saturated with writes. The store's thread took 1,024 writes per pass, so with 1,000 ranges nearly every write paid for an entry of its own, however long the backlog was.

## Where the time goes

One `perf` profile each of `batched/mix`, with three nodes on one quiet core each. A read carries 0.24 writes on a replica. The last column also has the new [block files](../internal/storage/README.md#block-files) and the polling of connections.

| Stage, in µs per read | Before | With rounds | And the cache's retention |
|---|---|---|---|
| Reads, with the clients' sockets | 0.57 | 0.56 | 0.54 |
| Decoding and answering writes | 0.16 | 0.05 | 0.05 |
| The store's thread | 0.87 | 0.78 | 0.68 |
| Writing the log, and reading from peers | 0.13 | 0.11 | 0.09 |
| Flushes and merges | 0.27 | 0.21 | 0.19 |
| Page faults of the growing read cache | 0.22 | 0.09 | under 0.02 |
| Runtime and the rest | 0.10 | 0.12 | 0.07 |
| **Total** | **2.32** | **1.92** | **1.63** |

The cost of a page fault varied by a factor of two between runs, because the hypervisor backs memory on demand.
Twice Valkey would be 0.92 µs here. Reads and flushes alone take 0.73.

## Design

- A connection decodes the writes of one read into a reused array, and charges and submits them together. A reply needs only a tag with the call's ID and its charge.
- The store copies **plain** writes, which are small puts and deletes without a condition, into the chunks of its inbox. Any other is cloned, and takes the same functions.
- A **round** sorts up to 8,192 writes by range, and stamps and logs those of one range in one visit. They are **borrowed**: only one that must wait is copied.
  After the proposal the entry is the only copy, and an error decodes it again for the key.
- A round starts when the log can start another sync, so it delays no write. A backlog of 2,048 writes is proposed during the sync instead, also to ranges that wait for it.

I rejected one buffer per group that lives until its last answer: one write to an unavailable range would hold the memory, or the charge, of dozens of others.

No format or protocol changed.

## Results

One node, 1,000 ranges, puts of 32 bytes from four generators with 32,768 in flight, on a quiet machine with 32 cores. The first and last rows alternated.

| Build | Thousands a second | µs of CPU time per put |
|---|---|---|
| Before | 322, 360, 405 | 8.8, 7.0, 6.1 |
| Rounds, block files and polling | 527, 519, 507 | 3.2, 3.2, 3.4 |
| And a backlog proposed during the sync, with fewer copies of structures | 692, 717, 630 | 2.8, 2.7, 3.2 |

So **the target of 700,000 is met in one run of three.** The store's thread took 2.3 µs per put, then 1.55, and now about 1.1, at which it was 77% busy in a run of 724,000 on 8 cores.
One generator sends at most about 460,000 a second, which hid the second row's gain at first.

Alternating with Valkey, on 8 cores with the driver, in µs per read. **The target of 2 is missed.**

| Shape | Tidemark | Valkey | Reads per CPU-second over Valkey's |
|---|---|---|---|
| `batched/mix` | 1.53, 1.57, 1.51 | 1.62, 1.79, 1.70 | 1.06, 1.14, 1.13; 0.79 in one run before |
| `shared/mix` | 3.09, 2.72, 2.39 | 2.32, 2.27, 2.18 | 0.75, 0.83, 0.91 |

In the second, the driver's five cores are the limit, and the nodes are under half busy. [Its profile](#the-budget-of-sharedmix) is below.

Smaller changes:

- **The cache's retention.** The cache kept 256 MiB of overwritten versions, and each for 8 s more, even if no read could see them. A node's peak memory in the benchmark fell from 1.1 GB to 0.85 GB. This gains nothing at a retention above 8 s.
- **Announced ranges in sorted arrays.** In `BenchmarkReplicatedPut` with 25,000 ranges, closing took 13.3 to 13.8% of the thread with maps, 14.3 to 14.9% with binary searches, and 9.9 to 10.4% with a scan from the last position. The rest is mostly visits of replicas.
- **The write buffer's sort** takes two decimal digits per pass, and independent swaps. Its passes took 757 samples instead of 1,531, in one profile each.

At 100 writes a second on three nodes, the median write took 0.80, 0.97 and 0.89 ms before, and 0.88, 0.91 and 0.95 ms after.

## What did not help

Three runs of `batched/mix`, with four or five clusters at once on separate cores of one quiet machine. They share its last-level cache, so compare within a column. In µs per read.

| Experiment | Runs | Unchanged | Verdict |
|---|---|---|---|
| A pacing period of 8 ms instead of 4 | 2.42, 2.27, 2.03 | 2.61, 2.32, 2.09 | Too little for the latency |
| 16 ms | 2.32, 2.11, 1.97 | The same | The median write takes 7 to 24 ms longer |
| 32 ms, at which an entry has about three writes | 2.19, 1.96, 1.85 | The same | It takes 26 to 61 ms longer, and the rate does not rise |
| Huge pages for the whole heap | 2.71, 2.41, 2.20 | 2.70, 2.45, 2.21 | No gain |
| No prefetch before taking a Ready | 2.75, 2.41, 2.22 | The same | No gain: the misses move |
| No prefetch of replicas at all | 2.96, 2.61, 2.40 | The same | So it is worth 8% |

Prefetching the next object of the allocator did not change the 1.6% that allocating entries takes. Prefetching the spare capacity of the log, the messages and the write buffer took the thread from 41.7% of a node to 39.8%, in one profile each.

My first round always waited up to 20 ms for the sync in progress. That shifted the phases of a leaseholder with syncs of over a second, and failed the scenario that times its transfers.
A round now never waits for a sync that is older than 20 ms. That scenario fails at neighboring latencies without rounds too (1.225 s and 1.275 s).

## Why there is still no dense record per range

It could save only the work per entry. The period of 32 ms removes about two thirds of that, by calculation, and most syncs and messages too, and gains 11 to 16%.
So all of it is about a quarter of a node, and a record that halved it would reach about 1.3 times Valkey, not 2.
In the thread's profile, no function has more than 1.5% of the node. It would also put a second copy of the Raft state beside the one that elections, catch-ups and placement use.

Twice Valkey needs all of these at once: reads at the prototype's 0.5 µs with their sockets, no work per range, and versions that expire without ever being sorted or written a second time.

## The budget of `shared/mix`

One `perf` profile of each shape, with 200,000 rows and three nodes on one quiet core each, in µs per read. Valkey took 2.76 in the same run of `shared/mix`, so the ratio was 1.03.
That is one run, beside a busy machine, and does not replace the three above.

| Stage | `shared/mix` | `batched/mix` |
|---|---|---|
| Reads, without sockets | 0.43 | 0.36 |
| The clients' sockets | 0.37 | 0.17 |
| Decoding and answering writes | 0.05 | 0.03 |
| The store's thread, without sockets | 0.90 | 0.65 |
| The peers' sockets | 0.15 | 0.06 |
| Writing the log | 0.13 | 0.05 |
| Sleeping and waking, mostly in `epoll_pwait` | 0.28 | 0.07 |
| Flushes and merges | 0.22 | 0.37 |
| Page faults and returning memory | 0.09 | 0.17 |
| The rest | 0.06 | 0.04 |
| **Total** | **2.67** | **1.97** |
| Thousands of reads a second | 485 | 1,205 |

The nodes are 43% busy, so each system call, sync and message carries fewer requests. Sockets, the log and wake-ups take 0.93 µs instead of 0.35, and the thread 0.25 more.
The profile shows no small gain: the largest item outside the kernel, the cache's lookup, is under 5%.

Twice Valkey would be 1.1 to 1.4 µs, for its runs of 2.2 to 2.8. Reads, the clients' sockets and wake-ups alone take 1.08, and writes 1.5. By calculation, all of these together would reach about 1.25:

| Change | Saves |
|---|---|
| Batches at the sockets, the log and the scheduler as large as those of `batched/mix`. That costs latency, or needs fewer and busier nodes | 0.58 |
| No work per range and entry: the thread at about 0.3 | 0.60 |
| Versions that expire in the write buffer, at this retention of 5 s only | 0.25 |

## Independent test

An independent tester (a model) read the changes, and found no loss and no wrong answer. It found and fixed:

- **The inbox dropped `IsBelowFairShare`**, which the window for slow disks reads after admission. Beside a flood on a disk of 2 MB/s, 88 of a light client's 113 puts failed, and none of 44 after the fix. The test of the inbox's fields had exempted that one.
- **A data race.** The cache's worker stored each key's hash in a slice that the store's thread copied to extend it. Nothing read the copied hashes, but one run of five of `TestLargeBatchOverlapsTheCacheUpdate` failed under the race detector.
- **The buffers of rounds prolonged a shortage of memory.** They kept about 8 MB. At `--memory 128MiB`, beside a flood of 32-byte puts, a light client had 32 to 128 of about 350 puts refused, and none before rounds.
  The store now drops them in the first quiet closing interval: 4, 0 and 0 were refused. Its longest put still takes 1.5 to 2.5 s instead of 0.8, and the flood gets more refusals, at the same goodput.

What it tried:

- Five runs of three nodes with 12,000 writes in flight on 4,200 keys, under kills, pauses, partitions, slow disks, splits, `unsplit` and lease transfers. Two mixed this build with 9720c0a7, one had the race detector, and one 128 MiB.
  The 17 million calls were puts (also of about 16 and 64 KiB), deletes, conditions, increments, request IDs, TTLs, interval deletions, commits, and canceled writes with a successor.
  Each was compared with a watch's history, as were 376,000 reads, a third of them at any age under a hold beyond the retention of 5 s. None differed.
- `tidemark bench` through HTTP, gRPC and the pipeline, with a kill and a pause: no violation.
- 2,100 seeds in which every round ran during the sync, and recycled buffers were overwritten. 40,000 sorts of buffers with long prefixes, empty and binary keys and equal timestamps.
- Peak memory at `--memory 128MiB` was 125 to 133 MiB, within the limit of 1.5 times.
- The scenario of the very slow leaseholder fails at 7 of 40 sync latencies, and at 6 of 40 before this work. It is now a known issue.

It did not try a raised retention, or a power loss on real processes. Only the simulation covers an acknowledgement before the sync. It did not count the merges in its runs, or measure the write ceiling after the fixes.
