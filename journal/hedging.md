# Routing by latency, and hedged reads

## Problem

To the client a node was up or down. A slow one kept its reads: with 400 ms added to one node, 70 of 200 reads through a gateway took over 300 ms, although another region answers in 64 ms.
An unresponsive one held them for 500 ms. And a call that could not be served had a timer and a goroutine for each round, with no limit on their rate:
10,000 strong reads without a leaseholder made 99,000 attempts in a second.

The floor for a read that meets a failure is the time to suspect it, plus the next region's round trip. With 20 ms for the first, and 4 ms by which packets to a distant node are spaced, that is 88 ms.

## Design

The decisions are in `kv/routepolicy`, which reads no clock.

- **Hedge.** The monitor that already timed out calls now sleeps until the next read is due, and at most 20 ms, as before. A hedge is a copy of the call, so the retry logic
  keeps one owner per call. The first attempt stays valid. The delay is the mean plus four deviations of each check's worst latency, and at least the round trip plus 20 ms.
- **Window.** A ranking by latency alone would send a returning node everything at once, and learn nothing about a node that gets nothing. So a slow or returning node gets a limit on its reads in flight.
  That limit also stops the traffic to an unresponsive node by itself, and its minimum of one is the probe.
- **Budget.** A tenth of the answers, plus 1,000 a second. Avoiding a node is free, so moving one node's whole traffic costs only the hedges of the first 64 ms.
  A successful retry earns four tokens; by my estimate, the writes that wait for a failover would otherwise drain too slowly for their timeout in a client without reads.
- **Waiting calls** share one timing wheel and four goroutines for the directory. The same 10,000 calls stay within the budget's 13,500 attempts, and start no goroutine.

It replaces the fixed warm-up of 128 reads for 5 s, the timeout of a fallback, the delay before a third replica, and the budget that applied only under congestion.
The files that it touches had 38 literal durations, and have 29. They did not shrink: 2,316 lines became 2,710, and 583 more in `routepolicy`.
The estimate of the client's own congestion stays, because only its spacing of packets raises the capacity of a [limited link](client-routing.md#when-the-clients-own-network-is-the-bottleneck). That reproduction was not run again.

## What went wrong

The simulation runs the policy against nodes that are queues. It found the first four of these in minutes; the others needed real processes.

| First version | Result | Change |
|---|---|---|
| A window shrank when reads took longer than the detour | It held a saturated node's queue between 20 and 64 ms, so nearly every read was hedged. With all nodes overloaded, 40,000 reads made 45,000 to 57,000 attempts | With a window, a read is late once it needs its hedge. At a standing queue the window grows by an eighth instead of doubling: 887 hedges for 10,000 reads of a saturated node, against 2,432 |
| Among full nodes, the lowest latency won | The estimates describe the queue of a second ago, so all reads swung between regions | The nearest wins |
| A window grew with the time since its last change | After a second without any answer, one fast read lifted the limit of a cold node: a p99 of 176 ms | The worst latency is subtracted from that time |
| The client's own delay extended the thresholds | With all nodes stalling, local nodes had got their windows before that delay was known and the others never did, so up to 47% of the reads left the region | While that delay exceeds the detour, reads stay local and are not hedged: 95 to 98% local |
| A node's shortest round trip was its baseline | A node that was slow at the first contact seemed merely distant, and the case above still failed | The region's nearest node sets the baseline: none of 200 slow reads, and a p99 of 85 ms |
| Reads that waited for one range's held write counted as late | They filled the leaseholder's window, and follower hits fell from 99.8% to 92.5% | A first attempt forbids waiting. The attempt that permits it is not timed |
| A gateway copied a part's rows unless its own node had answered and its inline buffer was in use | **Wrong rows**, in 2 of 63,328 reads of the audit. After an inline error, the node answered a hedge over its connection, whose buffer was reused. The tests of contents had hedging turned off | The rows' address decides. Two tests check contents with hedging on |

Two further defences against overload were built and removed (2a2f5ea, b2c5d27): a count of slow nodes per region, and a ban on hedging a read that had found no capacity. The mutations showed that
each was covered by the rule that a hedge needs a replica below its limit. Without that rule, 25,900 of 40,000 reads were answered; with it 30,000, the same as without hedging.

