# Asynchronous reads

## The problem

On thirty machines, misses of the read cache took 37% of the CPU time, at 69 µs each. On `benchmarks/slice`, where a fifth of the reads miss, they took 55%,
or 76 µs each before the scheduler's share. Half was system calls: a `pread` that blocks, and the handoff of its processor. Each group of misses also woke a worker and wrote its own reply.
A prototype by an independent tester (a model), without real lookups, took 29 µs with reads submitted together through Linux AIO, and found that io_uring adds nothing.
Containers refuse io_uring by default, and allow AIO.

## How a lookup waits

| Option | For | Against |
|---|---|---|
| A goroutine per miss, parked on the queue | No change to the lookup | Each completion wakes a thread, and writes its own reply. Not built |
| A coroutine per miss (`iter.Pull`) | No repeated work | It holds a view, write buffers and locks while it waits, and reads the keys of a get, or the layers of a scan, one after the other. Not built |
| A second, resumable lookup | The least work | Two implementations of the rules for versions, tombstones and fences. Not built |
| **Fail, load, and start again** | One implementation. Nothing is held. All keys and layers request their blocks in one pass | The searches run twice |

The last one makes the loaded blocks a mere cache of immutable files, keyed by the file's object and verified by the usual checksum. The attempt that answers is an ordinary read.
Two things could still give a wrong row, and are excluded by construction:

- A descriptor that is closed between the attempt and the submission could be reused by another table, whose block at that offset has a valid checksum. So the queue looks the descriptor up at the submission, under the file's lock.
- A pooled cursor remembers its last block. It gets a copy, because the set's memory is reused.

A degraded disk is noticed by timing a read that waits. So one get in 20 ms still does.

## Who finishes a read

A loop with a fixed tick would add a millisecond to a caller that waits for each reply. Instead a connection whose batches keep coming finishes its reads with the next batch, which costs no wake-up and no write.
All others are woken through an eventfd. A closed loop looks like an open one until all its callers wait, so each such stall of 3 ms costs the connection 100 ms of credit.
On a busy machine, pauses of the client turned polling off for two reads in five. So a stall costs only 20 ms once eight batches have finished reads.

At first the connection's goroutine made every first attempt. With 64 callers on one connection and all files in the page cache, that served 132 to 161 thousand reads a second instead of 176 to 228,
at less CPU time, because hits waited behind misses. Two lookups per batch still cost a sixth. Now a goroutine that has not been idle leaves a batch's misses to workers.
**That did not close the gap:** on 8 quiet cores, 161 to 180 thousand instead of 204 to 247. A quarter of the lookups still ran inline, probably because the callers form one batch, which looks like an idle connection. On 3 cores no difference showed, nor in a later run on the 8 with a shorter warm-up: 131 to 161 before, 123 to 158 after, and 149 to 166 without any inline lookup.
An independent tester (a model) found the same for gRPC and the pipeline, whose requests come singly. Those get one inline key per 100 µs.

An ordinary system call wakes the runtime's monitor thread, which was a tenth of the CPU time with ten connections. Raw calls gave 15.7 and 17.3 µs per read instead of 19.7 and 18.9.
One that blocks would stall the next garbage collection, so only `io_submit` is raw, and only while the disk has just answered.

## The page cache

The prototype used `O_DIRECT` throughout, which would have raised the disk reads of a node with a small `--memory` by 17 to 45%. The rule for bypassing the page cache stays as it was.
A hit there is answered within the first attempt. A miss there starts the read, and is repeated with the next batch.
Such a miss costs about 25 µs, and they were a quarter of the slice's misses: the probes, and the first 32 reads of each new table. Now one read in 16 probes, and a new table gets four.

## Lookups

With the system calls halved, the searches were as large as those, and now ran twice. Per miss, the Bloom filters of the sorted runs took 9 µs and the binary search of their intervals 8 µs, all of it misses of the processor's cache.
The filters' lines are now prefetched together, and the intervals use the B-tree of the table indexes. Skipping the intervals after a filter's match was tried first. It left the runs without a filter, and scans, as they were.

