# Shared locks for blind puts and additions

## Problem

A commit across ranges locked its written keys for a consensus round, so one key took about five a second. Of 400 commits a second of four Zipf 0.99 keys,
126 to 132 succeeded, and the median of unrelated commits beside them rose from 220 ms to 2 s. Exact shared counters limited a dashboard's ingestion to 144 events a second.
None of those writes could conflict: they are *blind*, which means that their transaction neither reads nor checks the key.

Blind puts now share a key with blind puts, and additions with additions. The options below were compared on paper, unless they have figures.

## The order of decisions

Storage, the row cache and watches need each key's versions in order, and a sum needs its predecessor.

| Option | Assessment |
|---|---|
| Versions in any order | Changes every storage layer, and an addition would rewrite its successors |
| A replicated state "decided, not written" | New cases in snapshots, splits, checkpoints and `recover` |
| **The leaseholder delays a decision until no part of its keys can commit below it** | Chosen. Replicas see only prepared parts that overlap |

A delayed decision is lost with its leader, and the next one recovers it from the votes, as after the loss of a coordinator. The closed timestamp was below the oldest prepared part already.
So snapshots, catch-up, splits, merges, watches and backups did not change, and `recover` only sorts its decisions. A decision waits at most for the parts that were prepared before its commit timestamp.

## Equal commit timestamps

Two leaseholders can give two attempts the same timestamp, most easily through `min_timestamp`.

| Option | Assessment |
|---|---|
| Order a tie by attempt ID, and store the winner | The loser gets a timestamp that is also the version of another value. Its `if_timestamp` would then overwrite a write that it has not seen |
| The node ID in the low bits | No collisions, but node IDs have no bound |
| **Each attempt prepares only at timestamps with the residue of its nonce, modulo 2¹⁴ ns** | Chosen. The commit timestamp has that residue too |

A part whose key has an undecided part with its residue is aborted, and its coordinator repeats at once with a new nonce. A wait would delay the decisions of the attempt's other keys.
At 5,000 Zipf commits a second, that repeats about 1.2% of them. A larger modulus moves the clock further: now by 8 µs per part on average, which is less than a part's CPU time.

## Real-time order

Sharing alone breaks linearizability. A commit is acknowledged at the timestamp of a leaseholder whose clock is ahead. A later put shares its key in another range, commits below it, and is overwritten.
The exclusive lock had prevented that without any clock. The model and the simulation both show it once the remedy is removed.

| Option | Assessment |
|---|---|
| Stamp a sharing part ahead by the clock's uncertainty | An answer would depend on a clock |
| A part waits for the parts that had voted before it arrived | Each generation of waits adds to the next |
| **The coordinator acknowledges once each sharing leaseholder's clock has reached the commit** | Chosen |

The vote carries the leaseholder's clock after its consensus round, which usually suffices. Otherwise a *confirmation* takes one round trip and no log entry: 0.2 per commit in the runs below.
It needs the coordinator's consent, so clients of earlier releases keep exclusive locks. So do puts with a request ID: another call can acknowledge that commit, and does not know its parts.
Additions commute and return no value, so they need no confirmation.

## Additions

Each replica adds at apply, as for an increment. A commit within one range is also checked there, so those of one counter share entries and wait for nothing.

A prepared addition must not fail. Exact sums of the prepared deltas would need bookkeeping in both directions, and across leaders. Instead a part shares only while its delta is within ±2⁴⁰,
the value within ±2⁶², and the range has under 2²¹ locks. No subset of those deltas overflows, from that value or from zero after an expiry. Any other part takes the lock alone, and is checked exactly.

## Fairness

A reader or a check queues as before, and younger sharers queue behind it. Commits within the range cannot share with prepared parts, because they write at once.
In the order of their age, each would cost the key a round. So those that have waited for a part pass the queue together, as plain writes do.

## Measurements

Three nodes, round trips of 64 to 146 ms, single runs at the lowest priority on a machine with a load average of about 30 on 32 cores. The figures from before are those of the problem, not alternating runs.

