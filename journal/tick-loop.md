# One loop for sockets and disk

## The problem

A node of the full-size job has about ten client connections, each with five requests a millisecond. Each batch woke a thread, made two reads and a write, and submitted its one miss to the disk.
The replies of writes woke another goroutine, which made another write. The slice had one connection per node and hid that, so it now has ten generators whose ticks are out of phase.
A prototype by an independent tester (a model) took 6.2 µs per read in one loop with a tick of 1 ms, and 11.9 with a goroutine per connection and a shared tick for the disk.

## Keeping a socket from waking a thread

A socket in Go's poller wakes a thread for each segment, whether or not a goroutine waits for it.

| Option | For | Against |
|---|---|---|
| All client sockets in an epoll instance of our own, always | No changes between two states | Deadlines, blocked writes and Close must be written again, and a lone caller pays a second poll. Not built |
| Raise `SO_RCVLOWAT`. Built first, in bcc80403 | One `setsockopt` each way. The socket stays in Go's poller, and a read that does not wait still returns what is there | No epoll sees the input either, so the loop reads each socket at each tick. With cold caches an empty read takes about 2 µs |
| **Change between duplicates of the descriptor**, and use epoll | A quiet socket costs nothing. A write that must wait, or a deadline, just moves the socket back | More code, and about 40 µs per change |

I first guessed 0.7 µs per empty read, and that polling would pay down to one batch in 25 ms. With 200 connections of 150 reads a second each, it took 27.6, 27.4 and 26.9 µs per read instead of 23.8, 24.4 and 24.2.
A full-size node has 30 to 120 connections, most of them for sparse writes, so that decided it.

TLS needs nothing more: `crypto/tls` survives a temporary read error, and keeps a partial record.

## What may wait

The loop runs the same code as the connection's goroutine, which blocks in a write to a client that does not read. Making that code resumable would have touched every step.
Instead the socket reports that a write is about to wait. The loop then gives all its other members back to their goroutines, and its own goroutine stays with the slow client.
A watchdog does the same for any other step that takes 20 to 40 ms, such as a system call on a hung disk. The members measure their rates for 50 ms, and start a new loop.

## Who joins

A tick cuts callers that wait for each reply to one batch a millisecond, and the node cannot see whether they wait. So it tries: a connection stays if its rate in the loop reaches 90% of that before.
A trial that halves the rate ends after 8 ms, and the next follows after 0.1, 0.4, 1.6, 6.4 and then 16 s. A lone caller never has a batch of two, so it gets no trial.
The rate is measured again every 8 s, which bounds the loss of an open loop that becomes a closed one.
At first, one passed trial gave those 8 s. On a busy machine, 64 callers then got 57 and 58 thousand reads a second instead of 133 to 154 in two runs of three, which is one batch per tick. The window before the trial had probably been slow.
So the first membership lasts 0.3 s, and each further trial that passes doubles it. Afterwards those callers got 94 to 207 thousand in ten periods, and 120 to 192 with release 0.6.
That was on 3 cores, with `--memory 128MiB` and all files in the page cache. The noise hides any difference below a fifth.

Sparse connections have too few requests for a trial. Those of writes across regions join because a tick cannot matter to them, and so does the replication from distant peers.
Left outside, the write connections took 9% of a node's CPU time, of which 2.6 went into submitting the disk reads that the loop was still collecting.
Lone callers join only in large numbers. At 3,300 reads a second from 170 of them, a loop saved nothing (71 and 63 µs against 64 and 62) and raised the median from 0.3 to 0.8 ms.

gRPC and HTTP are not polled. Their cancellation and their detection of pauses rely on a reader that has found its socket empty, and any frame for grpc-go would make the connection leave.

## Misses and scans

- **The repeated get** searched the cache, the filters and the intervals again, and all were as cold as a millisecond before. It now skips the cache and the sorted runs that it has passed, unless the set of runs has changed.
- **A burst of over 128 misses** went to threads, at about three times the CPU time. Up to 1,024 now wait in the queue, for at most 20 ms.
- **A scan** reads ahead in each sorted run, by its row limit and within its range, and its later attempts run in the loop. The first stays on a worker, because it may have to sort the write buffer.
- **The raw `io_submit` is gone.** It could stop a garbage collection on a hung disk. Its cost with one submission per tick was not measured alone.

## Measurements

No answer was wrong in any run. The first loop, against its parent, with `benchmarks/slice --warm-up 18s --duration 10s` on 8 cores of a busy machine, one run each:
48,300 reads per CPU-second instead of 38,900, and a read p50 and p99 of 1.9 and 12.1 ms instead of 2.2 and 11.9.

