# Leases and failover

## Epoch leases

**Problem.** A lease with its own expiration must be renewed through its range's log. At 250,000 ranges and a renewal every 1.5 s, that is 167,000
log entries a second, more than the 120,000 writes of the [design scale](README.md), and no range would ever be idle. This was rejected on that arithmetic, and not built.

A lease here names an epoch of its holder, and one heartbeat per node keeps all its leases. At 450 nodes the system group sends about 2,100 messages a second.
The price is a dependence on that group, and three ways for a node to keep its epoch while being useless. Each has its own answer:

| The leaseholder | Answer |
|---|---|
| has a stalled disk | A heartbeat follows a synced write, and after 1.5 s its updates tell peers to carry on without it |
| reaches the system group but not its followers | They elect a leader, which asks that the epoch not be extended |
| is heard by the system group, but gets no replies | It steps down after 2 s, if a peer is live. The simulation found this one |

## Failover

**Problem.** When a leaseholder dies, its followers' closed timestamps stand still. Three-second reads stop being servable after 3 s, and an
epoch ends only after its 3 s TTL, plus an election.

Two options were built. *A shorter TTL* waits for the epoch to end (8d358e8), with a TTL of 1.5 s and heartbeats every 250 ms (946eef5); both were removed in af3aa3f.
*Early takeover* takes the lease after 1 s of silence, closes timestamps at once, and writes only when the old holder's floor is known.

Nine nodes, 5,000 ranges, one node killed under 5,000 reads and 400 writes a second from the other two regions; one 8-core VM, alternating, three runs each.
No request failed.

| | Longest read, ms | Longest write, s |
|---|---|---|
| Waiting, TTL 3 s | 305, 514, 552 | 3.42, 3.43, 3.47 |
| Waiting, TTL 1.5 s | 2, 3, 5 | 1.71, 1.76, 1.77 |
| Early takeover, TTL 3 s | 2, 3, 7 | 3.08, 3.09, 3.27 |

The shorter TTL is better for writes, which I had underrated. Its cost is false expiries. The same cluster ran for 22 s beside busy loops on its 8 cores, with no node failing:

| Busy loops | Epochs ended: early takeover | TTL 1.5 s | Failed reads of 100,000: early takeover | TTL 1.5 s |
|---|---|---|---|---|
| 400 | 0 | 19 | 0 | 10,550 |
| 600 | 5, 11, 6, 1 | 15, 8, 20, 5 | 18,080, 14,140, 14,675, 272 | 43,010, 22,768, 21,842, 1,941 |
| 1,600 | 1 | 0 | 494 | 0 |

The runs vary widely, and 1,600 loops hurt less than 600, for a reason that I did not find. Over all six pairs, the short TTL ended 67 epochs against 24,
and failed 100,111 reads against 47,661. No run had a wrong answer. Early takeover stays, for two reasons beside that: a false alarm costs it one
round trip, because a live predecessor reports its floor, where a false expiry costs every lease of the node; and the system group's own failover, 0.8 to 1.3 s, needs room inside the TTL.

**One mechanism, three uses.** A takeover lists every former holder whose floor is unknown. Settling is the same function, applied by the holder to its own lease, and so is
regaining a lease after a restart. Settling through the log costs one round trip more than settling in memory, and spares later leases from inheriting the list.

**No election timers.** A follower is at rest while a live peer announces its range. The first design tracked Raft's leader instead, but a
restarted follower does not know its leader, and a leader that has been removed never says so. Announcements already carry both facts.
Etcd/raft's own protection against disruptive candidates needs CheckQuorum and ticks, so the store drops a pre-vote itself while it hears the announcer.
