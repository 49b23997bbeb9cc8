# Where a lease may move under load

An independent tester (a model) found four ways in which load moved leases wrongly or stopped writes. Node processes shared three cores with other work, so counts are firmer than times.

## A follower that lags by seconds

A follower within 1,024 entries counted as caught up: 20 s at 50 writes a second. A drain beside a follower that lagged by 5.7 s made puts wait.

| Version | Longest put | Takeovers |
|---|---|---|
| Before | 4.9 s | 25 |
| A follower must have what the fastest follower had 0.5 s ago | 3.5 s; 3.1 s | 23; 23 |
| In a new term, also what its leader had applied at the start | 0.53 s; 0.45 s; 0.53 s | 1; 1; 0 |

The first version kept the drain off that follower. The planner then asked the new leaseholder to balance, whose term had no history yet.
The age of the oldest unacknowledged entry would be the obvious measure. But to a leader with a slow network all followers are late, and it must still hand over.

## A saturated link

A Raft stream that delivered 128 KiB counted as busy and had no delay, so that a bulk load would degrade no node.
A node now also measures for how long the oldest announced message of each peer has been on its way. If that exceeds 1 s for most peers, it counts as the delay of its network.
It is the receiver's measure on purpose: a sender whose streams all lag may just have the busiest ranges, and its successor would be in the same state.

| One node at 2 MB/s under 3 MB/s of puts | Degraded after | Failed puts |
|---|---|---|
| Before | 10 to 15 s | 11,186 |
| After | Under 5 s | 0; 0; 0 |

That node was ready again for some seconds while it lagged by 15 s and its streams had no backlog. It got no lease, because of the first rule.
A node behind only one busy stream is not degraded: that could be the sender, or the link between two regions.

## Shrinking stopped all writes

Decommissioning six of nine nodes stopped writes for 12 to 14 s, while all three remaining nodes were degraded. The tester suspected the client's routing, and so did I.
A put's error named the cause: "behind on compactions". Each snapshot added a sorted run, each of the three went from 30 to over 110, and writes wait from 64.
So background work was admitted without a limit, and writes paid for it.

| Version, with nine nodes on two cores | Failed writes | Writes stopped | Most sorted runs seen |
|---|---|---|---|
| Before | 13,729; 18,318; 18,465 | 12 to 14 s | 119 |
| Snapshots wait above 40 sorted runs | 979 | No | 76 |
| Those that await their checkpoint count too, up to 48 | 0 | No | 61 |
| Up to 40, and offers are refused instead of timing out after their transfer | 843; 0 | No | 54 |
| One snapshot per merge is always allowed; with the rule of the next section, and newer merges | 0; 703; 0 | No | Not recorded |

The last step is for liveness: writes alone can keep a node above 40 sorted runs, and would have stopped its repairs for as long.
The nodes still become degraded in turn, by syncs that are slow for lack of CPU time. The cause of the remaining `overloaded` writes was not traced.

## Leases between busy nodes

A survivor that a peer's catch-up kept busy counted that peer as healthy, and passed all its leases to the other survivor, which passed them back.
A node that is short of CPU time now counts no starting peer as healthy, and no lease that can wait moves to a node that is short of it. That also pauses a handover once its target becomes busy.

Three nodes of one core with 20,000 ranges, at half of their capacity, while one returns after 45 s: the tester counted 60,201 transfers, and 61 to 66% of the writes failed.
One run now had 4 transfers and no failure. It also had the cheaper catch-up of the same day, with which the survivors stayed below 0.85 cores. So **this rule's own gain was not measured**.

## Independent test

An independent tester (a model) found that lease preferences, drains and a graceful stop take as long as on 9720c0a7, with 300 ranges and also just after a restart. In the simulation, a drain whose only willing follower lags by 2 s keeps
the written ranges for as long as that lasts, and then completes. Bulk loads of 300 MB degraded no node. Repairs under heavy writes were not tried.

At 30% packet loss, 4 of about 100 seeds delayed writes before these changes, and 3 after them. `TestKnownIssuePacketLossDelaysWrites` again runs its five seeds at 30%, before the search at 45%.
