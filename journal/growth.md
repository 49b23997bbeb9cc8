# Growing to three nodes

## The problem

A new cluster acknowledged writes while its system group had one voter, and a growing one while its ranges had one or two.
Losing the first node's disk at the first acknowledgement ended a three-node cluster for good. `/readyz` passed after 20 s regardless, and on the other nodes at once.
The simulation excused both cases. Without the exemption, 10 of its first 390 seeds failed.

## The rule

A leaseholder proposes a write only if its range has three voters and the system group's leader reports that the group has too, or if that leader waives it for a cluster of fewer than three nodes.

- **At the proposal, not the acknowledgement.** A replica that holds the write has then also seen the commit of the configuration. Otherwise a survivor could hold the write and still wait for the lost voter.
  For the same reason, the system group counts only once an entry after its last membership change has committed.
- **The waiver is a lease.** It ends with the node's heartbeat. A third node gets its answer only when the other nodes have confirmed the end, or after 3 s. So a leaseholder that is cut off from the news cannot acknowledge.
- **Nothing is stored.** The report follows from the state, so it also holds for old data directories and after `recover`.

## Keeping the wait short

With the rule alone, a write would wait for its range's turn in the planner and for a copy of the range. All of a large single node's writes would fail until its data was copied. This was calculated, not measured: 10 GB at 32 MiB/s take five minutes.

| Step | Effect |
|---|---|
| The third node joins only after the second has copied every range | The copy happens while the cluster has two nodes and takes writes |
| The third voter is promoted before it has a snapshot | Two voters were both needed, so this costs no availability. After a loss, the survivor sends the snapshot as a candidate |
| A waiting write orders its range's voters | It does not queue behind thousands of idle ranges |

The first step deadlocked in 1 of 12,000 seeds. A restarted sole voter waited for a dead node's word on its disk, that node's decommission needed a third node, and the third waited for the copy.
So a join is not postponed while any node is dead or low on disk space.

Rejected: starting the system group with three voters. The other two have no state yet, and would have to vote without one.

## Holes in the intermediate steps

| Step | Hole | Fix |
|---|---|---|
| One voter to three | It went through two, where the loss of the new disk stopped the range for good | One joint configuration |
| Two voters to three | A replica could hold the change without its commit, and wait for the lost one | The change commits early, and its commit index is synced |
| A delayed order from the two-node cluster | It removed the third voter | Such an order is dropped |
| Decommission | A node could be removed while it was a voter of a right half that the directory did not list | No node is removed until the directory covers every key once |

These were found by reading. Swaps, demotions and the system group's changes between three and five voters already keep a quorum after any one loss, and a decommission below three nodes is refused.

## The price

Three processes with the demo's round trips (64 to 146 ms), eight HTTP writers with uniform keys, on a shared machine. One run each; no write failed in any.

| Case | Longest write, before | After | All nodes ready, before | After |
|---|---|---|---|---|
| New cluster, from the return of `init` | 0.30 s | 0.96 s | 0.8 s | 0.9 s |
| Two nodes to three, 10 ranges | 0.30 s | 1.43 s | 0.6 s | 1.4 s |
| One node to three, 10 ranges | 0.15 s | 1.23 s | 0.5 s | 2.8 s |
| One node to three, 2,000 ranges, 200 MB | 0.19 s | 1.32 s | 0.6 s | 39 s |

The earlier readiness meant nothing, and that in the table still came too early: it did not wait for the third copy. With 200 MB in 40 ranges, the third node was ready after 20 s,
and losing the first disk then stopped some writes for 22 s, while the snapshots arrived. It now waits for its replicas: ready after 34 s, and 20 probed ranges took a write, one after another, within 7 s of the loss.
The longest write during that growth took 1.8 s.

A formed cluster pays one atomic load and a count of three replicas per log entry, and a few bytes per heartbeat.
If one of the three nodes stops before the system group has grown, writes stop until it returns or is replaced. Before, they continued on one disk.