All later changes together, against that loop with the same storage and replication, in three alternating runs. The slice had 14 cores and a warm-up of only 8 s, and both `stores` benchmarks ran beside it, so all 32 cores were busy and every figure is high.
The changes were not timed one by one. The profile's rows tell them apart.

| Measure | First loop | With the later changes |
|---|---|---|
| `points`: thousand reads per CPU-second | 28.0, 27.6, 28.4 | 30.3, 30.4, 34.4 |
| Its read p99, ms | 12.1, 8.5, 8.2 | **36.9, 71.8, 22.3** |
| Its connections outside a loop, CPU-seconds in 3 s | 0.53, 0.41, 0.43 | 0.09, under 0.03, 0.08 |
| Its lookups of misses, likewise | 1.61, 1.65, 1.63 | 1.35, 1.60, 1.27 |
| `mixed`: thousand requests per CPU-second | 5.8, 5.7, 5.7 | 6.6, 6.7, 7.3 |
| Its read p99, ms | 22.4, 19.8, 22.7 | 13.8, 13.9, 11.7 |
| Its scans in storage, CPU-seconds in 3 s | 1.71, 2.12, 1.78 | 0.96, 1.34, 0.97 |
| 600 separate clients in a closed loop, µs per read | 21.6, 21.0, 23.9 | 18.5, 17.8, 16.2 |
| The same at 90,000 reads a second | 26.3, 26.7, 25.9 | 22.8, 22.3, 20.3 |

**The p99 of `points` is not explained.** In all three runs, reads and writes stalled at the very end of the period. All members had joined together, so I suspected their common exit after twice 8 s.
A trace refuted that: a change takes under a millisecond, and a common exit stalls nothing. The exits are random now anyway.
The neighbouring benchmark deleted its cluster at about that time, on the same disk, and those runs took 3 s longer, so their periods may have reached that moment.
If the load of the rows was what took longer, the limit of 256 KiB per tick is the likely cause. A connection that reaches it now leaves.
Three later runs at 0.4 of the rate, on 3 cores of a busy machine, had a p99 of 26, 19 and 51 ms, but no backlog at their end. They do not settle it.
On a quiet machine it did not recur: c3c47f3c had a p99 of 6.1, 6.9 and 10.7 ms, and 33.6, 32.2 and 32.4 thousand reads per CPU-second, against 14.6, 14.7 and 15.4 with 9720c0a7 in alternating runs.

## What is left

- **Separate clients miss 1.1 times Valkey.** On a saturated node the write to the socket is 54% of the profile, the read 18% and epoll 6%. An echo server takes two thirds of Valkey's time.
- **A scan** spends half of its time in storage on opening its sources, mostly by searching each sorted run's intervals, again in each attempt. Reverse scans still wait on a thread.
- **A miss** is mostly misses of the processor's caches, in the indexes of files and of the row cache's runs.
- The store's thread does not share the loop.

## Independent test

An independent tester (a model) found no wrong answer and no lost reply.

- **`TestPolledLinkDeliversFramesThatSpanTicks` failed** once in 600 runs, with another frame's bytes. The test compared with buffers that it had given to `Send`, which recycles those of exactly 3,072 bytes. So the *expected* value was overwritten.
  With half of the payloads at that size, it failed 50 times in 50, and with copies never in 300. The only sender of that channel, `Outboxes.sendMessage`, keeps no reference.
- **Checked loads** ran on a build whose connections joined a loop after every fourth batch and left after about 20 ticks. They had cold files, gets, scans, deletions and commits, under kills, SIGTERM, pauses, partitions and delays:
  with TLS, the race detector, `GOMAXPROCS` 1 and 2, and a seccomp filter without AIO. About 800,000 reads had no violation, and no descriptor or charge was left. The one race was that of 381b54f2, in the write path.
  That build also passed 17 reproductions and five scenarios of the fault suite. `stuck-clients` failed once, when a sync on the shared disk took 1.6 s.
- **Closed loops** of 1, 8 and 64 callers were never polled, and kept the rates of 7eef41f6 within the noise: 9.5 to 11.4, 60 to 63 and 208 to 318 thousand reads a second, against 9.1 to 10.5, 55 to 59 and 279 to 317.
  Loops had ended 1.5 s after their load.
- **A client with bursts** is a sparse member, and delays the others. Beside 4,000 gets every 40 ms, an open loop's p99 was 3.6 ms, against 2.5 alone and 2.2 with 7eef41f6. Beside 2,000 scans every 80 ms it was 10.0 and 10.4, against 9.4 and 8.0.
  Ending a membership after two ticks of 2 ms changed neither figure, so that rule was dropped. These nodes polled from a tenth of a core, and the generators shared four cores.
- **Not tried:** a hung device, a process at its descriptor limit, and a run on macOS. At that limit, a polled connection whose write must wait is closed, because it needs a duplicate.
