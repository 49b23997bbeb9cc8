# Reads that stay in their region

## Problem

On [30 machines](thirty-machines.md), only 94 to 98% of the reads were follower hits without any fault, and the p99 was two to three times that of `nearest_only`.
The slice (`benchmarks/slice`) also failed thousands of reads with `overloaded`.

[The earlier policy](hedging.md) gave a node a window at its first late read, and then needed a queue of under 7 ms to double it. A node with CPU steal, or with reads that wait for its disk, seldom has that.

## What avoiding a node is worth

A hedge already bounds a read's latency: 20 ms plus the detour, which is the round trip to the next region. Avoiding the node saves only those 20 ms, and loses up to the whole detour if the stall ends.
So the purpose of avoiding a node is to save load, and it can wait. With stalls of 70 to 130 ms for 3% of the time, avoiding a node from 64 ms on sends 1.1% of the reads away, and from 128 ms on nearly none.
The budget of hedges covers 250 to 500 ms of a client's reads.

## Design

- A node gets a window once it has been slow, without a break, for a second detour.
- The window is the node's rate of answers times 70% of the detour, or a third of that after late reads. That is Little's law: reads leave when they would otherwise be late.
  It replaces slow start, halving, doubling, the unloaded latency and the special case for the end of a stall.
- The window ends when it is less than half full, and no read has been late for 500 ms.
- Many late replies of a local node count as an overload of the region, as a refusal does. Slow nodes elsewhere then get no reads.

The cost: a frozen node's reads are hedged for 130 ms instead of 64. With 5,000 reads a second for that node, 650 to 680 were hedged instead of 340 to 360.

## What was tried

The first column of results is from the simulation's routing model. "Small slice" has three nodes on eight cores, 1 M rows, and a disk that other work shared.

| Window | Model | Small slice |
|---|---|---|
| 9720c0a7 | 96.0 to 98.3% local under steal | 94 to 97% hits, and 83% while the disk was saturated |
| Timely answers times 48 ms, lifted when under 7/8 full | 99.7 to 99.9%. But it was lifted while it still grew, so a saturated node had 5,791 hedges for 5,961 reads | |
| Timely answers times the unloaded latency plus 10 ms | Every test passed | **78 and 85% hits.** A real node's queue is tens of milliseconds, so the window never ended. The model had no such node, and now has |
| All answers times 48 ms, with the rate over the busy time only | The window was 1.6 to 5 times too large at low rates, so packet loss caused 21 to 27% of hedges | |
| The same with the rate over all time | 99.6 to 99.9% | 100%, but **58%** while the disk was saturated: remote nodes no longer counted as saturated |
| Any slow check marks a remote node, and a local queue counts as overload | The same, and 98.8% instead of 94.8% while all nodes have queues | See below |

Restoring a window at the first late read within 3 s of the last one, or keeping each for a second, lowered the model's worst seed to 99.5%. The 70% and the third come from the model's test of packet loss, which permits a fifth of hedges. They are not derived.

## Why reads failed

Counters in the client showed two sources in one failing run: 73,000 refusals by the client's own limit on a connection's queue, and 21,000 by the node's queue for its disk.

- One queue of 200 ms lowered the client's limit to 40 ms. That refused the next 160 ms of reads, and each refusal extended the low limit. It now needs 500 ms of overload.
- A read that each replica had refused once failed, with nearly all of its 5 s left. A small one now asks again for up to 600 ms. Each pause takes a token of the hedges' budget, so in a lasting overload reads still fail at once.

## Measurements

Nine nodes on eight cores, each stopped 15 times a second for 2 to 25 ms, and one time in 50 for 70 to 130 ms; 90,000 reads a second. Three runs:

| | Follower hits | p99 | p99 of `nearest_only` | Failed |
|---|---|---|---|---|
| Now | 99.38, 99.40, 99.43% | 76 ms | 68 to 69 ms | None |

That misses the targets of 99.5% and 1.1 times, narrowly. In the model, nearly all remaining misses are hedges that won, and so were faster.

