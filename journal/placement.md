# Placement

## Problem

Each node sends one closed timestamp update every 200 ms to each node that follows one of its ranges. With 450 nodes and 1,667 replicas
on each, a node shares a range with nearly every node that it may, and one message per pair is already too many. The budget is 40,000
idle messages a second. So placement has to bound each node's *peers*, and keep that bound through repair, growth and splits.

## Random placement against copysets

`go test ./internal/placement -run '^$' -bench Layouts -benchtime 1x`: 450 nodes in three regions, 250,000 ranges. These are counts over the
computed placement, not measurements of a running cluster. Messages are five a second for each (leaseholder, follower) pair. Imbalance is the
largest distance of a node from the mean. The failure columns are the share of all node pairs that cost some range its quorum, and of all triples that hold all its replicas.

| Placement | Peers | Messages/s | Replica imbalance: all / a busy tenth | Two failures stop a range | Three failures lose a range | Senders in a repair | Most leases gained by a peer of a failed node |
|---|---|---|---|---|---|---|---|
| Random, one node per region | 300 | 658,695 | 7.7% / 19.6% | 66.8% | 1.6% | 297 | 1.4% |
| Copysets | 2 | 4,500 | 0% / 0% | 0.45% | 0.0010% | 2 | 55% |
| Copysets | 4 | 8,990 | 0% / 0.8% | 0.89% | 0.0020% | 4 | 29% |
| Copysets | 8 | 17,820 | 0% / 0.8% | 1.8% | 0.0040% | 8 | 16% |
| **Copysets** | **12** | **26,560** | **0% / 0.8%** | **2.6%** | **0.0060%** | **12** | **10%** |
| Copysets | 16 | 35,120 | 0% / 0.8% | 3.5% | 0.0079% | 16 | 8.6% |
| Copysets | 32 | 68,550 | 0% / 0.8% | 6.8% | 0.016% | 29 | 7.2% |

Random placement landed in a589232 and was removed in 16697e7. It wins only on the spread of a failure. Copysets make a loss rarer but larger:
at 12 peers a fatal triple holds 278 ranges, where a random one holds about one. The leases of the busy tenth were within 4.6% in every row.

A new cluster gets 12 peers per node, and the limit is 16. The four in between pay for the copysets that repairs and joins create.

The layout is systematic sampling: nodes lie along an interval of length 3 in proportion to their share, and a range at position p takes the nodes at
p, p+1 and p+2. One rule covers one region, two, more than three, and unequal ones. Each permutation of the nodes adds about two peers.

## The planner

A loop over a million ranges several times a second would starve the system group, so the planner reads an index that groups ranges by voters,
leaseholder and preferred region, updated in O(1) per directory change. At 1,000 nodes and 1 M ranges a call on a balanced cluster takes 11 to 12 ms,
and the initial placement 0.6 to 0.7 s.

Replica moves descend one function, the sum of count²/share, and must gain more than a cost per snapshot and per new peer. Lease moves lower the sum of squared
lease counts. Neither can cycle. Retiring a surplus peer is the one step that may raise the sum, so it has no such proof; 3,000 random
histories of joins, stops, decommissions, low disks, splits and lost orders all reached a fixed point (40 run as a test).

`-bench Convergence`, against a model of the leaseholders in which an order takes three rounds and each step is delayed with probability 0.1.
(The store adds one replica at a time, so it takes more steps for an order that moves several.)
Every run ended with replicas and leases within 5% of even. The longest call was timed once, on a machine that was busy with other work.

