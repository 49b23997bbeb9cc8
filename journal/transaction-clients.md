# Transactions in the router and the clients

[The protocol](transactions.md) needs a coordinator that stores nothing. This file covers where that runs, and what the clients build on it.
[Benchmarks](../docs/benchmarks.md#commits-and-increments) has the final figures.

## The coordinator runs in the router

A Go client therefore coordinates by itself, and a gateway does so for all others. Sending each commit to a node first would have added a hop and a copy of the values.
The price is that a client's exit delays the decision by 500 ms. So `Close` waits for pending decisions, and a canceled call lets its attempt finish.

A prepare asks each replica once and never pauses, because the other parts hold their locks meanwhile. It also bypasses the queue of refused writes.

## An attempt starts only if all its ranges can take it

| Version | Result on three nodes of one core, with up to 25,000 commits a second offered |
|---|---|
| Each commit sends a strong read to a range that has failed a step | The reads filled the nodes' queues. Of 200,000 commits, about 181,000 failed in that probe, and 6,045 succeeded |
| All commits share one probe per range. A refusal limits the client's attempts on that node | Still no commit from the fourth second on. A decision that timed out also made its range doubtful, and the nodes had no limit yet |
| Only a part or a query makes a range doubtful, and the nodes limit their undecided parts | No read failed, but only about 450 commits a second succeeded |

These are single runs on a machine with 40 to 55% CPU steal, and the offered rates differed.
The limit then grew by 5% per round trip, far more slowly than a node's. It now grows by 25%; that change was not measured alone.

Commits waited for that limit for half of their timeout, so an overload kept tens of thousands of goroutines, whose allocations and stacks led the client's profile.
The queue was then bounded once its head was a second old. At 30,000 commits a second on a quiet machine, 15,000 to 25,000 succeeded before, and 17,000 to 29,700 afterwards.
The nodes' threshold for a late part rose from 400 to 500 ms between those runs, so the gain is that of both changes.

## Overdue answers

A client takes over 500 ms to call a node down, and each attempt that it starts meanwhile holds back its healthy ranges. So a commit now waits, before it prepares anything,
while a vote of one of its ranges is 250 ms overdue, or while the leaseholder or half of the voters are 100 ms overdue.
Votes alone would not do: at 200 commits a second, each of three clients meets one of 100 ranges only every 370 ms.
Preparing the overdue part first was rejected on paper. Its recovery would abort the parts that follow, and a refusal would become an unknown outcome.

At that rate, with four random keys each, two of nine nodes were paused, which left 11 ranges without a majority. In three alternating runs on a busy machine,
72, 76 and 83 ranges refused three-second reads before the change, and 48, 59 and 52 after it.

## The backlog of a failover

With one of nine nodes dead, 37% of the commits of four keys wait for the takeover, and then start at once. They failed with `overloaded` for three reasons:
the nodes' refusals emptied the retry budget, the takeover had used up the half of the timeout in which a commit waits for capacity, and the queue was bounded after one second.
Now the limit per node alone paces the retries, the half counts from the takeover, and a burst may queue for two seconds.

`TestBacklogOfAFailoverFailsNoCommit` runs 15,000 commits a second in virtual time, with real windows and unlimited CPU. 2,300 and 3,848 commits failed before,
2,632 with only the new deadline, and none without the budget. The longer queue showed no gain alone in one run.
Real nodes with 1,000 commits a second and windows of a sixteenth gave no usable total, because at a load average of 60 to 150 both versions often failed before the kill.

That test still failed now and then: once in about eight runs for an independent tester (a model), and once in 50 runs of a repetition. The split of the router was suspected, wrongly.
Each node's queue was first in, first out, so a commit joined its tail again for each leaseholder and after each refusal, behind commits that had started seconds later.
The oldest commits have the earliest deadline for capacity, and five of them reached it. Slots are now granted in the order of the calls' starts, as throttled writes are.
Ordering by deadline was rejected on paper, because commits with short timeouts would starve the others.

| Version | Runs | Least time left before a commit's deadline for capacity, per run |
|---|---|---|
| 9720c0a7 | 10 | 264 to 654 ms |
| First in, first out, after the split | 38 | 0 to 768 ms |
| In the order of the starts (prototype with a heap) | 16 | 718 to 1,119 ms |

## The snapshot of `Transact`

| Option | Assessment |
|---|---|
| The client's estimate of the cluster time | Saves a confirmation by a majority, but a function that writes nothing could miss an acknowledged write |
| A follower's closed timestamp | Local reads, but every write of the last half second would be a conflict |
| **The timestamp of a first strong read**, raised to the client's last commit | Chosen. A repeat trusts the lease, because it cannot be older than the first run |

A scan validates only the keys up to the last item that the function has taken, so appends to a queue do not conflict with its consumer.
`Transact` takes no request ID: a conflict would be that ID's final result.

## Checks

All keys of a commit of `bench` carry one write ID. If a read sees a commit with an unknown outcome in one key, the checker runs a second pass that requires it in the others.

The model in `internal/testing/transactionmodel` first let a replica read any key that no prepared part locks. It now has the rule per range,
and also checks that a closed timestamp never decreases and never covers a later commit.
`go test ./internal/testing/transactionmodel -extra 1 -walks 300000 -timeout 40m` found no violation in 47.6 million states and 600,000 random walks. All 29 planted bugs are detected.
The model validates at apply and truncates in `recover`, which the store does not; the simulation covers what it does instead.

## What remains

- **Hot keys.** With Zipf 0.99, a quarter of the commits of four keys write the hottest key, and wait for its lock. Blind writes could share a lock only if storage took a key's versions out of order.
- **A lost majority spreads.** The attempts that start before a failure is [noticed](#overdue-answers) still hold back their other ranges.
  A check of locks per key would confine the wait to the written keys.
