# One controller for the store, and goodput above the capacity

[The first design](node-admission.md) left the store with separate limits, and several operations lost most of their goodput at four times the capacity. Nobody knew whether the client or the node collapsed.

## Method

`benchmarks/overload --node-cores` gives three nodes one core each, and the generator five others. `--profile-dir` profiles both sides.
A temporary trace printed each second's goodput, CPU time and refusals. The rest of the machine was busy, and single runs vary by 20 points or more.
The quiet machine was not free, so **old and new were not alternated three times**. Each figure is one run.

## Causes

| Operation | Side | Cause | Change |
|---|---|---|---|
| Get of 10,000 keys | Client; the node was 23% busy | Its parts are small reads, which were refused one by one. Each refused get had already been sorted and copied | A get is admitted whole before any work, up to 131,072 keys in flight |
| Scan over HTTP | Node | Hundreds of requests waited at the encoding gate with their rows, or in the runtime's queue ahead of small reads. Each regrew its buffer, so collections took a third of the time. Nothing was refused | A request waits in the scheduler before it takes memory, and encodes in a turn. The buffer is pooled |
| The same, after 10 s | Caller's pool | The node served its 1,024 connections within 1.4 s, so it refused nothing, and the rest timed out in the pool. Goodput fell to 1% | A connection's third request in a row is refused while others wait for 625 ms |
| Commit of four keys | Both | The client's limit grew by a quarter per round trip and again per probe, until parts were late. The node's window then fell to 512, and thousands of attempts aborted | The node's limit follows its rate of decisions. The client grows by a sixteenth near it, and probes only without answers |
| Commit of 10,000 keys | Both | Any growth admitted a second commit, and an attempt that a recovery had aborted counted as a success | A commit must fit whole, and a late attempt lowers the limit |
| Batch of 10,000 puts | The benchmark | The generator took the nodes' cores | None |

I did not see the fall of small commits to 10%. It was measured with nodes that could use other cores.
Its 800 commits a second resemble the rate for a nearly full heap, but that is a guess.

## Results

Goodput a second at 0.5, 1, 2 and 4 times the measured capacity, and the lowest share of the peak before it. No checked 3 s read failed in any run.

| Operation | Before | After |
|---|---|---|
| Get of 10,000 keys | 295; 552; 268; 96: 17% | 291; 596; 775; 775: 100% |
| Scan over HTTP | 1,957; 3,568; 2,516; 1,781: 50% | 1,834; 3,689; 3,716; 3,305: **89%** |
| Commit of four keys | 86%, and 3,254; 6,155; 5,560; 4,459: 72% | 100% and 86% on the way; finally 3,902; 6,646; 5,160; 5,587: **78%** |
| Commit of 10,000 keys | 4.3; 9.3; 7.7; 2.3: 25% | 85% on the way; finally 3.5; 7.7; 6.0; 3.7: **48%** |
| Batch of 10,000 puts | 100% | 6.2; 12.7; 24.2; 20.2: **84%**, and still refused after 2 s. Its path has not changed |
| Scan | 6,079; 10,424; 10,215; 9,107: 87% | 6,525; 12,503; 11,428; 9,344: **75%**. Its path has not changed. The generator spends its cores on 42,000 refusals a second |

The steps for HTTP were: the admission alone 77%; with a yield in it 79%, and the p99 of the reads beside it fell from up to 1.8 s to 19 ms; with the pooled buffer and the refusals 89%.
The changes for commits were not measured separately, and **the gain for small commits is within the noise**. Its run with 100% had measured a low capacity.

Commits still oscillate. Parts that wait for the store's thread do not count as undecided, so the queue can grow until a stall of some 100 ms starts a thousand recoveries.
The client has no signal before a refusal. A mark in the vote, as in ECN, is the next thing to try. A limit by latency alone would starve distant clients.

## What failed

| Attempt | Result |
|---|---|
| The node admits the parts that it decides in 600 ms | Recoveries began before the limit applied. It is now 300 ms and two round trips |
| Older wide commits may exceed the limit by 16 MiB | 28 MB were pending, and no commit succeeded for 3 s |
| Slow growth after every refusal | A burst of 2,048 callers took 5 s to reach the capacity, instead of 3 s |
| Slow growth of every class in a flood | No gain in four runs of `overload` and `overload-pause`. Not kept |
| All of a gateway's callers in one queue | The probes of `large-replies` waited for a round of 900 connections, and failed in two of four runs. An occasional caller now goes first: five of five passed, two on the final code |

## What is gone

| Mechanism | Replacement |
|---|---|
| `Admission`'s `ReserveBytes`, `AdmitRequest`, `AdmitRead`, `AdmitPart` and `HasRepeatCapacity` | `Controller.Admit`, which computes `retry_after` for writes, parts and records |
| `AttemptVerdicts`, twice, with its map and lock | The newest admitted priority of each class |
| `transaction.Window` and its refusal | `ClassPart` |
| The heap's wrapper of the store, its queue of held writes, its refunds and its refusal | `ClassRecord`. Writes wait where they wait for the engine |
| `budget.Gate`, for HTTP's encoding | A turn of the scheduler |