| Event | Nodes / ranges | Rounds | Snapshots | Peers: final / peak | Longest call |
|---|---|---|---|---|---|
| Node dies | 30 / 16,700 | 21 | 1,677 | 13 / 14 | 2 ms |
| | 450 / 250,000 | 9 | 1,667 | 14 / 14 | 14 ms |
| | 999 / 1 M | 12 | 3,003 | 14 / 14 | 46 ms |
| Decommission | 450 / 250,000 | 22 | 1,667 | 14 / 20 | 8 ms |
| Restart | 450 / 250,000 | 5 | 0 | 12 / 12 | 14 ms |
| One node joins | 30 / 16,700 | 32 | 1,676 | 13 / 20 | 3 ms |
| | 450 / 250,000 | 35 | 2,762 | 14 / 20 | 26 ms |
| | 999 / 1 M | 67 | 7,263 | 14 / 20 | 105 ms |
| Cluster doubles | 30 / 16,700 | 23 | 24,680 | 14 / 20 | 25 ms |
| | 450 / 250,000 | 203 | 372,262 | 16 / 20 | 216 ms |
| | 999 / 1 M | 564 | 1,438,392 | 16 / 20 | 387 ms |

Repair, decommission and doubling copy almost nothing twice. A single join into a large cluster copies 1.7 to 2.4 times the node's share: with seven
copysets it has few donors, which then have to be refilled. That is the price of the peer bound. Large doublings are limited by the 4,096 orders in flight.

### On node processes

`TestNodeProcessesGrowRepairAndShrink` with larger constants, the demo's round trips and clock offsets, ten keys per range, no client load, and the decommissions started together.
One run each, on one busy 32-core machine. Each time runs until every range has one voter per region, and replicas and leases are within 15% of even.

| Nodes / ranges | Doubling, from the first join | One node killed, with a 10 s dead node timeout | Decommissioning the other new nodes |
|---|---|---|---|
| 9 / 5,000 | 12.5 s | 12.8 s | 7.1 s |
| 30 / 16,700 | 21.7 s | 12.6 s | 10.8 s |

The very first run, with three nodes, left one range on the killed node for two minutes. It did not recur in eight runs after the store began to publish a range
whenever a node starts to serve it. An order that kept going to the dead leaseholder would explain it, but we did not confirm that.

### What went wrong

- **Peers during a move.** The first version bounded only the final peers. A moving range has its old and new replicas at once: when three nodes joined
  150, one node had 92 peers, and 126 when they left. Now orders may add four transient peers, and the peak is 20. That join went from 14 rounds to 51.
- **The transient limit then misdirected repair.** When the best node was merely busy, a worse one was taken and later relieved: decommissioning one of 450 nodes took 3,018 snapshots
  with 5% of slack in that choice. Waiting for any node that is 2.5% better brought it to the minimum, 1,667.
- **Too few peers.** A cluster that grew from one range by splits ended as disjoint triples, with 2 peers per node: the top row of copysets above.
  A slightly negative cost for the first eight peers gives up to 14. With all splits at the end of the keyspace, that and the transient limit together cost 43,106 snapshots instead of 28,623.
- **Leases tied to copysets.** The initial leaseholder broke ties by rotation, in step with the layout, so a node's leases sat in few of its copysets.
  It showed as load balancing that stalled at 1.75 times the mean; we first blamed the choice of the cold lease. Seeded random ties gave 1.27, against an optimum of 1.22.
- **Exchanging equals.** Load is balanced by exchanging a hot lease for a cold one, which leaves the counts alone, so the two balancers cannot fight. With 10% noise,
  equal leases were transferred 530 times in 100 intervals. The cold lease must now have at most half of the hot one's load, and the same test makes no late transfer.

### Decisions without a comparison

- Load is balanced every 10 s, apart from the rest, because reports need time to reflect a move. A report lists only the hottest leases,
  so the cold side of an exchange is an estimate, and a node whose load is spread over hundreds of leases is relieved slowly.
- A node with a low disk gets no replicas or leases, but sheds none. It reports a flag and not a size, so shedding would clear the flag and balancing would refill it. ([Degraded nodes](degraded-nodes.md#a-full-disk) changed that.)
- When a whole region is dead, its ranges get a third replica in the other two, and move back when the region has nodes again.
- A node of a small region must share ranges with many nodes of a large one, so its peer limit grows once the regions differ by more than four times.
