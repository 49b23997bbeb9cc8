# Degraded nodes

## The problem

A node was live or failed. A slow one kept its leases, or lost them by a timeout and got them back 8 s later: 1,154 moves in 40 s at a delay of 2 s.
Slow applies were not noticed. One low disk of nine refused the puts of every range with a replica on it, and no replica moved.

## Who judges

| Option | Outcome |
|---|---|
| Each follower judges its leaseholder, and takes over | Not built. Two followers can disagree, and a takeover needs the slow node's floor anyway |
| The system group judges, and the planner moves the leases | Not built. It has 512 moves in flight per node, each reported through the slow node, and its leader may be that node |
| The node judges itself from what its peers send, and transfers | Built. One verdict, no new message, and about 20 bytes more per update |

A node that cannot run its judge is failed, which was already handled. The planner only has to keep leases off it.

**A slow node or a slow link.** A link's delay is its last round trip minus the higher of two references: the link's lowest, and the peer's shortest round trip to the other nodes of this region.
The second one excuses a region's network. Both ends share the first, so one restart does not make a delay normal. The node's delay is what more than half of its links have.

**A slow node or a slow cluster.** A measurement must hold for seven of eight intervals, but is reported to the peers from its first. So a shared slowdown is known to them before anyone acts on it.

**Leases return by a word, not a guess.** A restarted node says when it is ready. That replaced four constants (8 s, 2 minutes, 3 s and 100 ms) and a callback of the snapshot sender.

## What failed

Each step was measured with `benchmarks/tail --scale 0.4` on a shared 8-core virtual machine: 180,000 reads and 14,400 writes a second, one node delayed by 1 s for 12 s.
The verdict came after 2.5 s from the first version on. It was the handover that failed.

| Version | Failed writes, per run | Longest read, ms |
|---|---|---|
| Before, at scale 0.5 | 1,521 | 2,830 |
| The verdict, and the request to campaign sent with the lease | 1,261 | 1,609 |
| No appends dropped while the delay rises; `unavailable` instead of `overloaded`; clients ask another replica first | 101 | 1,413 |
| No election waits for a suspect node | 40, 33, 6 | 218, 227, 126 |
| A predecessor reports its floor without applying the new lease | 0, 17, 0 | 102, 112, 219 |
| A follower replaces a candidate that cannot win | 0, 13, 0 | 95, 100, 113 |
| A degraded holder redirects at once during its handover | 0, 0, 0, with writes of 4.7 to 4.97 s | 102, 100, 108 |
| It also gives up its writes in flight, which their retries finish | 0, 3 | 97, 131 |
| An ambiguous write near its deadline asks only the other replicas (faults of 7 s) | 0, 0, 0, with writes of 4.2 s | 93, 105, 131 |

- **A delay of 1 s looks like a failure of 200 ms.** The leader dropped appends for that long, and repairing the gap took a heartbeat, a rejection and a retransmission, a second each.
  Meanwhile the target campaigned without the lease's entry and lost.
- **The election in that moment often fails too**, because a late append makes one follower's log longer between its pre-vote and its vote. The holder's late updates then kept both at rest for 1.6 s.
  Fixing that took the simulation's slowest range from 5.5 to 4.4 s. I expected it to end the failures, and it did not: the last ones had waited a second at the holder, and another for its answer.
- **Unpaced transfers starve a node that is short of CPU.** With 512 per tick, 7 writes timed out behind them. With 32, and the last written ranges first, none did. With 64, the longest write took 2.5 s instead of 1.1, and leases left only 2 s sooner.
- **The longest sync of an interval** needed a limit of 100 ms to be safe, and missed a disk that added 200 ms to writes. The mean allows 40 ms.
- **An overload of all nodes** (each at a tenth of its CPU) degraded two of nine, because queues delayed their round trips by 90 to 110 ms and the others' by 20. A peer that is short of CPU now counts as unhealthy, and a verdict needs a healthy majority.
- **Three disks that fill together** all claimed the one place for a degraded node, and every lease moved. A low disk now waits three intervals for its peers' word.

## Results

The same benchmark, with faults of 12 s. "Before" is one run at scale 0.5, of the commit before this work. "Normal" is the time from the start of the fault until no write takes over 350 ms; a healthy cluster's longest is 250.

| Fault | Before: failed writes, longest | After: failed writes, longest | Normal after |
|---|---|---|---|
| 150 ms of delay | 0, 0.6 s | 0, 0.75 to 0.9 s | 3 to 6 s |
| 1 s of delay | 1,521, the timeout | 0, 4.2 s | 4 to 5 s |
| A tenth of the CPU | 0, 1.3 s | 0, 1.0 to 1.8 s | 10 to 12 s |
| A disk at 100 operations and 1.6 MiB a second, which is 4 MiB at full scale | Not run | 0, 0.5 s | 5 s |
| Half of that disk | Not run | 0, 3.9 s | 4 s |
| A full disk | 70,382, 0.5 s | 0, 0.5 to 0.6 s | Not while the replicas move, which takes a third more CPU time |
| 5% packet loss | 0, 1.2 s | 0, 1.0 to 1.3 s | Not during the fault: its stalls are too short for a verdict, so the leases stay |
| A graceful restart | 0, 0.85 s | 0, 0.46 to 0.69 s | |

No node was degraded with 150 ms on all nodes, with all at a tenth of their CPU, or on three nodes beyond their limit, at 900,000 reads and 72,000 writes a second.

**The price**, from the first commit (7dbb85d) against its parent. Nine idle nodes with 9,000 ranges, side by side and in both orders, took 1.67 to 1.78 CPU-seconds in 10 s instead of 1.51 to 1.67.
That is about 6%, or 0.001 cores per node, and it was not profiled. At 500,000 reads a second, two alternating runs gave 248,000 and 220,000 reads per CPU-second against 253,000 and 209,000.
Their read p99 was 14 and 13 ms against 9 and 6, with 2 to 4% of steal; two runs do not show whether that is noise.

## A full disk

A put needs a majority with space, and the low replica goes on following, out of its reserve. Pausing it instead would keep deletes from reaching it, and its region's reads would leave.
If no node can take its replicas, it uses up the reserve and then counts as stalled, like a node that is down.

The planner moves replicas off it while it is low. Balancing would refill it at once, so a node that has been low takes replicas only above twice its reserve, and leaves the low state at 1.25 times.

## Not built

Replicas do not leave a node that is only slow. An empty node has no peers to be compared with, so it would recover, be refilled and be degraded again.
The writes of ranges whose near follower it is therefore take the far one's round trip until it is repaired or decommissioned.
