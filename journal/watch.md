# Watch

## Problem

Finding 309 changes took a scan of 232 MB. A feed must come from followers, miss nothing when ranges change or nodes fail,
cost nothing for idle ranges, and never delay a write.

## Design

| Question | Choice | Alternatives |
|---|---|---|
| When is a change sent? | Once its subscription's replicas have all closed it | At apply is sooner by the closed timestamp's lag. But a put could then pass the expiration of the row before it |
| What is the unit of progress? | One timestamp per watch and node. A replica that is gone, or 3 s behind, is released to the gateway, which asks another | One per range costs O(ranges) per message. The price of ours is that the slowest range of a node delays the others for up to 3 s |
| How is the lowest closed timestamp found? | The set of streams that the replicas follow, and a map of those that follow none. A stalled subscription reads all views again | Counts per stream need a start that is atomic with the store's thread, and so a walk of all replicas on it |
| What does the store's thread do? | One copy into a bounded intake, and without watches one atomic store per write | Matching there would grow with the number of watches |
| Who combines the nodes? | The gateway, so that HTTP and all clients share one implementation | A stream per node in each client saves a hop, and would be written four times |
| What about a slow consumer, a snapshot or a full intake? | The buffer is dropped, and the same timestamps are read from storage | Ending the watch moves that loop to every consumer |

A catch-up reads windows of timestamps, each in key order and in pages that hold no iterator. Each batch names its position in the window,
so a span that moves to another node repeats nothing. A cursor iterates from a key's newest version, so a key with more versions than a page is bisected by timestamp.
Keeping its oldest versions while reading all would be quadratic.

Sorted runs outside the window are skipped. The first guess was that the base holds only collected timestamps. It is wrong: a snapshot writes each key's oldest version there.
So each such span has a bound in memory, and the highest is stored. The write buffer and an overlapping sorted run are still read for the whole span.

Expirations have no log entry. A subscription keeps the rows that expire within a minute, from the base's index and the layers whose expiry bounds overlap,
and looks each up when it is due. If more rows expire at one timestamp than fit, it pages them by key.

A watch from "now" starts with a strong read. The gateway's clock could be ahead of a leaseholder's, and the watch would miss a later write.
For the same reason, [every range closes that timestamp](bugs/watch-start-lost-changes.md) before the watch starts.

The first version imported the storage package for a type, which linked Pebble into the Go client. It is an interface now.

## Measurements

[The benchmarks](../docs/benchmarks.md#watches) have the lag and the CPU time. With 250,000 idle ranges on a test double of the store, one step of a watch takes 1.8 µs (`BenchmarkIdleRanges`).
The shared disk did not sustain 120,000 writes a second even without a watch, so those runs compare nothing; they had no violation.
In a profile of 1,000 watches, dispatch took 6.5% of a node's CPU time, over half of it in the interval tree, and polling and sending about 9%. Each message then has few changes.

All 11 planted bugs are caught. The simulation's watchers have their own randomness, and suspend a poll where it opens storage.

## Many watches that catch up at once

Each subscription read storage on its own goroutine, without a limit. With 200 of them runnable, the node's event loops waited for seconds, and it lost its epoch.
`LimitScans` now queues those scans. The test opened 200 HTTP watches, 60,000 changes behind, on one of three nodes with `--max-procs 2`, and sent serial puts through that node for 5 s.
Each figure is from one run on a busy machine.

| Concurrent scans | Slowest put |
|---|---|
| No limit | 6.2 s |
| 4 | 0.34 s |
| 2 (chosen) | 0.17 s |

So a node reads the pages of all catch-ups on at most two cores, however many it has.

## Coalescing

Each of 1,000 narrow watches got 10 messages a second. It was woken whenever any change had closed, and also by a common progress timer.
Now the changes that follow a delivery wait for up to 250 ms, unless they fill a batch or one is 350 ms old. A delivery also restarts the watch's progress timer.
The first change after a pause is sent as soon as before. A minimum interval without the age limit would add to the lag of a late closed timestamp.

Alternating runs showed no difference in CPU time, because steal varied from 12 to 42%. So both builds ran at once on the same cores, three times for 10 s:

| Measure | Before | After |
|---|---|---|
| Messages per watch and second | 10.0 to 11.1 | 4.8 to 5.0 |
| Server CPU per write, µs | 59, 59, 58 | 53, 56, 54 |
| Commit to change, median | 164 to 196 ms | 282 to 294 ms |
| Commit to change, p99 | 295 to 376 ms | 381 to 408 ms |

It saves 5 to 10% of the CPU time for about 110 ms of median lag, and the target for CPU time is still missed.
One untested cause remains: without watches these nodes are near the load at which they [use one thread](wake-ups.md), which saves a fifth, and with watches they are above it.
