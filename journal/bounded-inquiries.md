# Inquiries that cannot sustain an overload

## The problem

An independent tester (a model) sent commits of one new row in each of 100 ranges, from 256 callers, for 15 s. Nothing conflicted.
Three nodes then stayed down for up to 11 minutes, across a restart, and exchanged 170 MB/s of transaction messages. `/readyz` said ok.

Three things multiplied:

- Each prepared part asked all three voters of each other part, five times a second: 150,000 questions a second for one late commit of 100 parts.
  Each vote of a committed part later asked each other part again, also without any fault.
- Questions were repeated by time alone. They waited in the store's unbounded queue, in front of their own answers and of all Raft messages.
- A leaseholder logged one refusal for each question about a part that it lacked.

Heartbeats overtake that queue, so the nodes stayed live.

## Options

| Option | Assessment |
|---|---|
| One range recovers the attempt, and sends its decision to the others | Linear in total, but a new message, a second round trip, and a fallback for the death of that range. No help before `finalize`. Not built |
| Ask each range for its resolved timestamp, instead of each part for its progress | One question per range for all attempts, but a new message, and it covers only the deletion of votes. Not built |
| A fixed rate of questions | Votes would pile up beyond some rate of commits. Not built |
| A window of questions in flight | Its throughput falls with the round trip, and a dead node fills it. Not built |
| **One inquiry per node and attempt, with credit that answers return** | Built. No message changes |

The model of the protocol already lets any subset of the votes ever given decide any part at any time, so sharing them among a node's parts needed no change there.

An inquiry keeps no list of its local parts. It finds them by the participants' anchors when it ends, so a part that is prepared, split off or taken over meanwhile needs no bookkeeping.
A node's work is linear in an attempt's parts. The cluster's is that times the number of nodes that lead a part, as is the size of the prepares, each of which lists all participants.

## Results

Bytes of inquiries in the simulation, for eight commits of 128 ranges (`wide_commits_test.go`):

| Case | Before | After, as the test bounds it |
|---|---|---|
| Three nodes, no fault: deleting the votes | 7.0 MB | Under 0.4 MB |
| Six nodes, dead coordinators | 26 MB | Under 2.4 MB |
| The same, with a restart of all nodes | 27 MB | Under 4.8 MB |
| 400 attempts whose questions are all lost, per second | 18 MB | 2.5 MB |

Three node processes on three or four shared cores, with 256 callers for 15 s. The time is until every range has taken a put.

| Case | Before | After |
|---|---|---|
| 100 ranges, the callers stop | Over 60 s, with 171 CPU-seconds | Under 0.5 s in four runs. 54 commits a second, and no 3 s read failed (one run) |
| 128 ranges, the callers stop | Not run | 0.4 s, and 1.1 s until a strong count (one run) |
| 128 ranges, the coordinating node is killed | Not run | 2.8 s, which is its failover (one run) |
| 128 ranges, all nodes are killed and restarted | Not run | 4.2 s from the start of the processes (one run) |

I expected the window of undecided parts to admit a share of each attempt and so abort nearly all. It refused 120 of 2,069 commits; the client's own window refused most.
The inquiries no longer show in a profile. Decoding the participants takes 16% of it, and compressing about 20%: each part still stores the list of all parts.

### Commits of four keys

The same cause had a part in the [collapse at capacity](bugs/commits-collapse-at-capacity.md). `benchmarks/transactions --keys 500000 --duration 6s` offers 30,000 commits a second to nine nodes.
These are three alternating pairs of cb40c201 and 4c5ee6bd on a 32-core AMD EPYC virtual machine, with up to 7% of CPU steal.

| | Before | After |
|---|---|---|
| Commits a second | 16,309; 27,465; 26,814 | 28,662; 29,776; 29,798 |
| Failed commits | 57,661; 384; 3,071 | 179; 33; 24 |
| Their p99 | 5.0; 2.5; 5.0 s | 1.8; 1.1; 1.1 s |
| CPU time per commit | 697; 446; 453 µs | 434; 425; 426 µs |
| Failed commits after a node's death | 57,737; 65,935; 45,527 | 47,011; 33,771; 59,066 |

The first run before was also slow in its phase of puts, so its machine may have been disturbed. The failures after a node's death remain a known issue.

## Readiness

The monitor already asked the store for its status through the ordinary queue, and waited without a limit, with the last answer as the truth.
That wait is now the measurement. From 2 s on it fails `/readyz`, and `status` answers from the last sample with a warning, instead of timing out as "unreachable".

## Independent test

An independent tester (a model) found no wrong or undecided transaction, by reading or in these runs: the scenarios `transactions` and `transfers`, `transactions` twice with four of nine nodes on 9720c0a7, and 2,500 seeds with `-transactions`.
One of those seeds, 77120228, missed the bound on progress: with an intake of 200 bytes, replication served one range after another, and the last waited for 55 s.
In one mixed run, replicas needed 19 s to serve reads after a partition, while another load used the same three cores. Without that load, the same seed needed 1.2 s.
The scenario `overload` missed its bound of 1 s on refusals (1.28 s, one run on three shared cores), which is a known issue. No node lost its readiness in bulk loads of 300 MB, or at three times the capacity for reads.
