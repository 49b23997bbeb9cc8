# Frames and cumulative acknowledgements

## Problem

A review measured Raft's work per range at 4.15 µs per write and replica, and a prototype at 0.23. The prototype sends each peer one frame per period,
gets one cumulative acknowledgement, and keeps 128 bytes per range in an array. The goal was 1.3 µs. **It is missed.**

## Where the time goes

`BenchmarkReplicatedPut` runs three stores in one goroutine and in virtual time, without sockets, disks or checkpoints. Seconds of CPU samples on the stores' threads
for 1.5 M puts of 256 bytes to 25,000 ranges, at 12,000 a second. The four builds ran at the same time on a busy machine. Applying is unchanged, and serves as the control.

| Part | Before | No map of appended ranges | Timers canceled | Groups and decoding |
|---|---|---|---|---|
| Applying and committing | 4.88 | 5.24 | 4.91 | 4.96 |
| Prefetching replicas | 5.49 | 5.43 | 4.83 | 4.64 |
| Closing, and receiving updates | 3.09 | 3.44 | 3.39 | 3.26 |
| Stamping and proposing | 1.47 | 1.52 | 1.45 | 1.64 |
| Decoding envelopes, with the copy of each entry | 1.68 | 1.46 | 1.47 | 1.11 |
| Routing envelopes, and stepping Raft | 1.33 | 1.30 | 1.04 | 1.06 |
| Encoding envelopes | 0.94 | 1.34 | 0.99 | 0.97 |
| Logging Readies | 2.78 | 0.68 | 0.71 | 0.67 |
| A heartbeat's report of the last expiry | 2.30 | 0.06 | 0.07 | 0.13 |
| Timers, reconciling and the census | 2.27 | 2.37 | 0.56 | 0.58 |
| **Whole thread** | **28.3** | **24.7** | **21.4** | **21.3** |

The rows overlap a little, because closing and the census prefetch too.

Elapsed µs per write and replica, in four runs of all builds at once on eight reserved cores, lowest to highest:

| Ranges, and puts a second | Before | No map | Timers canceled | Groups and decoding |
|---|---|---|---|---|
| 25,000; 12,000 | 5.68 to 6.29 | 4.12 to 5.45 | 4.58 to 4.80 | 4.44 to 4.71 |
| 5,000; 32,000 | 4.01 to 4.24 | 3.36 to 4.10 | 3.83 to 3.91 | 3.71 to 3.96 |
| 1,000; 100,000 | 3.16 to 3.69 | 2.68 to 3.79 | 3.09 to 3.75 | 3.11 to 3.61 |

So the gain is a quarter where ranges are seldom written, as at full size, and nothing where they are busy.

## What changed

- **No map of appended ranges.** Every Ready wrote to a map, and every heartbeat visited all ranges in it. A replica now holds a slot only while it has undecided writes.
- **Timers are canceled.** A write started a retransmission timer on its leader, and on each follower that heard of it before it had it. Each expired long after the write was complete.
  My first idea was to cancel them all. But the supervision of prepared parts starts with that timer, so a range with transactions keeps it.
- **Groups and decoding.** The inbox no longer grows a new array under a backlog, and the answers of one delivery share one reading of the clocks. Those took 3.5% and 1.8% of a saturated single node.
  This benchmark has no backlog and no real clock, and shows no gain.

## Why there is no new frame format

A node already sends each peer one message per pass, with a sequence number. What the prototype's format would add is one acknowledgement in place of a list.
Both sides must still visit each range: the follower to apply the entry, and the leader to apply and answer it, or to release it.
So the format could save only the encoding and decoding of acknowledgements. All envelopes take 1.6 of the 21.3 s above, without the follower's copy, and acknowledgements are at most half of that: **under 4% of the thread.**
The leader's record of its frames would take a part of that back. In exchange, an acknowledgement could cover an entry that was rejected, lost or not synced, which one that names its range, term and index cannot.

The prototype's lead is its state: one cache line per range, in one array. Here a write visits its replica five times on the leader and three times on each follower,
and each visit follows pointers into four to eight pages.

## Bounds on what remains

Each experiment is a change that is not usable as it is. It ran beside the unchanged build, twice, with 1.2 M puts. The figure is the change in the thread's CPU samples.

| Experiment | 25,000 ranges | 1,000 ranges |
|---|---|---|
| The farther follower sends no acknowledgement, and the leader takes the nearer one's for both. No cumulative acknowledgement can make that follower cheaper | −7%, −2% | −1%, −3% |
| Huge pages for the whole heap, which is about what a dense array saves in page walks | −10%, −5% | −8%, −2% |

A pacing period of 16 ms instead of 4 ms, to put more writes in one entry, did not help `benchmarks/stores` either. The store's thread took 35% and 38% of a node's samples, against 35% and 33%.

## Whole nodes

Three alternating runs on eight reserved cores of a busy machine, before and after the three changes above and the [credit](peer-credits.md).

| Measure | Before | After |
|---|---|---|
| `benchmarks/stores`, `batched/mix`: µs per read | 1.83, 2.20, 2.26 | 1.87, 1.98, 2.20 |
| One node, puts of 32 bytes, 32,768 in flight: thousands a second | 224, 237, 254 | 242, 275, 323 |
| The same: µs of CPU time per put | 6.25, 6.36, 6.75 | 5.57, 6.23, 6.48 |

The first and last rows show no difference beyond the noise. In `benchmarks/slice`, the store's thread was only 4.4% of a node's CPU time before these changes.