## Admission

A simulation of the real cache gave 9 to 19% fewer misses if a full cache admits a row at its second miss.

- A direct-mapped filter never admits two keys that share a slot and are read in turn. A test of the warm-up found that. The filter has groups of four, and admits one miss in 31 anyway.
- Filtering from the moment that the cache is full **raised** the slice's misses from 29,700 to 35,900 a second, between 25 and 40 s of load. The cache then holds what the load wrote, and any row that is read is better. So the filter starts once reads have replaced that content.
- A simulation of the slice's load on the real cache, in percent of reads after 1, 2 and 4 minutes: no filter 18.8, 18.2, 18.2; the filter from the start 21.1, 18.1, 16.8; after one turnover 19.4, 17.9, 16.8;
  and if a write admits a key that has just missed, 19.1, 17.2, 16.3. The best static content gives about 14.4.
- The filter precedes the search of the vacant spans, so only admitted rows pay for that. Trusting the replica's view instead would have made the cache's invariant depend on the store.

## Scans

A scan's first attempt requests a block of each layer, and for the base as many bytes as its rows probably take. A quarter of the sorted runs then need a second block, each of which shows only in a further attempt.
So a scan of a written range took three attempts on average, and one in nine ended on a thread. Reading two blocks of each run would double its bytes, on a disk that scans already saturated.
Requesting each layer's next block only once a scan fails again was built and dropped: 2.0 to 2.2 loads per scan instead of 2.0, and 66 KB instead of 50.
In that run a third of the scans ended on a thread either way, probably because they lacked only blocks on their way into the page cache, which signal nothing.

## Measurements

`benchmarks/slice --warm-up 25s`, in thousand reads per CPU-second of all nodes. No run had a wrong answer.

| Build | Runs | Method |
|---|---|---|
| Before | 34.3 | 8 cores of a busy machine, 20 s, one run each |
| Asynchronous misses | 38.2 | |
| And prefetched filters, without the interval search | 41.8 | |
| Before | 25.7, 33.3, 31.3 | 16 cores of a quiet machine, 15 s, alternating |
| All, with the first admission filter | 34.7, 41.8, 37.8 | |
| Before | 27.0, 29.9, 30.7 | The same, 10 s after a warm-up of 14 s, with later changes to storage in both |
| All | 50.6, 51.7, 38.7 | The last run had four times the compaction writes of the second |
| Before, with multi-key gets and scans | 5.8, 6.2, 6.1 | Read p99 126, 36 and 64 ms |
| All | 7.3, 7.3, 8.2 | Read p99 15, 20 and 13 ms |

On the slice's profile a miss now takes 40 µs, of which 10 are its submission. It took 81 on the same cores.

One node with 1.5 M rows of 1,000 bytes, `--memory 384MiB` and evicted files, in three alternating runs of 2 or 3 s on a busy machine, before the last three changes above:

| Callers that wait for each reply | Before, thousand reads a second | After |
|---|---|---|
| One | 7.2, 7.5, 8.8 | 10.1, 12.7, 11.0 |
| One, with gets of 16 keys | 1.26, 1.23, 1.17 | 1.64, 1.71, 1.59 |
| 16 | 39, 32, 39 | 48, 53, 50 |
| 64 | 82, 74, 82 | 148, 140, 147 |

Ten connections with 4,000 reads a second each, as at full size, took 27.6 and 25.4 µs per read before, and 19.7 and 18.9 after, without the raw call.

Under a seccomp filter that refuses io_uring, nine misses in ten were asynchronous. If it refuses AIO too, all wait on threads, at 61 µs per read instead of 35.

## What is left

One loop for sockets and disk was not built. With ten connections, the scheduler and its monitor thread are 16 to 25% of the CPU time, and `--max-procs 1` gave 17.5 µs per read instead of 19.
A shared tick alone would not help, because a socket in Go's poller wakes a thread whether or not a goroutine waits. The sockets have to leave that poller, as those of `socket.BatchPoller` do, and still take writes and TLS.
