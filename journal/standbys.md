# Standbys

## The problem

An independent tester (a model) measured both at commit 9720c0a7, with nine nodes and 60 ranges.

- While one node was down, a third of its region's reads took 67 ms instead of 0.8. With ten nodes per region, each restart sends a tenth of them across an ocean.
- A region and then one node stopped 20 ranges. [Expansion](region-outages.md) ends that only after five minutes and a copy of all data.

Five fixed voters fix neither, and end early commit. So a range keeps three voters, and gets a non-voter in each region that can take over a vote without a copy.

## Decisions

- **A standby is the non-voter of a read-only region.** No new role, message or format was needed, apart from the setting.
- **Roles change directly.** A non-voter used to become a learner before it voted, and a demoted voter too. Clients would lose the replica for that moment, and a voter that is down would never leave that state, because a learner must catch up.
- **The order of a descriptor records its home voters.** Without that, a promoted standby has twice its share of the votes, and the planner copies data to even that out, during every restart.
  I considered freezing the balancer instead, and swapping back by the counts. That does not restore the same copysets, so a rolling restart would mix them.
  A swap for a voter that is down keeps the order, and any other exchanges the two indexes. If the order is wrong, the cost is a move.
- **Both replicas of a region serve reads, in turns of 1 ms.** The standby's cache is then warm when it is needed. The price is that both cache the same rows.
  The earlier tie-break, the first local replica from a random index, gave three local replicas 60, 20 and 20%.
- **A large snapshot waits for a source in its region.** Before, a node took those beyond eight at once from their leaders: 25% of a repair of 138 MB crossed regions, and now none does, in the same time (one run each).

I first made clients ask the directory for new non-voters, now and then and when their local replica was down. A mutation of that survived its test, because the reply to a remote or repeated read carries a newer descriptor.
I wrongly took that for every reply, and removed it: the extra non-voters of a hot key then served nothing. Now one read in 1,024 asks for the descriptor, which costs the system group nothing. The client of commit 9720c0a7 does not.

## Peers

Six replicas give a node five peers per copyset instead of two, and as many again for the copysets of which it has standbys. The figures are from the planner's model.

| Choice of the standbys | Most peers of a node |
|---|---|
| A fixed partner node in the region (not built) | About 50, by counting. One node would also take all reads of a failed one |
| Two copysets hold each other's standbys | 26 to 29 in a new cluster of 30 to 120 nodes |
| The same, after a death, two joins, a decommission and a growth from 90 to 135 nodes, with a limit that counted only voters | 70 |
| The limit and the retirement of peers count every replica, and a range moves together with its standbys | 32, and up to 55 while replicas move |

Sixteen would allow three copysets per node, so the limit is 32 with standbys.
A move of a standby for balance may not exceed the limit at all. When it could pay for an excess, as a voter's move can, the retirement undid it forever.
So a node that joins alone ended with its share of the voters and only half of that of the standbys. The growth to 135 nodes took 19,900 snapshots, where 12,000 would do.

## Measurements

Nine processes with the demo's round trips, on cores that other work shared. So trust the counts more than the CPU times.

**Cost**, with 900 ranges, 25,000 reads and 2,000 writes of 1,000 bytes a second for 10 s. The setting alternated in one cluster.

| `replicas-per-region` | CPU-seconds of all nodes | MB sent to peers | Idle messages a second |
|---|---|---|---|
| 1 | 11.2, 11.8, 12.0 | 45.2, 45.4, 45.4 | 433, 445, 440 |
| 2 | 16.1, 15.1, 14.9 | 115.7, 115.6, 115.8 | 545, 532, 549 |

The leaseholder feeds all five other replicas, four of them in other regions. That is about 92 MB between regions, by counting, where a feed through each region's voter would keep it near 46 MB.
That feed is not built. It would also spare the leaseholder two of its five copies, and delay a standby by its voter's apply.

**A node is killed, and restarted 16 s later**, under 10,000 reads and 500 writes a second from its region, for 60 s. One run each; no request failed, and no answer was wrong.

| | Reads from another region | Follower hits | Read p99 |
|---|---|---|---|
| One replica per region | 46,015 | 90.05% | 70 ms |
| Standbys | 0 | 99.98% | 8.7 ms |
| Standbys, with the client of commit 9720c0a7 | 0 | 99.96% | 8.4 ms |

Afterwards each of the 900 ranges had its former voters and nodes.

**A region fails.** The time is from its failure until a sample of 100 ranges has five voters, and includes the 10 s of the voter timeout. One run each.

| Ranges | Cores | Time | CPU-seconds of the six nodes | Creating the standbys |
|---|---|---|---|---|
| 10,000 | 3 | 18 s | 21 | 21 s |
| 100,000 | 8 | 67 s | 208 | 120 s |

250,000 ranges were not measured. At 2 ms of CPU per range, these six nodes would take about 150 s. Twenty nodes have a third of that work each, unless the system group's directory limits them.
I did not profile it. Each range takes two changes of its configuration, for which it leaves the direct mode.

## What the simulation found

A node lost its disk in a region of one machine. Its standby stayed forever, because no node could replace it. A dead standby is now dropped if its region runs and has no other node.

In a cluster of two regions with zones, the move of a whole range and the move of one standby undid each other forever, because they used different shares. Both now descend one sum.

## Independent test

An independent tester (a model) found no lost write and no wrong answer, and three bugs, which are fixed.

- [A leaseholder that reached only one voter stopped its range](bugs/leaseholder-without-quorum-blocks-range.md).
- The first node of a returning region got the votes of those that started a moment later. That changed the home voters of 38 of 90 ranges, and cost 23 copies. An expanded range now waits for the stable period, and the same run changes none.
- A dead standby of a read-only region stayed forever if no other node could take it.

It ran 3,500 seeds with standbys. With lowered thresholds, a sample of random seeds still had no extra non-voter. On real processes it tried:

- Under checked load with watches: a region and then a node down, a flapping node, a rolling restart, changes of the setting, and a decommission. None of 700,000 requests failed.
- `recover` from one region, also of expanded ranges. One and two regions, a region of one node, a read-only region, and an upgrade from commit 9720c0a7.
- The fault suite's `lost-disks`, `transactions`, `merges` and `random`, with the setting applied by a temporary patch.
- Disks of 700 MiB without space for a second copy. The copying stopped at the placement reserve. While a disk is just above it, ranges add and remove learners whose snapshots it refuses.

It did not try a restore from copies on real processes, zones, or more than nine nodes.
