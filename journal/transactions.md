# The transaction protocol

## Problem

A shipment and its index rows could not change together, so an exact snapshot still showed a shipment on two trucks.
Transactions had to be serializable across ranges, take one round of consensus, and send no three-second read to a leaseholder.

## The scheme

| Option | Assessment |
|---|---|
| Two-phase commit with a coordinator record | Two rounds of consensus |
| Intents in storage | Followers must redirect at an intent, and immutable sorted runs would be rewritten |
| Agreement on a timestamp, with execution in that order | Plain writes wait behind undecided transactions |
| **Parallel prepares in replicated state, no coordinator record** | Chosen. The commit timestamp is the highest prepare timestamp |

These were compared on paper. A replica publishes `min(promise, oldest prepare - 1)`, so the read path did not change.
The price is that an undecided part holds back its whole range. A check of locks per key would avoid that, but weaken the closed timestamp.

## Choices within it

**The leaseholder validates, and logs the verdict.** The first design validated at apply, with a digest per span. That reads on three replicas,
needs a scan over the unapplied entries of the same batch, and cannot name the key of a phantom. The leaseholder had to read at the read timestamp anyway.
Its lock table describes the end of its log, so a request may follow a decision that is only appended. A validation waits for the entries in flight on its keys.
No replica checks locks at apply; the simulation's serializability check guards the table instead.

**Votes are in memory.** On disk, each prepare would need a read. An attempt therefore expires after 5 s, whatever the call's timeout.
Deletions are listed by ID, because one vote that waits for an unavailable range would hold back a single timestamp bound for all later ones.
They share the entry of the next decision. A vote waits up to 10 s for a replica that lacks the decision; after that, the range remembers only that it deleted one early.

**A definite refusal of a prepare aborts the attempt.** Only the coordinator sends a part, so a part that was refused is never prepared.
A range that is known to be down therefore blocks nobody.

**Any replica gives an applied vote.** At first every query was a log entry of the leaseholder. An applied vote never changes its meaning,
so a recovery now needs neither a leaseholder nor a majority of a range that has prepared.

**A replica with a prepared part gets a whole snapshot.** An increment would have to start below the part and omit the versions that the receiver has.

**`recover` lists partial transactions instead of truncating.** Cutting all ranges back to one timestamp would rewrite all data, and drop acknowledged writes
of ranges that have a majority. It aborts what is undecided, commits what the surviving votes commit, and refuses to keep the rest without a flag.

## Overload

The first version had no limit on prepared parts. On three nodes of one core each, 25,000 commits a second made parts older than 500 ms.
Their recoveries added log entries: one node started 31,000 for 25,000 prepares and sent 336 MB of queries, and 75% of three-second reads failed.

Each node now has a window of undecided parts. The table has one run of the same load each, on a machine with a load average of 75 to 110 on 32 cores.
The client's own limit changed between the runs, so they show a direction and no more.

| Smallest window; late after | Failed reads | Follower hits | Lag | Queries sent |
|---|---|---|---|---|
| None | 75% | | 30 s | 336 MB |
| 512; 400 ms | 0 | 100% | 1 s | 7 MB |
| 1,024; 750 ms | 0 | 78% | 1.5 s | 12 MB |

Both rows with a window also have votes from any replica, which was not measured alone. With the larger window, another run reached a lag of 10 s.
The final values are 512 and 500 ms, because a healthy commit between regions 230 ms apart would count as late at 400 ms.

## Parts that arrive late

A 1 MB value and two small keys never committed through a gateway of 10 Mbit/s. The small parts' recoveries aborted the large one in transit, in every attempt.

| Option | Assessment |
|---|---|
| A recovery delay that grows with the size | Guesses the bandwidth, and holds back readers on a fast link too |
| Large parts first | Fails with two large parts, and if the replication of one takes 500 ms |
| Upload without locks, then prepare by reference | Covers any link, but a leaseholder must store and expire uploads. [A later start of the attempt](bugs/commit-with-slow-upload-never-succeeds.md) has that effect |
| **After a late part: large parts first, and the failed attempt's duration as an extra recovery delay** | Chosen. First attempts do not change |

The extra delay is at most 1.5 s, so that no three-second read waits. A part that waited for a lock is not late, because contention would otherwise lengthen all locks.

## What the simulation found

The store dropped messages from its own node, so two parts with one leaseholder never heard from each other. The check that a healed cluster becomes idle failed on a third of the seeds.

## Cost

Three nodes, 333 ranges, 600 operations a second of four keys each, in three alternating runs of 8 s on a saturated machine:
a commit took 1,563, 1,590 and 1,458 µs of server CPU, and four puts took 1,196, 994 and 1,013 µs. At this rate the fixed cost of a node dominates both.
