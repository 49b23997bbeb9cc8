# Placement by reads and bytes

## The problem

An independent tester (a model) measured both at commit 9720c0a7, with nine nodes.

- After 13 splits by load, a region's three nodes served 0, 0 and 150,100 reads a second. A split keeps its nodes, and only leases followed the load.
- 100 MB of new rows stayed on three nodes, because 900 empty ranges kept the replica counts within their tolerance.

## Decisions

- **One balancer serves both.** A node reports a total and up to 16 replicas, for reads and for bytes. A region's reads and bytes stay in that region, so each is balanced by itself.
  The changes of one range in several regions share one assignment.
- **A move replaces one replica if the peers allow it.** Otherwise the whole range joins nodes that share ranges already, which takes more copies and adds no peer.
- **The balance of the counts evens out the rest.** It skips the ranges that were moved for their load, for as long as reports list them. An exchange for a cold range would double the copies.
- **Against thrashing**, a node must be 20% above the mean, the new node must end 15% below the old one's load, and a range must be hot in two rounds of 10 s.
  In the planner's model, a hot spot that moves every round causes no copy. One that stays for 20 s or more is followed, at up to 16 copies per node and round.
- **A range that no move relieves gets extra non-voters.** That is a single key, and also two or four equal ranges on three nodes. The code that places standbys places them.
  The leader keeps their number in memory only. A new leader removes them and adds them again after about 30 s, which a field in its log would avoid.
- **A get counts by its keys**, as a gateway's own reads already did. A split can turn one request into several, but never into more than its keys, and only above 20,000 keys a second.

## What failed

| First version | Result in the model | Fix |
|---|---|---|
| Report the 16 largest replicas | With standbys, the list filled with ranges that the lightest node already had. A node kept 44% of its region's bytes | A node varies its choice among replicas within a factor of two |
| Add one extra at a time, if it is a gain | Two equal ranges stayed at 50, 25 and 25%: only two extras together are a gain | Judge them together |
| Plan only after a change of the directory or a node | The last extra was never removed | Plan once more after each round |

## Measurements

Nine processes with the demo's round trips, and one replica per region. The figures of commit 9720c0a7 are the tester's.

| The busiest of a region's three nodes | Commit 9720c0a7 | Now |
|---|---|---|
| 150,000 reads a second of 900 adjacent keys, after 70 s | 100% | 37, 38, 38, 36% |
| 80,000 reads a second of 200 adjacent keys, after 60 s | Not recorded | 35, 39, 35, 36, 35% |
| 30,000 reads a second of one key, from one client | Not recorded | 100% for about 30 s, then 34% (two runs) |
| 100 MB of new rows beside 900 empty ranges | 100% | 37, 44, 39, 48% at the first check below 60%, within 30 s |

The extras of the single key were removed 64 s after its reads. No read failed or left its region. A moving hot spot, larger regions and standbys were tried only in the model.

## Independent test

An independent tester (a model) ran each once, on nine processes.

- A bulk load of 200 MB into one range took 62 snapshots for 94 ranges, and none afterwards. Then 60,000 Zipf reads a second moved one replica in 100 s.
- One hot key got two extras, and kept them under writes. While they were removed, 554 writes reached a watch and an exact read on each node of the region.
- Hot keys (Zipf 2.0) that moved every 5 s caused 6 copies in 60 s, and every 25 s, 13 in 100 s. So unlike in the model, a quick hot spot causes some. They ended with the load.