One of three nodes paused for 1.5 s, three alternating runs: the longest read took 93, 98 and 156 ms before, and 98, 153 and 160 ms now. With a killed node it took 154 ms.

**The small slice does not show the targets met.** Six runs of each client, of 10 or 12 s, on the same nodes of 9720c0a7. Other work used the disk, and stalled all three nodes for seconds at times. Runs marked * also had writes refused.

| Client | Follower hits, in % | Failed reads |
|---|---|---|
| Before | 97.2; 98.5; 94.5; 95.8; 95.8; 97.8* | 0; 1,291; 3,402; 3,680; 0; 12,412* |
| Now | 96.4*; 90.3*; 96.6*; 98.1; 99.7; 95.8 | 1,924*; 61,716*; 1,789*; 0; 0; 1,322 |
| Now, `nearest_only` | 99.99; 100; 98.2* | 0; 0; 20,871* |

The new client's first three runs were the same period apart, and all had writes refused. With another order none had, and one of the old client's did. So the disk or the nodes' cycle of merges is the likelier cause, but that is not proved.
Without refused writes, the new client had 95.8 to 99.7% and the old one 94.5 to 98.5%. Stalls of several hundred milliseconds still send reads away, and fail some. A quiet disk, and three times the load, have not been measured.

The scenario `overload-pause` exceeded its bound on the closed timestamp's lag in 5 of 8 runs with the new client, in 2 of 4 without its [rejoining of writes](repeated-writes.md), and in 1 of 3 with the old client.
All but one of those runs had nodes of 9720c0a7. That is too few to tell the clients apart.

## Independent test

An independent tester (a model) offered 40,000 reads a second to fake nodes that answer about 16,000, in virtual time. The retries of refused reads had three faults, which are fixed:

| Fault | 9720c0a7 | With the fault | Fixed |
|---|---|---|---|
| A gap of 100 ms in a node's replies lifted the limit on its queue, and restarted the 500 ms before the lower limit | Longest read 242 ms | 2.8 s | 0.9 s |
| Retries went on in a lasting overload, where they only displace other reads | The same | 0.9 s | Under 250 ms in the third second |
| Retries spent the whole budget, of which a write's retry needs half | A write with one retry took 147 ms | It timed out after 5 s | Under 1 s |

**Long waits when all regions are overloaded.** Three real nodes shared one core, and served 70,000 to 105,000 of 250,000 uniform gets a second from one region. After 2 s of warm-up, the longest read took
209 to 241 ms with the client of 9720c0a7 (four runs), 1,346 and 1,548 ms before these fixes, and 765 to 1,147 ms after them (three runs). Both clients took over 1.2 s in the first second.
Without the retries and without the 500 ms it still took 1,033 and 1,107 ms, so those are not the cause. The waits returned after 3 s, when a distant node stops counting as saturated.
Its window could then be lifted at once, which passed it the whole excess. That window now lasts while the client's region is overloaded, and the longest read took 272, 320 and 398 ms, with generator delays of 45 to 69 ms. That is still above the old client's.
Refused reads were as many with either client, and no write failed.

**`overload-pause` does not tell the clients apart.** On eight quiet cores, with today's nodes, it missed its bound on the lag in 3 of 6 runs with the new client, and in 3 of 4 with the old one. The first four pairs alternated.
On nodes of 9720c0a7 it was 1 of 2 and 0 of 2. On today's nodes, writes of the flood got `outcome_unknown` in 4 of 6 runs with the new client (182 to 8,442) and in 1 of 4 with the old one (6,934).
In a traced run, 2 of 1,079 such writes had rejoined an attempt, and a run without rejoining had them too.

**A frozen or killed node** in a cluster of one region cost a read at most 25 ms, at 50 to 20,000 reads a second, and 23 ms with the old client.
The model's test that went from 100 to 150 ms counts hedges, not latency. `TestOneDegradedNodeCostsAReaderOneRoundTrip` still bounds each read at 250 ms.

**On overloaded nodes of 9720c0a7,** with the same load and all fixes, the longest read took 249 and 250 ms, and 190 and 225 ms with the old client. The new one was served 3 to 7% fewer reads. No write failed.