A read that the leaseholder refuses as overloaded now keeps waiting if a follower has answered `not_closed`. With a delay of 1 s on one node, 3,850 such reads had failed.
A collapsed cluster then failed about half of its reads at their timeout, until that wait [got a limit](bugs/overloaded-reads-time-out.md).

## A stall is no overload

On 30 machines with CPU steal, 4 to 12% of the reads left their region. One stall longer than the detour gave a node a window. The next halving came after the stall, when no read was in flight,
and so left a window of one. Its eight doublings then needed 0.8 s without a further stall of 20 ms.

The simulation reproduced that with ten local nodes, 60,000 reads a second, and log-normal stalls (median 8 ms) for a fifth of the time. Another region is faster for 0.95% of those reads.

| Rule | Remote reads, with 3 ms per read; with 10 ms | Other tests |
|---|---|---|
| Before | 15%; 38% | |
| Every timely answer without a queue adds one to the window | 1.2%; 24% | A saturated node had 45% of its reads hedged |
| At the first timely answers, the window becomes the most replies of one check since the halving | 1.5%; 3.9% | Packet loss exhausted the hedge budget |
| Three quarters of that number | 1.7%; 7.9% | The same |
| **Half of it** | 2.1%; 30% | All pass |
| A third | 2.9%; 39% | Reads returned too slowly after a recovery |

A node whose every read takes 10 ms seems to have a queue, so its window still grows slowly. On nine machines, three alternating pairs in each of three regions had more follower hits
with the new client in six cases, fewer in two, and 100% with both in one. Their CPU steal varied from 0 to 37%, and mattered more than the client.

## Testing the race

The audit found scan rows that aliased a connection's buffer after a hedge had won. The router's tests had run with hedging off, and a reused buffer usually still holds the old reply.
So test binaries now overwrite each buffer when it is released, and `TestRacingHedgesMatchTheLeaseholders` compares hedged reads with the leaseholders' answers at the same timestamp, during writes, splits, moves and pauses.
A shorter hedge delay would not do: the monitor wakes at most every 2 ms, and a loopback read takes far less. The connection's writer therefore hedges each read as it sends it, which gives 5,000 to 10,000 races a second that either side wins.
In 140 runs, half of them under the race detector, the test found no further wrong answer.

## Measurements

All are from one 8-core virtual machine on a shared host, at a quarter of the `faults` profile. [Benchmarks](early-benchmarks.md#one-machines-faults) has each fault.
"Before" is the same server with the earlier router.

| Case | Before | After |
|---|---|---|
| 150 ms of delay on one node: longest read, worst p99 | 307, 320 ms | 101, 93 ms |
| 5% packet loss | 711, 640 ms | 101, 90 ms |
| A decommission | 193, 169 ms | 238, 127 ms; two other runs had 491 and 624 ms |
| Healthy, three nodes at 600,000 reads/s, three alternating pairs: cores of the nodes | 3.05 to 3.24 | 3.13 to 3.22 |
| The same: cores of the generator, with its clients | 2.63 to 2.68 | **2.67 to 2.75** |
| Uniform reads from disk at 150,000/s on three nodes of one thread, two pairs: reads answered per second | 5,044 and 8,723 | 5,526 and 15,983 |
| 150 ms on all nodes, as for a congested client: longest read; hedged | 317 and 354 ms | 328 to 422 ms; 0.5 to 0.9% |
| The client paused for 2 s: longest read; hedged | 2,143 ms | 2,129 ms; 0.12% |
| All nodes at a tenth of their CPU: failed writes, in three runs | 0, 101 and 11,115 | 402, 670 and 13,906 |
| Power loss on all nodes, one run: failed reads, writes | 47,086 and 41,390 | 57,618 and 50,290 |

The last four rows predate the rule that a congested client stays local, and some of their runs had 40% of CPU steal. The last two do not show that the new router is no worse; only the simulation does.
The client's cost rose by about 0.1 µs per read. I did not find where, beyond a larger slot and the timing of each reply.

The hedged share of a healthy cluster follows the machine: up to 0.05% with at most 8% of steal, and 0.5% with 30%. After a stall of its own network, a client does not hedge until its estimate of that delay has decayed below the detour, which can take 15 s.
A hedge to a node without an open connection first pays for the handshakes. The step in which a bounded read of many ranges asks whole nodes for a timestamp is not hedged.

The window has since been [replaced](reads-in-region.md).