Four places that refused are now one. Two were added: the client's limit on keys, and the scheduler's refusal of a saturated pool.
The controller's commit removed 94 more lines than it added, outside tests. With the fixes for goodput and leases, the code has grown.

**Still separate:** the scheduler of large reads, whose requests wait instead of being judged on arrival; the memory pool; the queue of misses; and the store's refusals for its engine, slow followers and disk space.
Writes and small reads carry no deadline.

## Leases under load

At full size, a threefold burst made the timers of half of the nodes 50 to 125 ms late, three to six times as late as their peers'. Each passed on all its leases, also during its probation.
A node with a tenth of its CPU time measured 98 ms against 2 ms. So the ratio tells the two apart, and the duration does not.

Each interval above the limit at first moved (ratio / 45)² of the leases: 4% a second at a ratio of four, and all at once at 45. [The test below](#independent-test) made that curve steeper. They go only to a peer whose timers are a third as late, and for every cause they stop once it has ended.
`leases-oscillate-under-load` passed once, with 227 transfers and no failed read. **The full-size burst was not repeated**, so only a unit test shows the gradual move.

## The scenarios

`overload` and `overload-pause` had failed about one run in three. On three cores of a very busy machine, `overload` passed seven of seven runs, and `overload-pause` **six of seven**. Two of each had the variant that was not kept.
**Neither was fixed.** The p99 of the time until `overloaded` was 0.31 to 0.91 s for writes, against a limit of 1 s.

In the failed run, the paused node lost its epoch. 70 ms after it had resumed, it logged that its epoch was not extended because its peers could not reach it.
They had asked for the end of that epoch during the pause, and it ended 0.9 s later. Why the request outlasted the pause was not traced.

## Independent test

An independent tester (a model) compared the deleted mechanisms with their replacements, and ran reproductions and scenarios on a very busy machine. It saw no loss or wrong answer.

| Finding | Cause | Change | Evidence |
|---|---|---|---|
| A pause of 1.5 s ended an epoch | The peers had taken leases, so the epoch was [awaited](late-leaseholders.md). One heartbeat from the paused node's send queue, or a repeat sent before it had read a queued answer, ended the extensions for good | One late heartbeat is only refused. A gap in the heartbeats is no delay of the answers | The new test failed in 4 of 20 cases before. It fits the failed run's logs, which do not name the heartbeat |
| One client with a fast clock disabled the rule for wide commits until a restart | The newest priority never fell | The attempt's expiration bounds it | Found by reading; a unit test |
| A count over 1,000 ranges failed | Optional parts took the replica's memory before the first 32 arrived | All parts of a wide batch are optional | 12 of 500 runs of its test failed, then none of 500 |
| A batch was refused 2 s after an overload | The client's flood lasted 2 s beyond the backlog's last refusal | It ends 500 ms after the last answer | In the new test, 800 of 1,000 writes failed before. The benchmark: one of two runs before, none of three after |
| A starved node passed on 72 leases in 4 s | The allowance of transfers was renewed once per pass, and passes took a second | After a pass of 300 ms, ranges with writes in progress are not paced | Below |
| It shed 3 to 6% per interval beside peers that were 9 to 12 ms late | The ratio is then only 7 to 10 | (ratio / 14)⁴, which is the same at a burst's ratio of about four | Below |

Failed writes in the phase `slow`, rehearsed on three nodes with 24,000 ranges:

| Machine | Before | After |
|---|---|---|
| Six shared cores, load average 70 to 110 | 13,536; 21,998; 23,679. The build before the gradual moves: 4,627 | 28,684, at a ratio of three. With only the unpaced transfers: 18,425 |
| The same, load average 20 to 50 | 1,416 | 2,289; 0 |
| 32 cores, at 150,000, 225,000 and 300,000 reads a second; only the unpaced transfers | 3,552; 23,874; 29,360 | 6,459; 12,556; 18,310, and 2,416; 10,528; 21,916 |

Three further runs on 32 cores lost 178 to 513 CPU-seconds to their host. The two before the change failed 15,000 to 251,000 writes per rehearsal, and the one after it 22,000 to 221,000.
**The gain is within the noise, and the issue remains.** Beside busy peers the ratio cannot tell a starved node from a burst, so gradual moves probably cost writes there.
The store's delay cannot either: it reached 3.6 s in the burst at full size. That burst was not repeated.

A cached read and a plain write cost what they did. Old and new ran at once on one core, three times: 180 to 195 ns per read for both, and the writes within 1%.
`TestBacklogOfAFailoverFailsNoCommit` now takes at most 2.75 s per commit (16 runs), and passed nine of nine runs with its timeout cut from 5 to 4 s.
`leases-move-to-lagging-follower` failed once, with a put of 2,088 ms and one takeover, on cores that other tests shared. That was not traced.
