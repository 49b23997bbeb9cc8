# Tests that had stopped testing

## The problem

The fixes for old disks, clocks, request IDs and the new storage changed many tests, and each author ran only their own mutations. A review of the diffs of the tests found little.
A run of all mutations found tests that passed without their defence.

| Defence | Why its test passed without it | Repair |
|---|---|---|
| A promoted system voter learns that it votes | A changed delay left that voter with the shortest log instead of the longest | The steps wait for states, and the test asserts its precondition |
| A demoted voter does not block elections | The test restarted all nodes, and witness reports now carry the commit index too | A variant without a restart |
| A follower reports a higher term to a suspended leader | Followers now exclude a node whose epoch has ended, so none answered | One follower is kept from that news |
| A read checks its view again after a collection | Merges collect seconds later than the longest suspension of a random read | A scripted read that is suspended for 30 s |
| A resolved timestamp is above the previous holder's writes | With a cluster time, leaseholders' clocks seldom differ | A write ahead of the clock, then a transfer |
| The floor of request IDs is saved | No checkpoint happened, so the log restored it | The scenario runs with and without checkpoints |
| The retained log counts retry records | Versions now outweighed the records | Failed conditions, which leave records and no versions |

In most rows a new mechanism covered the old one in the test's schedule, and not in general. A test that asserts its own precondition would have failed instead.

The fault suite looked for a set-aside directory under a name that nodes do not use, so it never decommissioned an awaited node that had given up an old disk.

## Excuses in the simulation

A seed whose small cluster had lost node 1 ended with almost no check, whether or not a majority was lost. The prediction of that loss also missed a promotion that was
only in a log, which failed 2 of 40,000 seeds. Such a seed now waits for a full recovery, needs evidence of a lost majority otherwise, and then runs `recover` and demands progress.
That showed one dependency, in 1 of 6,000 seeds: a voter that has missed a split cannot take the right half while the left half has lost its majority. No write is lost by it.

## Four relaxations, reviewed

| Relaxation | Verdict | Now |
|---|---|---|
| An acknowledgement may rest on the voters under which the write committed (e40d576) | Weaker than P1: it accepted a removed voter that applied the write after its removal, and any later repeat of the write. An attempt whose replica was gone was not checked at all | Each descriptor of the answering process is judged at the moment at which it is replaced, and only within the attempt |
| A range need not take writes while a voter has not applied the split that created it | Weaker: it held for any such voter, needed or not, and whether or not the parent had lost its majority | Only if the range has no quorum without voters whose parent needs the lost disk. The manual states that limit |
| A repeated start of the time counts as a restart on slow clocks (99ea410) | Weaker: any leader that set the time back by over 250 ms, for any reason, excused all nodes for 3 s | Gone, see below |
| An era's offset is the one first seen (dc847d5) | It only served that excuse | Gone |

## The check of staleness

The check compared reads with committed writes, allowed 1 s and 4%, and was off for all nodes for 3 s after any suspension. Two of its four failing seeds were its own fault.

It now takes the leaders' answers as the cluster time, and keeps for each process the lag that no protocol could avoid: the last round trip, the rate error since, and the time for which its clock has stood still.
On a quiet cluster that is 10 to 150 ms. It needs no write to notice a fault, and a leader that sets the time back fails at once. It found a step without notice in the first 15,000 seeds.

I considered an exact product instead, which adds its uncertainty to the timestamp of each read. A write may be ahead of the clock by the bound, so a 3 s read would be 2.4 s old, or the write would wait for up to 500 ms. I did not build it.

My first model was wrong in three ways, in about 1 of 2,000 seeds together. A clock that has stood still measures too short a round trip. A sample can make a clock worse,
within its round trip. And a second answer to one heartbeat looked like a confirmation.

## Promises that a recovery cannot know

The oracle forgot every closed timestamp above the slowest survivor's clock. That hid a dependence on clocks where the system group had kept its majority: the write floor counted only applied expirations,
and the last ones were only in the survivors' logs. The floor now counts those, and the oracle forgets a timestamp only if no survivor has the group's whole log.

Strong reads that trust the lease were left out of every run with suspensions, and now only for one TTL on the suspended node. The clock bound had 10 ms of slack, and now has one nanosecond per write.

