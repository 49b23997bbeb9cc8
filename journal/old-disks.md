# Old disks

## The problem

The first release compared disk counters: a node was refused if a peer had seen a higher one. The comparison passed after 1 s without the peers that knew.
With three nodes, one restored, one lagging and the third down for 15 s, a strong read returned the overwritten value, and the acknowledged write was gone for good.

## Options

| Option | Why not, or why |
|---|---|
| Wait for all peers' counters | A witness that restarts forgets what it saw. Making that durable puts a third sync before each acknowledgement. It still misses an entry that a follower committed early and served, whose acknowledgement never arrived: nobody has seen that counter. Not built |
| Accept a quick restart, before the others could have elected a leader | Rests on the witness's clock, which stops in a suspended machine. Not built |
| **Ask the witnesses for their logs** | Whatever a replica acknowledged came from a leader that has it, and whatever it voted for has that term. So the witnesses' terms and log ends bound what it can have forgotten. Nothing is stored or sent per write, and a counter that catches up changes nothing |

The counters between peers and between members are gone. The heartbeat's remains, to give a clearly old disk a new ID.

With three replicas the wait cannot be avoided. "Z crashed and X restarted" looks the same to W as "W was cut off, X and Z committed, Z crashed, and X was restored".
So the only way to skip Z is to make sure beforehand that X and Z commit nothing unnoticed. That is an *exclusion*: X logs that it ignores Z until the system group shows Z live.
I first planned to have the system group confirm X's counter after Z's epoch had ended. That proves nothing by itself, because a node without an epoch still votes and acknowledges.

A majority of five voters' answers is not enough either: a silent candidate may hold the forgotten vote. An entry that the others commit after the restart is, because that candidate's log lacks it.

## What went wrong

- **Excluding a system voter whenever its epoch had ended** stopped a three-node cluster when a partition moved from one node to another, with no restart involved: readmission needs the third voter.
  A closed port now serves as the hint that the process has ended, in which case it would wait for the third voter anyway. A silent node is excluded only once it is dead.
- **An old disk that set itself aside at once** left every node that was waiting for its answer waiting for good. It now has its ID written off first.
- The first 15,000 seeds found no wrong answer, and 10 waits that never ended:
  - for the longer log of a learner, which nobody can elect;
  - for a voter that had not applied its own promotion, which pre-votes normally tell it, and a replica that is behind sends none;
  - for a voter that had destroyed its replica, while the only node that knew the newer voters was never asked;
  - for a removed node whose record was still live.

## The price

Time from the start of the process until `/readyz`, with three nodes in the demo's three regions, 1,667 ranges and no load. Median and range of six restarts, from three alternating
runs of each build on a shared and overloaded machine. The new build has other changes too.

| | First release | Now |
|---|---|---|
| One node, killed and down for 5 s | 1.2 s (1.0 to 1.5) | 1.0 s (0.9 to 1.8) |
| All nodes killed | 2.1 s (1.8 to 2.7) | 2.1 s (1.7 to 2.8) |

A start has two more round trips, one to the system group's leader and one to the witnesses, and four small envelopes per replica. A write has no new message, sync or allocation.

The failures that now wait are listed in [the manual](../docs/system-group.md#old-disks). The worst is a power loss after which one system voter stays down: the cluster used to
continue, and now needs `decommission`. In the simulation, which overlaps faults on purpose, 3,000 seeds needed 1,929 such requests, counting repeats.

## A copy that knows no witness

A copy from a cluster of one node led alone after a restore, although the cluster had grown to three. It served an overwritten value. When the other two returned on their current disks,
they took its higher term for that of their witness, and all three served the old value. The simulation had excused every copy that was taken before the third node was ready.

Nothing inside can tell that copy from a single node's restart, so the evidence has to come from outside. There are two sources, and both are used:

- `--join`. A node that knows no other waits for those addresses, and any node of the cluster answers with its node records, even before it runs. The usual wait for witnesses follows.
- A message from a node ID that a sole voter has never admitted. It is not answered, and the node sets its data aside once it has applied its whole log.

Without `--join`, the copy still runs alone until a later node reaches it. The price is that a single node whose `--join` names absent machines no longer restarts.

The simulation now copies a disk at any time, and restores it once it is no longer a majority by itself. Restores before that failed 10 of 3,000 seeds.
Nine were a sole voter that had lost entries which only it held, and the tenth was a stall that I did not examine.

With those copies, batches of 10,000 to 30,000 seeds found more faults:

| Fault | Fix |
|---|---|
| A copy from just after `init` skipped the nodes that had no epoch yet, and led alone | A sole voter waits for every admitted node. One that has no ID cannot answer a probe, so its join request counts as the answer |
| A node was ready while the directory lacked a right half with two voters, which an old disk then stopped | Full redundancy needs a directory without gaps |
| A voter stayed excluded for good, because the third one, on a copy from before its membership, could not vote | A probe from a voter without state ends the exclusion |
| A waiting witness kept an append for later, reported a log without it to the restored leader, and then committed it | A kept message is dropped once its sender has restarted |
