# Leases and failover

## Epoch leases

**Problem.** A lease with its own expiration must be renewed through its range's log. At 250,000 ranges and a renewal every 1.5 s, that is 167,000
log entries a second, more than the 120,000 writes of the [design scale](README.md), and no range would ever be idle. This was rejected on that arithmetic, and not built.

A lease here names an epoch of its holder, and one heartbeat per node keeps all its leases. At 450 nodes the system group sends about 2,100 messages a second.
The price is a dependence on that group, and three ways for a node to keep its epoch while being useless. Each has its own answer:

| The leaseholder | Answer |
|---|---|
| has a stalled disk | A heartbeat follows a synced write, and after 1.5 s its updates tell peers to carry on without it |
| reaches the system group but not its followers | They elect a leader, which asks for its floor [through a relay](#a-predecessor-that-only-the-system-group-reaches), and failing that asks that the epoch not be extended |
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

## A predecessor that only the system group reaches

**Problem.** A leaseholder that is cut off from its followers keeps its epoch. Writes waited about 8 s: detection and election, 2.5 s for a report that could not come, and a full TTL.

| Option | Outcome |
|---|---|
| Ask for the end of the epoch at the takeover | Not built. About 5 s by arithmetic, and every pause of 1.5 s would cost a node all its leases |
| The holder gives up its epoch when told | Not built. The next lease starts above the last expiration, which is still up to 3 s ahead |
| The holder stops its heartbeats when a range loses its quorum | Not built. Two dead followers of one range would end the leases of all its others |
| Send the floor request through a member of the system group | Built. No epoch ends |

The predecessor cannot apply the lease that replaced its own, so it steps down before it reports. It can serve again only after committing an entry of a new term, and that lease
precedes any such entry. At first only the system group's leader relayed, unless it had a replica of the range. The audit then cut a node from both other regions; its heartbeats
went through a member in its own, and writes waited for the epoch's end again. Now all members relay. A node with more than four failed peers uses no relay, so that a lost region
does not make every survivor connect to every member. The audit also cut a holder off just before it applied a split, and it did not answer for the right half, which it lacked. It does now.
That is safe because only a settled lease splits. So the right half's predecessor proposed the split, and what it has promised since that append covers only the left half.

Scenarios `leaseholder` and `system-leader` of the fault suite, old (26e0535) and new side by side on one 8-core virtual machine, three seeds:

| | Old | New |
|---|---|---|
| Leaseholder that reaches only the system leader: all ranges writable after | 7.7, 7.8, 7.9 s | by 4.5, 4.2, 4.3 s; the probe starts at 3.5 s |
| The same: longest write | the timeout of 5 s | 2.8, 2.6, 2.8 s |
| The same: failed reads and writes | 227, 391, 108 | 0, 0, 0 |
| System leader stalled on disk: longest write | 4.7, 0.4, 4.8 s | 3.2, 3.1, 3.0 s |
| Leaseholder killed: longest write | 3.3, 3.8, 3.2 s | 3.3, 3.7, 3.1 s |

The run with 0.4 s probably stalled a leader without written ranges. That row includes a second change. A new system leader counted its predecessor's TTL from the last entry in the log,
but a leader with a stalled disk appends the heartbeats of others for another second. It now counts from when it first saw that node's own last heartbeat.

That table predates the change to all members. The cost: until a dead node's epoch ends, its successors send about four futile requests per range through each relay. That was not measured at 450 nodes.

## A failure just after a start

The audit restarted all nodes and killed one 3 s later. Its ranges were taken over after 2.6 to 5.2 s. For 5 s after its start, a node left elections to the holder, which may be starting too,
even if it had seen that holder live and then fail. When the period ended, the delays of both followers had passed at once, which probably split the vote.
A holder that was seen to fail now gets no such period, and the followers' ranks count from its end.

## A transfer across a failed link

**Problem.** A link counts as failed after a second of silence, and a transfer can start within it. The third replica commits the new lease, and the target never hears of it.
The old holder waited 1.2 s, won a new election, took the lease over, and asked a relay for the floor of a node that had never served. The audit saw the range stop for 2 to 3.5 s.

| Option | Outcome |
|---|---|
| A round trip to the target before the transfer | Not built. It narrows the window and slows every transfer, and the wait inside the window stays |
| Give up after 500 ms of silence, and skip the pre-vote | Not built. By arithmetic still 1.9 s with a round trip of 146 ms, and a forced campaign can depose a target that has won |
| Take the lease back in the same term | Built (ec1afad) |

The target serves only after applying an entry of its own term. If the reversal commits, no such entry precedes it, so the target has promised nothing, and the lease is settled at once.
If the target has won meanwhile, the reversal cannot commit. This relaxes the rule that a leader never serves again in a term in which it proposed a transfer; it still never serves under the old lease.
It must not apply when a new leader only offers its leadership to a holder of an earlier term. My first test of that could not fail: its writes to the old holder stopped that holder's closed timestamp.

Eight minutes of the audit's link fault: 18 of 129,396 writes and strong reads took over 2 s before, and none of 258,380 in two runs after.

## A leaseholder that has been replaced

Requests wait at a leaseholder for up to a second, which hides a transfer or a split. An isolated or stalled node never learns of its successor, so it held every request with an old hint for that second,
long after the failover. Three of eight audits of ff5f731 failed on that: a strong read of many ranges took 2.2 to 2.4 s. A node now refuses at once if its disk is stalled or the range's majority is unreachable,
which is when the others replace it. So does the target of a transfer once its leader is silent, or it would wait for a lease that was taken back. It still waits while only the system group is down, because then no other replica would do better.

## Split votes after a stall

With 1,000 ranges, the audit stalled a disk while replicas moved. Most ranges failed over in 3 s, a few in 5.3 s, and one only after 7 s, when the stall had already ended. That last time suggested a range that waited for the stalled node; the simulation pointed to something else.

A sweep of the stall's time through a replica move, with equal latencies, found nothing above 4 s in 800 runs. With unequal latencies, the holder's own replica moving, and a node that had just started, 7 of 1,560 runs took 6 s.
The trace showed two split votes in a row. A holder that begins a transfer stops announcing its range, but counts as live until it notices the stall, 1.5 s later. The followers' stagger counted from the end of the announcements.
When the holder failed, each moved up a rank, both were overdue, and both campaigned. Retries are separated only by a random half of their backoff, which is little more than an election.

The stagger now counts from the holder's failure. In the same sweep, 6 runs took 4 s and none longer; before, 19 took 4 s and 7 took 6 s. That the audit's ranges had split votes is an inference from their times, which match the third and fourth attempt.
Separating retries by rank was not built: it would delay the second rank whenever the first has the shorter log.