Two tests lacked a precondition, and failed in a few percent of their seeds: the pacing test had no nearer follower, and the promotion of a system voter could overtake the previous entry.

A later run of all 415 mutations found three more tests that a new mechanism had covered. A restart now makes leaders repeat their heartbeats, so the deposed holder's successor stays down.
A first heartbeat names its epoch, so the mutation that keeps an epoch removes that too. An import now loads its rows, so the test of a stale fill stops before that load.

## Replaced tests, reviewed by the independent checker

| Test | Verdict |
|---|---|
| The audit's checks after 29084f5 | Stricter, with three exceptions, all now removed. Once the cluster time had left the time of day, nothing bounded a `staleness` from above. Downtimes excused staleness. A low `max_timestamp` excused a caller's order |
| A copy of a sole node stops | Stricter: the others must resume without a decommission, and both histories must be readable |
| The import's fake writer | Weaker than the server, which records `timestamp_refused` under a request ID. That hid [finding 47](independent-check.md#seventh-check) |
| The window's stuck entry | As strict in its two parts, and the maximum age is now tested |
| The router's tests after hedging | The congestion tests moved unchanged, and the budget has new ones. But the shared setup turned hedging off for every older test, which hid finding 46. The test of a restarted node's limit passed with no read at all |
| The oracle of 85a12f0 | Stricter on a quiet cluster and for acknowledgements. Its allowed lag had no upper limit, so the documented second and 4% were no longer asserted. With that limit, 1,500 seeds pass |
| `light-writes`, from 1 M to 3 M keys | Weaker: its limit is a tenth of the data, so it tripled to 77 MB, for a compaction of fixed size. An expiry that reads all ranges still fails it |
| `ascending-load`, from 32 to 8 writers | Weaker: 32 writers get documented `overloaded` errors, and no test now demands that they finish with retries |
| Scratch space, per slice | As strict on a full disk, with a further case |
| A lease returns to a restarted node once it is ready | Another condition. The former one, a node that keeps pausing, has its own test |

## The bug fixes from 697212c to 50e1c7c

An independent reviewer (a model) read every changed test and checker, and ran all 556 mutations at d7ad61d. Five were missed.

| Defence | Why its test passed without it | Repair |
|---|---|---|
| A split's record lasts until its right half commits (two mutations) | A low disk now accepts a replica that the quorum needs, so the right half got a third copy | That disk has no free space either |
| The leader writes off no node for a copy at another address | A follower's new check stopped the copy first | A copy that reaches only the leader |
| No node is ready while a range has two voters | The default random seeds no longer fail without it | A test of its own |
| An import does not count its own write as an existing key | It needed a random delay to be shorter than a retry's pause | A write whose reply is lost |

At 864975f, the 159 mutations of storage, disks, identity, imports and pipelines were all caught, including these five. So were 19 of admission and write-offs at 50e1c7c.

| Change | Verdict |
|---|---|
| The oracle omits reads below a staleness floor | Weaker: it accepted a floor that never ends, and relied on the client without a test of its own. A recovery now demands the floor's end, and the client has a test with two mutations |
| The oracle's other changes, on acknowledgements, suspensions, dead nodes, restores, reported losses and health counts | Stricter |
| Two thirds of the seeds raise `MaxRequestedLead` | As strict, since they keep the former behaviour. With the default in all, 1,000 seeds passed |
| The balance check omits spare regions | The former expectation was the bug, but the check asked the planner which regions are spare. It now knows that itself |
| A repair may use a drained node | The former expectation was the bug |
| `TestLaggingFollowerFallsBackOrRefuses` lets the second follower lag | Weaker: the restricted routes had no current follower left to refuse. Restored for those routes |
| `TestGatewayCallsForTheKeysThatItsReplicasDecline` has no hedging and no other current follower | The same assertions on a narrower setup. They compare who answered, which was not determined before |
| UUIDs without hyphens, estimates from a slow clock, the sample after a suspension, the early acknowledgement, the count of nodes, the scarce disk, the oversized request, the recovery's plans | Each former expectation was the bug, and the new one is as exact |
| Setups for growth, overrides, a split on a low disk, the sync marker and an overload | As strict |
| The hedge's rows, the stalled strong get, the overloaded leaseholder, the copy of a sole node, the failover after a restart, `light-writes`, `ascending-load` | As strict or stricter |
| `uncached-rows` is bounded by work | Its checks of answers are the same. I did not repeat the runs without the fix |
| The audit's availability checks | Stricter. But the 500 ms of expected lateness apply to every fault, while the known issue names 200 ms after a leaseholder's death, and no run fails once an expected failure stops showing |
| CI runs three packages at a time under the race detector | The same tests and limits, under less contention |