| Load | Result |
|---|---|
| 400 Zipf commits a second; 1 M keys, 1,000 ranges, one core per node | All succeed, median 224 ms. 1,000 uniform commits a second beside them: 234 ms, against 220 ms alone |
| 5,000 Zipf commits a second; 200,000 keys, 200 ranges, three cores per node | 3,154 succeed, median 1.5 s, while the client counted shared keys as hot and halved their limit at each refusal |
| The same, counting only exclusive keys | 4,998 and 5,000 succeed; median 227 ms; p99 366 and 336 ms; 0.9 cores per node |
| 3,000 transactions a second that read and write a shipment, and add to four counters, two of which all share; before that correction | 35,993 of 36,000 succeed, median 753 ms. Both totals are exact, and equal in 495 snapshots |
| The same, after it | All 36,000 succeed, median 451 ms, p99 991 ms. Both totals are exact, and equal in 597 snapshots |
| 1,000 of those a second, with two nodes killed and restarted 4 s apart | 5,708 of 12,000 succeed, and both totals are 5,708; 0 of 587 snapshots wrong. Most others get `overloaded` from the window of undecided parts |
| 3,000 commits a second that add to two of eight counters in one range | Median 142 to 143 ms through the Go client, gRPC and HTTP, without a failure |

## What remains

Commits that read a hot key still lock their other keys while they wait for it. Puts with a request ID share no lock.

## Independent test

An independent tester (a model) found no loss and no wrong answer.

| Trial on three real nodes | Result |
|---|---|
| A tracking application with 200,000 shipments adds to 5,600 counters in its transactions, at 500 or 1,000 events a second. Nodes are killed, paused and partitioned | In over 200 snapshots, the counters equaled an aggregate of an index. After the runs they equaled a scan of the shipments |
| Python, Node.js and HTTP add to two totals, and repeat by request ID, during those faults, splits and lease transfers | 39,309 acknowledged, and as many added. A watch delivered each sum once. A restore to a middle timestamp had that sum |
| `delta` from the command line, HTTP, Python and Node.js, to release 0.6, a mixed cluster and one at version 8 | Refused without an effect |
| A distant transaction reads a total beside 400 callers that add to it | It commits in its fifth run, after 2.4 to 2.8 s. The additions fall from 2,100 to 1,200 a second; other commits keep their latency |

Overflow, expiry and 10,000 additions in one commit behaved as documented. Merges and `recover` ran only in the simulation.
The commits that discovered a finalization took exclusive locks. That is fixed.

### The refusals during failovers

They came from the client. A transaction's reads wait for the failover, and leave its commit about a second to wait for a ticket. When the first such ticket expired, the client took that for a flood,
and refused the whole backlog: 1,495 commits in one sweep. Additions only made that likelier, because they add parts.
A commit that starts before a node's failure, or within 4 s after it, now shows no flood.

| Refused of 13,000 events, with two nodes restarted 4 s apart; alternating runs | Before | After |
|---|---|---|
| Eight cores, 5 s timeout | 1,908; 2,460; 3,025 | 1,692; 161; 204 |
| Three cores of a busy machine, 5 s | 4,497; 3,171; 2,015 | 2,775; 1,027; 5,106 |
| The same, 10 s | 2,661; 4,552 | 953; 22 |

The rest waits too long for the node's window of undecided parts. A failover shrinks it to 512, and it takes 2 s to grow to the 2,400 that the backlog needs.
A partition between nodes is no failure to the client, so that case is unchanged.

### The simulation

Four in five default seeds now share locks, and 30% of those with transactions have hot keys. A quarter of the `-hot-keys` seeds had sent their additions to version 8, which only refused them.
Those seeds have the smallest intake again, with fewer transactions. The oracle had accepted a version below a later one for any two blind writes, and below any commit that a recovery had planned.
It now requires that both calls have asked to share, and that no node has stored the later version. 3,000 default seeds passed, and 1,300 with `-hot-keys`, 600 of them with a disaster.

### Ordinary commits

`benchmarks/transactions` ran alternately before and after shared locks, at 1,000 commits a second on three cores of a busy machine. The median was 220 to 225 ms before, and 221 to 224 ms after.
The CPU time per commit was 1.30 to 1.43 ms, and 1.33 to 1.36 ms. Its usual rate of 15,000 was not run.
