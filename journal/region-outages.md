# Region outages

## The problem

An independent tester (a model) stopped one region of nine nodes, at commit 9720c0a7.

- After `--dead-node-timeout`, all 60 ranges had two of their three voters in one region, and 28 acknowledged a put without leaving it.
  The loss of that region's disks would have lost acknowledged writes, even if the absent region had returned intact.
- The repair removed the absent region's replicas. On its return it deleted them, and received 655 MB for 9 MB that it had missed.
- If the region had two system voters, the failure of one more voter stopped every request, although two thirds of the ranges had a majority.

The planner counted only the regions that had a node that was not dead, so a cluster with a dead region was a cluster of two.

## Options

| Shape during the outage | Majority in one region | A further node fails | The partition moves | Cost |
|---|---|---|---|---|
| 2+1, as before | Yes | Survives | Stops half of the ranges | Copies all data twice |
| 1+1+1, with the absent voter | No | Stops its ranges | Survives | None |
| 2+1+1 or 2+2 | No | Stops its ranges | Stops half of the ranges or all | One or two copies |
| **2+2+1, with the absent voter** | No | Survives | Survives, [once the system group has readmitted its voter](#independent-test) | Two copies, and a second round trip per write |
| Always 2+2+1 | No | Only if the absent region has the single voter | Survives | The same, without an outage |

Only the first and the fourth were built. The other rows follow from counting quorums. A range keeps 1+1+1 if it cannot have 2+2+1.

## Decisions

- **The rule belongs to a copyset.** A region without space is absent for the ranges of its dead node, and present for the others.
  The earlier rule "a third copy in another region is better than none" also gave a region the majority, and now applies only where one has it anyway.
- **Two single promotions, and no joint change.** A descriptor can express only a joint swap. Both learners catch up first, so four voters last for one commit.
  A surplus leaseholder passes its lease on before the first demotion, for the same reason.
- **A range shrinks to its oldest three replicas.** In the planner's model of 450 nodes and 25,000 ranges, the outage takes 50,000 copies and the return none, after which
  the balance and the 12 peers are as before. During the outage a node has up to 24 peers, and up to 27% more or fewer replicas than the mean.
- **A returning region gets 30 s.** Its nodes start at different moments, and the first would otherwise receive the replicas of the others.
- **The system group uses the same shape after 10 s.** Its state is small, so it replaces any voter that early. The restart check still uses the dead node timeout.
  Every member keeps the history of outages in memory, so no format has changed. A member that has just started knows of no earlier outage, which can only shorten the 30 s.
- **Ranges that an earlier release has repaired heal when the region returns.** Healing them sooner would take a voter without data on a dead node, and five voters.
  Those need cluster version 9, which cannot be finalized while that region is down.

## What the simulation found

The oracle rejects any change of voters that gives a region a majority. It found these in the first 1,600 seeds with region outages:

| Finding | Fix |
|---|---|
| A range with 2+1+1 voters swapped its only voter of the third region for a learner elsewhere. 2+2 has no majority, but cannot shrink without one | A swap must also keep three regions |
| A node on an old disk has its own ID written off, which decommissions it. If it was its region's only node, the cluster had two regions until it had joined again | A written-off node keeps its region until an operator asks for the decommission |

My first fix of the second looked only at the revocation that marks an old disk. The same seeds failed again: without a leader, the copy gets the override that an operator gets, and the records
do not say who asked. A further field would need a new format, so the leader remembers the request instead, and the command repeats it. Forgetting it delays a decommission, and loses nothing.

Reading the swap's code showed a third: a move of two replicas replaced a failed voter with whichever learner caught up first, also one in the region of another voter.

## What assumes three voters

| Code | With five |
|---|---|
| Early commit | Off, so a write takes two round trips. A mutation that enables it fails the simulation |
| The nearer follower, for deferred messages and strong reads | Off: all voters are asked at once |
| Replacing a candidate that is behind | Off: the ordinary election follows |
| Direct replication | Works for up to two read-only regions. With more, a Raft node takes over |
| The restart check | Asks four verifiers, of which the absent one is excluded if its epoch had ended |
| Merges | Only ranges with the same voters, because the absent one cannot move |
| `recover` | Keeps three of the newest copies, now in different regions |
| `status` | Counts a range as fully replicated if it survives one more loss |

## Measurements

Nine processes on three shared cores, with the demo's round trips. The figures of commit 9720c0a7 are the tester's.

| | Commit 9720c0a7 | Now |
|---|---|---|
| Ranges of 60 with a majority in one region, after the repair | 60 | 0 |
| Writes that succeed after a region and a further system voter have failed, before the dead node timeout | 0% | 66%, which is the share of ranges with a majority |
| Sent to a returning region that has missed 9 to 10 MB of 550 MB | 655 MB | 1 MB of snapshots, and the log |

In one run, the median put at the leaseholder took 72 ms with 1+1+1 voters and 138 ms with 2+2+1, both without the third region.
That is the price of the expansion. A leader could win it back by waiting for the follower in its own region first, and then committing early; that was not tried.
The same run upgraded a cluster whose ranges commit 9720c0a7 had repaired to 2+1. They were in three regions 2 s after the third had started.

## Independent test

An independent tester (a model) ran real processes under checked load with transactions, splits and merges. It found no loss and no wrong answer.

| Finding | Result |
|---|---|
| Six nodes in three zones of one region. After a zone had been down for 10 s, the system group had 2+1 voters in the other two, and kept them for 30 s after its return. Restarting the next zone then stopped the cluster, although no range was under-replicated | Fixed: until the dead node timeout, one failed voter stays if a zone would otherwise get a majority |
| A partition that moves from a dead region to another, with no interval, stops the cluster. The members have excluded the dead voter, and only a commit ends that. The scripted simulation test leaves 5 s between the two | A known issue. A cluster of three nodes has always waited there, and the exclusion is what lets a node reboot during the outage |
| After a power loss of the two running regions, the cluster waits for the dead one. The repair of commit 9720c0a7 had removed its voters by then | In the manual. It is the price of keeping that voter |
| A rolling restart of six nodes with 13 s of downtime each shrank the system group to three voters, because the restarted nodes were in their stable period | Fixed: such a node takes a vote if the group would otherwise shrink |

These passed, with 1 to 39 nodes:

- While expanded: a further node, a partition that moves after 4 s, a power loss of all nodes, an old disk, an empty disk, a full disk, `drain`, `decommission` of nodes and of the region, backups, `recover`, and three read-only regions.
- A rolling upgrade from commit 9720c0a7 and back, with reboots and a power loss. No request failed. A `finalize` during an outage starts the expansion.
- With 39 nodes, one had 22 peers during the outage, and no request failed. Only the planner reads `MaxPeers`.
- One zone after another down for 17 s, in one region and in two, after the fix.
- Four idle nodes sent 165 messages per second with 24 expanded ranges, and 157 with 600.
- A cluster built with the race detector, and 1,300 fresh seeds with region outages.

The random tests seldom replaced a system voter before it was dead, because their dead node timeouts are at most 10 s or longer than the run.
With a voter timeout of 3 s, 1,200 seeds of the simulation and 200 of the system group passed. The latter's test now has such runs.

Not tried: an expansion of much data, or one that fills a disk midway.

## Two further seeds

Two of 15,000 new seeds gave one region a range's majority.

- **940008154 was a bug.** A leaseholder that was cut off from the system group had an assignment for a node whose record it lacked. It took the unknown region for a further one, and swapped that node in for a voter of another region.
  A swap now waits until the leaseholder knows the region of each target. `TestSwapWaitsForTheRegionOfEachTarget` failed before.
- **940009102 was the simulation's own order.** A random move named two nodes of one region, which suspends the oracle's check until the next fault phase. The leaseholder carried it out 15 s later, after the check had resumed.
  A follower had kept the assignment. The check now resumes only once no replica holds such a move, and that seed passes at its commit with this change.