Each of the 22 tests of known issues shows its bug. Four show the cause and not the effect that the README names: an outdated epoch for the paused sole voter,
a planner's model for the disks after `recover`, the pool for stalled clients, and one reset for the catch-up.

## The bug fixes after 6512323

Another independent reviewer (a model) read every changed test, checker and mutation. At cb57a49, the 63 mutations that were new or changed, or that name one of the tests with a changed setup, were all caught.

| Change | Verdict |
|---|---|
| An export on a link without capacity must fail within 2 minutes | Weaker: dropped when the test became a known issue. Restored, and it passes |
| The audit's allowance for suspended nodes | Unchanged, but an [excuse](bugs/lenient-audit.md). Removed |
| The test of hedges during a large reply sets a delay of 700 ms and a link rate, and disables trials | Narrower, because a busy machine hedges rightly at the default delay. The former scenario, run by itself, hedged none of 60 reads |
| A growing cluster may need `recover` after the loss of its second node too | Wider, since that node is now a system voter. It ends with the report of three voters, and acknowledged writes must still survive |
| The pool's bound omits oversized requests | As strict: another test has their bound |
| The setups with two system voters, a region's first node, a follower's backlog, a slow upload and the window | The same assertions, or stricter ones |
| A lone batch on a slow node; the disks after `recover` | Moved from a model to a node and to the simulation, where their fixes are |
| The other former known issues | The same scenarios, with the opposite expectation. That of the full follower demanded two things that exclude each other, and is now two tests |

The simulation's oracle still allows a node the length of a pause that none of its clocks shows, as [the manual](../internal/testing/README.md#the-simulation) says.

## The changes after 5fbf26e and after 846f2e48

An independent reviewer (a model) read the changed lines of the tests and checkers in 5fbf26e..7dc3c3af and afe89282..fd24c11d.

| Change | Verdict |
|---|---|
| The router's tests run in virtual time | The same assertions. Only the tests of clusters now run the router on real sockets |
| Requests in tests of clusters have minutes, and their gateways wait while cut off | The same checks of answers, and a write that must succeed is sent once. They no longer show that a request meets the default timeout during a restart or across a failed link; the fault suite does. Nothing bounds a write through a delayed gateway or a very distant relay to its former 15 or 10 s |
| The transport's tests have no acknowledgement timeout | No test asserted it before either |
| The gateway beside a very distant relay has no replica | Narrower: no election needs the relay. A known issue's test has that case |
| The checker explains an absence by an unseen expiring put | Correct. Each such put explains one absence, and only after its TTL |
| The scenario of added regions lets requests fail while a single node admits the second | Weaker, because that node restarts. Answers are still checked |
| A simulated watch skips its poll while the node's scans are all suspended | As strict: the real poll would wait too |
| Reads resume 7 s after a pause of all machines or a reverted step, not 4 s and 1.5 s. A hold of idle data beyond the retention is refused | Weaker in availability, as the redesigns of the cluster time and of holds intend. No check of an answer is weaker |
| The test of ranges that no voter holds was deleted with their exact count | Restored, with the documented count of at least one |
| The absence check of `revert` | Its test is stricter. Collected history and a caller's negative `if_timestamp` had no test, and now have one each |

These mutations were no longer caught:

| Mutation | Cause | Repair |
|---|---|---|
| Simultaneous candidates split the vote; an old disk at another address votes; deletions never reach a full disk | Either of two defences passes the scenario | The mutation removes both |
| A leader reclaims a lease whose holder has served | The holder suspects its own Raft channel, and so was seldom offered the leadership | The outage varies |
| An idle leader never learns that it was deposed | The successor now proposes its lease with its first entry | The holder returns during the election, and must keep its lease |
| A recovery trusts votes that were deleted early | The time of the loss also covers the scenario | The test checks the stored bound itself |
| The cluster time continues an untrusted clock | The suspension was detected at the keeper's start, which stops it anyway | It is also detected earlier |
| A shutdown fails the last calls of a pipeline | The call ended before the listeners closed | A second call follows later |

