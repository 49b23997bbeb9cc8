# The customer's size on separate machines

450 node processes, 250,000 ranges and 40 M keys of 256 bytes, with the round trips in the network and clock offsets within 100 ms. In the first runs, thirty generators,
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

## The run that held

With that client (03dc179), 36 generators on 3-core VMs held the load for ten minutes without a failed request, and with 237 follower misses in 600 M reads.
A rehearsal at a tenth of the size had none of either. The generators' tunnels stood at 48 to 60% of a core. No epoch ended during the ten minutes; one machine lost three during the data load.

**The ceiling is still not the store's.** Twice the load held. At four times, every write succeeded, and five generators could not send 3.5% of the reads in time.
Their processes were at 0.8 to 0.9 cores beside tunnels at 0.6, on machines with 17 to 32% of CPU steal. The busiest node used 0.43 cores, and the tunnels of 18 sampled servers 0.5 to 0.6.

**A machine's return costs more than its loss.** The loss failed no request. After the restart, its three nodes took 21 to 25 s to report that they served, lost four epochs
among them, and 326 reads and 4,788 writes timed out. The same happened in the earlier run. I repeated it with 27 nodes at the same density, after a minute and a half of load instead of a quarter of an hour:
no request failed, the longest read took 2.8 s, and the nodes served after 5 s. For about 8 s the machine had no idle CPU, while it read 1 GB from a cold disk, and one node received 452 snapshots.
So the likely cause is the same work on more history, on three cores for three nodes and a tunnel. That is an inference, and it is not fixed.

The system group's leader was killed during that recovery, so this run does not show its effect alone. No read failed after it, and the only other epochs that ended were the recovering machine's.
In the earlier run that kill failed no request.

## A start that never finished

450 nodes on one saturated machine twice failed to become ready, within 100 s and within three minutes. Nodes whose heartbeat was late kept probing their peers
and looking up each of their ranges, and the system group's leader handled those batches in order with the heartbeats. Delayed heartbeats also made
every clock look ahead of the median. Now a node without liveness sends nothing per range, heartbeats overtake batches, and a repeated batch backs off (caa803e).
The next two starts took 31 and 13 s, and the restarts 17 and 62 s. The failure did not always occur, so that is weak evidence.
