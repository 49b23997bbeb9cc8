# The system group

## Problem

Every lease in the cluster depends on one Raft group. It must fail over inside the 3 s TTL, stay within about 4,000 messages a second
at 450 nodes (closed timestamps take 36,000 of 40,000), move a directory of 250,000 ranges without delaying a heartbeat, and run in the simulation.
Figures marked "harness" come from the package's deterministic tests, with stand-in stores, disks and network. All CPU figures are from a machine that was busy with other work.

## Decisions

**Every node has a member and a second log; the member is dormant on most.** Creating and deleting logs at run time would put I/O into the protocol
code, and a new log would restart its disk counter. A replica's Raft ID is (version at addition, node), so a node that is removed and added again starts clean.

**The disk counter is the heartbeat's sequence number.** Each heartbeat follows a synced write, so the counter orders heartbeats across restarts, and one comparison
refuses both an old disk and a delayed registration of an earlier process, which would otherwise end a live epoch early. The boot counter alone cannot identify a process:
a restored copy boots with the same one. Hence a random incarnation as well.

**One entry per 100 ms tick.** Idle traffic is four messages per node per second plus a constant 317 (harness: 497, 917, 2,116 and 4,317 at 45, 150, 450 and 1,000 agents;
150 real processes sent 911). Epoch ends are proposed at their exact deadline and pushed to all nodes. "Became live" is not pushed, so 450 starting agents peak at 3,470 messages a second.

**Staggered election timeouts** (600 ms, plus 200 ms per rank). We did not build random jitter: with one-way delays of 33 to 73 ms, a window narrow enough for the TTL would often split the vote.
A new leader accepted requests 0.77, 0.79 and 0.80 s after `kill -9` on nine real processes, 0.80 s after SIGSTOP, 1.31 s after a disk stall,
1.20 s after a clock step and 0.30 s after SIGTERM. No other node lost its epoch in any of them.

**Followers relay.** A redirect does not help a node whose one link to the leader is broken. An agent keeps sending to the leader, and adds a relay while that does not answer.

**Snapshots are chunks of 768 KiB**, encoded from a copy-on-write tree one at a time, each after the previous one is durable or acknowledged. The same chunks are the log's checkpoint.
Directory entries that still equal the initial ranges are left out, which halves the snapshot in the first seconds, when learners need it.
The leader's longest step was 70 ms at 250,000 ranges and 190 ms at 1 M (harness, while every lease was being published, with five replicas sharing one heap); the election timeout is 600 ms.

**Replacement does not remove.** A node that joins at an old record's address makes that record dead, but it is removed only once it holds nothing. If two of three nodes
start on unmounted disks by mistake, the real disks can still come back.

## The previous leader's TTL

The first version gave every node a full TTL after an election. The failed leader is also a leaseholder, so its ranges waited for the election and then the TTL.
Safety needs only a TTL from some time after the heartbeat was sent, and the last change of the new leader's log is such a time. We use it for that one node; the others need the full TTL to find the new leader.

| Killed, nine real processes | Seconds until a write to one of its ranges succeeds |
|---|---|
| A node that is not a member | 3.17, 3.17, 2.92 |
| The leader, TTL from the election | 4.76, 4.31, 4.52, 4.43 |
| The leader, TTL from the last change of the log | 3.41, 3.39, 3.46, 3.44 |

## Whose clock judges an expiration

A leader that judges by its own clock admits its own far expiration in the moment after a forward step, and that is permanent. It therefore uses the median of the clocks in heartbeats and
Raft messages, kept as offsets from its monotonic clock; the votes give a new leader a majority of samples at once.

Wrong guess: that heartbeats are never queued for more than a second. In a 450-process cluster whose leader was starved by garbage collection, queued heartbeats made most clocks look slow, and 151 healthy
nodes were refused as ahead. Delay only lowers a sample, so the leader now trusts its last confirmed offset for a minute when the median falls below it.

## What the tests found

The package's random faults (2,000 seeds) found nothing. The whole-cluster simulation, which also changes membership, found three faults:

1. The disk check waited for the voters in the recovered state, which had since left the group. It now adopts the newest configuration of any witness.
2. A delayed first heartbeat undid a node's replacement, so repair waited for the dead node timeout. Only an acknowledged later epoch undoes it now.
3. A decommissioned node was removed while it held the right half of a split that the directory had not heard of. A live node must also report an empty store.

A test that wipes one of three real nodes twice in a row found a fourth, in 4 of 15 runs. Promoting the replacement first left four voters, one of them dead, so the quorum
needed the new node, which was then wiped too. Removing the unresponsive voter first fixed that, and had failures of its own; voters now change in [joint configurations](simulation.md#bugs).

We removed twelve defences one at a time; the tests missed three. Two were gaps in the old-disk tests (in one, a dead leader's messages in flight gave the counter away), now closed.
The third was a filter that ignored pre-votes while a leader was heard. It was redundant: the log grows every tick, so a voter that has timed out is behind and loses the pre-vote. We deleted it.

## What a member costs at 450 nodes

The members were the only idle nodes above 100 MiB and 0.02 cores. The leader's heap held 51 MB of descriptors, 29 MB of tree and ID map, 17 MB of planner index, the initial ranges and up to 1,000 log entries.

| Change | Effect by itself |
|---|---|
| Entries encoded in immutable pages, with the lease hints apart (bd2b4fc) | About 320 bytes a range became 92 |
| Appending in place, and not decoding an unchanged descriptor (000da7a) | Loading 250,000 ranges 0.61 to 0.34 s (0.33 as objects); a new lease for each 1.47 to 1.33 s (2.09 as objects) |
| Keys without the prefix that they share with their page (2fa7ec5) | 53 bytes a range; 0.40 and 1.19 s |
| The planner keeps IDs, and is rebuilt when a preference changes (bd2b4fc) | It no longer keeps descriptors alive. It was already idle without changes |
| Log entries leave memory once all followers have them, except 50 (bd2b4fc) | Up to 16 MB less between checkpoints |
| Heartbeat sockets are polled every 20 ms, outside Go's poller (f2e1c8b) | The leader of 200 nodes: 0.102 and 0.091 cores before, 0.081 and 0.078 after |

One string per entry would have been simpler than pages, at an estimated 110 bytes a range. Leaving the sockets in Go's poller with `SO_RCVLOWAT` silences the wake-ups, but hides the data from any other poller too.

With 450 real nodes, a leader was 94 MiB resident and another member 90 MiB, 16 s after the start, where the members had been 235 to 277. The profile still reported 118 MiB and 0.25 cores:
it takes the peak from 5 to 15 s after the start, and on shared cores the group had not settled by then. A CPU profile found the planner's index being rebuilt.

**The floor.** The leader must read and answer 900 heartbeats a second. In a profile with 200 nodes, its socket writes took 28% of 0.08 cores, about 45 µs each on these virtual machines, and its reads 9%. At 450 nodes those
two alone come to about 0.06 cores, on top of the 0.015 of any node. A follower applies every heartbeat and syncs ten times a second, for 0.03 cores. So 0.02 is out of reach of this design; it would take a tree of relays
that combine heartbeats and replies, which adds a hop and a failure mode to liveness. That is not built.

## Not done

- The dead node timeout restarts with each leader.
- There is no tool to rebuild the group after the permanent loss of a majority.