## The changes after 2d09ae0a

A second model, which wrote none of them, read the changed and removed lines of the tests and checkers in 2d09ae0a..560c62f7.

| Change of the audit | Was the old check impossible? | Now |
|---|---|---|
| Reads may miss writes after a suspension that no clock shows | Only together with the reads of a cut-off region. But they are wrong answers, and the [same excuse](bugs/lenient-audit.md) was removed before | Violations again |
| Writes and strong reads through a delayed gateway may be late | Yes from 1 s on, but not at 150 ms | **Weaker.** It applies only if the delays add up to the ordinary 2 s. It still grants a redirect to every request |
| Its 3 s reads may time out | No: two rounds of 2 s end before the timeout | Violations again |
| Any outcome is accepted through a gateway with packet loss or a low bandwidth | At 30%, and probably at 50 kB/s. It was not shown for 5% or 500 kB/s, nor for an immediate error | **Weaker.** Only the severe values count, and no failure before the timeout |
| Such a gateway must fail `/readyz` | New. A probe of over a second counted, which the delay alone causes, and so did one from long before | An error within 3.5 s of the request |
| gRPC calls are canceled after 7.5 s instead of 7 | Yes: a timeout's error arrives after exactly 7 s | Kept |

With these bounds, one run of ten network faults at `--rate 300` had no wrong answer. Of 19,553 writes and strong reads, 307 were unavoidable and 8 were violations.

| Other change | Verdict |
|---|---|
| The checker of epochs lets any epoch end 400 ms early | Weaker: it also allowed that before the version gate, while the previous release relies on the whole validity. Restored there, and two tests fail without the gate |
| `TestNewLeaderWaitsAFullTTL` now needs an outage of the group | **Weaker in availability**, by design: after a prompt failover, a node has 1.5 s to find the leader instead of 3. A new test bounds the epoch's end from both sides |
| `TestRestartWithAllClocksSetBackHidesNoWrite` applies the floor | The old check used a timestamp that nodes refuse. It now also checks the first exact staleness that is served |
| A restart or a step ends a skew in the oracle (608cd9cd) | Correct: the injected skew ends at the same events |
| The retention counts from the highest timestamp ever closed | The old check was wrong after a restore. They differ only until the new cluster has closed that timestamp |
| A transaction may await a range whose third voter only the lost node had applied | **Weaker**, in progress before `recover` of a growing cluster. It also holds if no running survivor has the range. Acknowledged writes must still survive |
| No node of a promoted region is decommissioned | A narrower workload than necessary if that region has two nodes. No check changed |
| The known issue of a late write through a delayed gateway became a test of `/readyz` | **Not fixed.** Its 2 s were impossible, and only the audit now bounds that write |
| The known issue of a late strong scan was deleted | **Weaker.** With a takeover 400 ms sooner, it still fails, at about 3.7 s. But its fake cluster lets no request wait at a successor. The replacement reads one key and leaves time for a second round, so only the audit times a scan |
| The known issue of retry records in a catch-up measures the logs | **Narrower:** it bounds what a sender keeps, and no longer the receiver's memory |
| The short read queue has one read fewer | Weaker: that connection is never limited. A busy one with a short queue is tested again, but no longer just after an overload |
| The test that rows are charged before their encoding was deleted, and two others ignore spare bytes | Weaker. A scan's rows must now stay reserved until the reset, and nothing after it |
| The tests of per-caller scan limits were deleted | So was that mechanism. Shortened pages have their own tests |
| Golden formats omit `AbsentSince` | The new format had no golden value, and now has one |
| `TestReplacedLeaseholderResolvesNothing`, a recovery's threshold, the three other former known issues, a resumed restore, blank lines in unquoted exports | As strict or stricter |
| A sweep's model allows for a running flush; setups for `recover`, the heap limit and snapshots; renamed fields and mutations | They follow the code, with the same assertions otherwise |

## A fault test whose setup changed

`decommission` over HTTP now needs a ticket, so an independent tester's script for a system snapshot on a slow link stops in its setup.
A copy that obtains the ticket passes, and fails on the parent of 70f8f492, which had the bug: the decommission is incomplete after 120 s. The project's own test of that bug is `TestSnapshotUsesALinkOfAnySpeed`.
