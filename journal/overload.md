# Flow control of writes

## The problem

The `overload` scenario [failed](fault-tests.md) one run in seven on 8bdba98: a sync stalled for 1.5 s during a flood of writes, and every replica served again only 9.3 s after the flood.
Fourteen more floods all passed, with a lag p99 of 1.5 to 2 s against a bound of 3 s. So the margin was small, and the failure needed a stall.

The new scenario `overload-pause` supplies one: it stops a node for 1.5 s during the flood, under the same bounds. On 8bdba98 it failed four of five runs, one of them with a lost epoch.
Metrics sampled twice a second showed three separate causes.

1. **The burst.** An idle node admits 32 MiB and stamped all of it at once. For three nodes that is 3 s of work, and a follower's closed timestamp cannot pass a write that it has not applied.
2. **The retained log.** The other two nodes filled its 32 MiB in about a second. The paused node then needed up to 62 snapshots.
3. **The hand-back.** If the holder returned just as another replica had won the election, the winner gave it the leadership. The holder first read its backlog, and nothing was closed for about 1.5 s more.

## Options

Admitting less was [tried before](fault-tests.md), and would refuse large batches. But a write harms nobody until it has a timestamp, so the queue can stay, in front of the stamping.

All runs have three nodes with one thread and 1 GiB, at five times capacity, two to four clusters at a time on a 32-core virtual machine. Lag is the upper bound of the p99's bucket.
Rows are cumulative, and were not run alternately. The machine was busier during the last two.

| Design | Flood: lag | Served per second | With the pause: failed runs | Lag | Snapshots |
|---|---|---|---|---|---|
| 8bdba98 | 1.5 to 2 s | 26,000 to 34,000 | 4 of 5 | 3 to 10 s | 13 to 62 |
| A fixed window of 8 MiB, which waits for every voter | 0.75 to 1 s | 26,000 to 28,000 | 1 of 8 | 2 to 5 s | 0 to 10 |
| No hand-back to a holder that has just failed | | | 0 of 12 | 1.5 to 3 s | 0 to 9 |
| A window of 4 MiB | 0.4 to 0.75 s | 25,000 to 26,000 | 0 of 8 | 1.5 to 2 s | 0 to 3 |
| A window of 400 ms of throughput, at least 4 MiB | 0.75 to 1 s | 30,000 to 33,000 | 0 of 8 | 2 to 3 s | 0 to 2 |
| Expired entries do not count as throughput (323de4f) | 0.75 to 1 s | 19,000 to 26,000 | 0 of 10 | 1.5 to 3 s | 0 to 3 |
| Every voter only under overload (a27515c, **chosen**) | 0.75 to 1 s | 25,000 to 28,000 | 0 of 12 | 2 to 3 s | 0 to 2 |

**A fixed window** limits a healthy cluster to one window per round trip. An import of 2 M small rows into three nodes with 512 MiB took 12.5 s on 8bdba98, 26 s with 4 MiB, and 42 s with 2 MiB.
With the window that follows the throughput it took 12.5 s again.

**Always waiting for every voter** (323de4f) passed the scenarios. A review by a model that had not written it found the price, in the simulation, with the limits of 1 GiB:

| Case | 8213c3f | 323de4f | a27515c |
|---|---|---|---|
| 8 MB/s, one follower isolated: refused of 2,000 writes | 0 | 399 | 0 |
| The same with a follower that applies 1.5 s late | 0 | 810 | 0 |
| A burst of 30 MiB with that follower: the longest write | 78 ms | 6.1 s | 399 ms |
| 16 MB/s, and one held write: the longest write to other ranges | 76 ms | 758 ms | 76 ms |

One failed node must not cost writes that the other two can serve. So a27515c waits for the slowest voter only while admission is limiting anyway, releases entries in any order, and lets a write through after 2 s.
Refusing it then would also be correct, but a burst's tail would get its `overloaded` after 2 s instead of at once.

What remains: once a node is overloaded, a slow follower's rate can itself keep it so, until the follower has caught up or the load is below that rate. A pause under a flood still gives 20,000 to 45,000 writes an unknown outcome, as before.

The change to the hand-back left the test of another defence without effect: its leader no longer offered the leadership. The mutation run noticed, and the test now waits until the holder's failure is no longer recent.

**The cost**, 8213c3f against a27515c or e965d22, three alternating runs each on an otherwise idle machine:

| | Before | After |
|---|---|---|
| `slice`: reads per CPU-second | 10,560, 11,694, 11,686 | 10,992, 11,520, 13,680 |
| `slice`: point read p99, ms | 6.5, 2.4, 2.3 | 8.3, 3.2, 1.8 |
| The most CPU steal in those runs | 33, 2, 8% | 27, 10, 0% |
| `slice`: longest write after a leaseholder's kill, s | 3.3, 3.0, 3.0 | 3.2, 3.3, 3.4 |
| `slice`: longest write after a region's loss, s | 4.8, 3.8, 3.6 | 5.2, 5.0, 5.0 |
| Closed loop, writes per second | 91,499, 88,589, 80,379 | 88,480, 91,234, 88,791 |
| Writes per CPU-second, relative to etcd | 2.3, 2.8, 3.7 | 4.1, 3.1, 2.6 |
| Reads per CPU-second with writes, relative to etcd | 13.2, 30.1, and 2.4 at 31% of steal | 13.9, 18.7, 27.7 |

