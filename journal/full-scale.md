# The customer's size on separate machines

450 node processes, 250,000 ranges and 40 M keys of 256 bytes, with the round trips in the network and clock offsets within 100 ms. Thirty generators,
ten per region, each on an 8-core VM, sent 50,000 reads and 4,000 writes a second. The current figures are in `docs/benchmarks.md`. No run had a violation.

## Rehearsal

48 nodes on six 8-core VMs, 25,000 ranges, 150,000 reads and 12,000 writes a second: no failure, 100% follower hits, read p50 3.2 ms and p99 21 ms.
The network's own least round trip was 3 ms, so a p99 of 5 ms was never within reach there. Power loss on one machine, a cut-off region and power loss
on all machines followed, in one history of 15.6 M checked reads. That found two things:

- Leases went back to a restarted node within a second, while it was cold, and its writes waited 4 s. They now wait 8 s before returning.
- 1% of reads failed with `overloaded` at the cold node, though two replicas were idle. The client now tries the others once, and the cache warms in the background.

## The network was the limit

| Servers | Generator ticks | Duration | Failed reads, writes | Follower hits | Read p50, p99, ms |
|---|---|---|---|---|---|
| 51 VMs of 8 cores | 0.1 ms | 30 s | 804, 702 | 97.6% | 43, 835 |
| The same | 10 ms | 30 s | 116, 212 | 97.2% | 45, 934 |
| 150 VMs of 3 cores | 10 ms | 30 s | 0, 0 | 99.96% | 38, 375 |
| The same | 20 ms | 600 s | 3.3 M, 452,000 | 94.3% | 41, 2,972 |

My first guess was the number of client packets, and batching them changed nothing. The machines' traffic passes through a user-space tunnel, one process per VM.
It stood at 85 to 98% of a core on every server, and a bare TCP connection within a region took 9 to 44 ms, against 1 to 7 when idle. Three nodes
per VM instead of nine relieved the servers. The generators' machines then became the limit, going by where the failures were; I did not sample their tunnels.

**The ten-minute run decayed**, from 99.8% follower hits in the first minute to 86.6% in the last. Five of the thirty generators had 99.7% of the failed
reads; seventeen had fewer than 20. The servers' closed timestamp lag stayed at 400 ms, the busiest used 0.25 cores, and the epochs afterwards suggest about
five that ended without an injected fault. The likely mechanism is in the client: when its own network is slow, it takes local nodes for slow, turns to the other regions, and so sends
more packets over more connections. It was later [reproduced and fixed](client-routing.md#when-the-clients-own-network-is-the-bottleneck).

## A start that never finished

450 nodes on one saturated machine twice failed to become ready, within 100 s and within three minutes. Nodes whose heartbeat was late kept probing their peers
and looking up each of their ranges, and the system group's leader handled those batches in order with the heartbeats. Delayed heartbeats also made
every clock look ahead of the median. Now a node without liveness sends nothing per range, heartbeats overtake batches, and a repeated batch backs off (caa803e).
The next two starts took 31 and 13 s, and the restarts 17 and 62 s. The failure did not always occur, so that is weak evidence.