The loss of a region was slower in all three pairs. Earlier runs of the old code ranged from 3.6 to 5.0 s, and I know of no path from these changes to a killed node, but three runs do not rule one out.
Three more pairs, against 29656e1, showed none: 3.9, 4.9 and 4.9 s before, and 4.0, 5.2 and 3.9 s after. Point read p99 was 1.95, 1.96 and 2.13 ms before, and 2.00, 2.23 and 1.82 ms after.

**Not built:** snapshots of only the versions that a follower lacks. They would shorten any catch-up, but under a flood the follower has no spare capacity to install them, so the window is needed anyway.

## Refusals after a snapshot

The audit's [finding 17](independent-check.md): a large snapshot is one commit, which counts as full memtables for the 10 to 50 ms of its flush, and writes were refused meanwhile.
I had concluded that snapshots must stream to disk. That would lower their memory, but the refusal was the defect: a queue for writes now exists, so they wait in it for up to a second.
With the same seed, the audit's histories had 50 such refusals in 15 fillings of the logs on 8bdba98, and none in 14 on 323de4f.

## Memory outside the Go heap

The import also showed nodes above their budget, on old and new code alike, while the Go heap kept its limit. Peak resident memory at `--memory 512MiB`, for 2 M small rows and then 100,000 of 8 KiB, one run each:

| Build | MiB |
|---|---|
| With cgo | 591 to 701 in three runs |
| Without cgo, as in a release | 481 to 482 |
| With cgo and a fixed mmap threshold | 562 to 625 |
| With cgo and one malloc arena (**chosen**) | 485 to 492 |

glibc reuses a freed block only within its arena, and has up to eight per core. At 128 MiB the peak fell from 216–302 MiB to 136–163, which is what the build without cgo has (140 to 169).
Reads of ten times the memory cost the same with one arena (82 to 89 µs against 83 to 89, three alternating runs), and left the node at 102 to 115 MiB instead of 171 to 187.

## Catching up after a flood

Audit seed 15004, at `--memory 128MiB`, paused a node during a flood of large writes, and killed a region 4 s after the flood. One range then took no write for 10 s, and 46 of its 3 s reads timed out.
The paused node lacked about 130 MB in a dozen ranges that had split off, and the ranges needed it for their majority. A log of its snapshots showed three causes:

| Cause | Cost | Change |
|---|---|---|
| A snapshot above the receiver's budget runs alone, and sent one piece of 1 MiB per round trip | 7 MB/s from the far region, a fifth of the rate limit | Four pieces in flight |
| The transfer of a killed sender kept that room until its timeout | 6.4 s without a snapshot | It ends when the peer fails, or a piece is lost |
| The audit took three serving replicas for a recovery, although a move had put two of them in one region | It injected the second fault too early | See [the fourth check](independent-check.md#fourth-check) |

With the audit unchanged, the start of that seed failed in two of three runs before the first two changes, and in none of nine after them. They were not measured separately.
A longer flood would still outlast the 6 s: a replica that needs a snapshot counts as a failed one, which the guarantees now say.

**Not built:** a larger budget for incoming snapshots, which would break `--memory`; and giving ranges without a majority the first turn, since here all of them lacked one.

## A failure on a node that is short of memory

At 128 MiB, the audit's flood leaves a node near its budget for a minute. I had documented the refusals that followed as the price of bounded memory. They recurred, and both kinds had a cause that could be removed.

- **Follower reads.** At one end of a cut link, some 60 HTTP writes and leaseholder reads waited for their timeout and filled the budget of 2 MiB; at most two follower reads were among them.
  Such requests now get three quarters of the budget (7928293). A budget of their own would have raised the node's worst case. The gateway's calls still share one budget: each is charged 768 bytes per range, not 32 KiB, and no run has filled it.
- **Writes.** The rate limit charged every attempt, and during a failover each waiting write is refused several times a second. So a node reached its 400 a second while the whole cluster got 300 to 390 calls.
  Attempts that leave no record are now refunded (0b9e1ac).

The audit with `--memory 128MiB --rate 1500 --faults 'flood|link of lease|cut followers' --duration 3m`, old and new side by side. The changes were measured together; each column concerns one of them.

| Seed | Failed 3 s reads, before and after | Failed writes and strong reads, before and after |
|---|---|---|
| 24001 | 23, 0 | 68, 0 |
| 24002 | 38, 0 | 0, 0 |
