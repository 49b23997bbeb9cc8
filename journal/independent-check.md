# An independent check of the promises

**Problem.** The simulation and `bench` were written together with the product, so one misunderstanding could be in all three.
[audit](../audit) was written from the requirements and the documentation, by a separately instructed model that wrote none of the product and read neither of those checkers.
The product's source was read afterwards, to plant defects and to explain findings.
Another separately instructed model, which read no implementation at all, extended it for the [second check](#second-check), and further ones for the [third](#third-check) and the [fourth](#fourth-check).
The [sixth](#sixth-check) added the promises about clocks, old disks and disasters, and replaced the rows below that they outdate.

## The promises, and how each is checked

Every put has a unique value and every reply has timestamps. So the record gives each key's exact list of versions, and no search for a
linearization is needed. A put with an unknown outcome becomes a version when a read shows it. Such a delete may explain one disappearance.

| Promise | Check on the record |
|---|---|
| P1: later reads see an acknowledged write | Each read at or above it returns it, or a later version; also after all nodes are killed, between checkpoints or during one, and after a disk is erased or replaced by an old copy |
| P1: applied on a majority | After an acknowledgement, fewer than two nodes left that could serve `route=local` at the commit timestamp is a violation. Probed while healthy, and with `apply_delay` in two regions |
| P2 | Each reply equals the versions at its timestamp: values, timestamps, absent keys and order |
| P3 | A commit is above each read of *any key of its range* that ended before the write started, or before its `hold_writes` ended. Some reads are up to 400 ms in the future |
| P4 | In healthy phases, with splits and transfers, 99% of each interface's 3 s reads stay in their region |
| P5: one timestamp | P2's check on reads of several ranges, and on pages that go through different nodes |
| P5: linearizable | A strong read or a write is ordered after each version that any client knew of before it started |
| P5: `request_id` | Repeats through other nodes and interfaces, concurrent or up to 40 s later, and with another value or operation, return the first result, and the value has one timestamp |
| A refused write never takes effect | No read returns its value |
| `if_timestamp` | A commit replaced exactly that version. A refusal names another version that can have been current |
| `min_timestamp`, `max_timestamp`, read modes | The timestamp is within the bounds, with 500 ms for clocks in the staleness modes |
| Routes, `served_by` | The node, region and role fit the route |
| Errors | The request can cause the code, and the HTTP or gRPC status is the documented one |
| Batches, asynchronous calls, sessions | Each `GetAsync`, `WriteAsync` and key of a `GetAsyncBatch` gets one callback, and counts as a request. Each write of a batch counts as a write. A session's read is at or above its write |
| Retention | No `history_collected` within the retention period less 500 ms, also while clocks step forward, nor at a timestamp that `HoldHistory` holds |
| Export | Its row count and checksum match, and it is a complete strong read |
| A node or region fails | Through the other nodes, no 3 s read fails. Writes and strong reads that start after 3.5 s (6 s for a region) succeed, and none ends more than 2 s after that time or its own start |
| A leaseholder loses only its followers | The same, after 3 s, whether it still reaches the system leader or only another member |
| One link fails | The same, at once; 3 s reads also succeed through both its ends. Also while lease transfers cross it, and while it joins a system member to its leader and up to three nodes are decommissioned |
| An end of a lease transfer fails | All checks of answers, on extra reads at both ends, with clocks equal or 450 ms apart. A target that stays down counts as a failed node |
| Two wrong clocks | After 3 s, each node's metrics show an unhealthy clock and no writable lease, also while the other is corrected |
| A cut-off region | Bounded reads succeed, no write does, and no strong read after 3 s |
| Progress | Within a minute of healing, all nodes are ready and three replicas of each range serve 3 s reads; finally also without load, and every range takes a write |

The same model checked these with single curl requests and commands, and found them as documented except for the findings below: the limits on keys, values, key counts, replies and pages;
malformed and conflicting parameters; damaged cursors; exit codes; truncated and edited exports; an export that ran for 75 s with a retention of 6 s while every
key was overwritten; drain and decommission; roles and token revocation; a locked, foreign or corrupt data directory; the loss of the system group's majority, and of a range's.

The load is divided evenly between HTTP, gRPC and the Go client.

Not checked: power loss, the availability of bounded reads without a majority, `drain` and lease preferences under load, memory and overload limits, the 8.5 s failover without a relay, repair after `--dead-node-timeout`, and the README's figures.

## Does the audit detect defects?

Its tests edit a valid record in 59 ways, at least one per check. Six defects were also planted in the product:

| Defect | Violations |
|---|---|
| A replica serves 200 ms above its closed timestamp | P1 40, P2 85, P3 97 |
| Closing on demand does not advance the clock | P2 2, P3 2; then the nodes stopped on their own assertion |
| Closing on demand does not wait for appended writes | P2 1; then the nodes stopped |
| A write is acknowledged once the leaseholder has applied it | Majority 33 of 244 |
| Request IDs are ignored | `request_id` 448, and others |
| A strong read does not check its lease | None in three runs; then 17 |

The last one changed the audit twice. It needs an isolated node whose clock is about 4 s slow: at 10 s, the clock bound refuses the read anyway.
And the first load wrote to every range so often that a failed leaseholder always had a write outstanding, which blocked its reads. At 150 operations a
second the defect showed; with rarely written and idle ranges it shows at the default rate. More load was a weaker test.

## Runs

On an 8-core virtual machine, two runs at a time, at 1,000 operations a second. Only seeds 7 and 8 had the final load; seeds 1 to 4 lacked the two faults with a slow clock.

| Seed | Commit | Nodes | Faults | Successful reads | Commits | Wrong answers | Findings |
|---|---|---|---|---|---|---|---|
| 1 | f26b358 | 6 | 20 | 161,080 | 45,417 | 0 | 1 (6 reads), 2 (60) |
| 2 | f26b358 | 6 | 21 | 159,277 | 46,021 | 0 | 1 (36), 2 (72) |
| 3 | 677f84e | 9 | 29 | 244,906 | 73,608 | 0 | 2 (106) |
| 4 | 677f84e | 6 | 24, overlapping failures only | 249,546 | 73,096 | 0 | 2 (273), 3 (1) |
| 5 | 7c4504c | 6 | 27 | 202,244 | 58,281 | 0 | 4 (9) |
| 6 | 7c4504c | 6 | 25, clock faults only | 214,697 | 62,883 | 0 | none |
| 7 | 6dfb728 | 6 | 26 | 212,324 | 28,323 | 0 | none |
| 8 | 6dfb728 | 6 | 26 | 213,527 | 28,550 | 0 | none |

Ten later runs of 4 or 5 minutes found no wrong answer: six on ccee5d2, two on 3c2e244, one on 6e3a3ee and one on 6a033b3. The one on 6e3a3ee, seed 51, failed with finding 9.

In seeds 1, 2, 3 and 5, the last write that waited for a failover was answered this long after the fault:

| Fault | Seconds |
|---|---|
| A node is killed, paused or isolated, or the system group's leader is killed | 3.0 to 3.6 |
| A disk stalls | 3.5 to 4.9 |
| A region is killed or cut off | 3.1 to 5.7 |

## Findings

| | Finding | Wrong | State |
|---|---|---|---|
| 1 | Strong reads of several ranges failed with `timestamp_refused`, 32 of them without a clock fault. Another client's future timestamp had advanced one leaseholder's clock beyond another's bound | Product | Fixed by 588e984; not seen since |
| 2 | Strong reads of several ranges named a follower, with correct data: the lease moved between their two rounds | The audit | It now requires the leaseholder only of a one-round strong read and of `route=leaseholder`. The documentation describes the case |
| 3 | With a retention of 20 s, history was collected after 18.84 s. Retention counts back from the closed timestamp, which led true time: two clocks were 700 ms fast, and clients used future timestamps | Product | Fixed: the threshold allows for twice the clock bound |
| 4 | After a disk stall on the system group's leader, writes resumed at 4.5 s and some strong reads took until 6.1 s; documented is about 3.5 s. The handover took 1.2 s, and the epoch ended at 4.3 s | Product | At first the documentation and the audit were changed to 5 s. Fixed since: that leader's TTL [counts from its own last heartbeat](leases.md#a-predecessor-that-only-the-system-group-reaches) |
| 5 | A repeated JSON field was accepted, so `"if_timestamp": "5", "if_timestamp": null` wrote unconditionally | Product | Fixed by 6dfb728 |
| 6 | A `request_id` reused with another value or operation is acknowledged and has no effect | Documentation | Stated since 6dfb728 |
| 7 | A put to a range without a majority is refused after 1.05 s, not 500 ms, and with `timeout=1s` it returns `outcome_unknown` | Documentation | Corrected |
| 8 | With two wrong clocks, a node that was an hour fast judged its clock correct for 200 ms. No promise was broken. When the other clock steps, its next beacon has the new time and an offset that it measured before the step; together they prove no disagreement | Product | Fixed: a wrong clock must pass the check for a second. A scripted simulation failed before |
| 9 | Two strong reads of one key, among 268,318 reads, named a follower in `served_by`. Their data was right. The store's thread closes the timestamp as leaseholder, and another goroutine then reads the rows and took the role from its own, later view. A get of one range has no other path to that report | Product | Fixed: a read whose timestamp the node closed on demand names the leaseholder. A test moves the lease between the two steps |

## Check of a changed test

97b5638 made `server.TestFaults` repeat its last put, because a leaseholder learns of its followers' free space only with their next update.
The reason is valid, but the loop accepted any error for 45 s, where before every error had failed the test. Since 6dfb728 it repeats only
after "low on disk", and it also reads the value back. That is as strict as the original.

## Review of two loosened checks

A separately instructed model, which wrote neither the product nor the checks, reviewed both against the requirements and [the guarantees](../docs/guarantees.md).

**17794e6 raised the audit's limit for a disk stall from 3.5 s to 5 s: rejected.** The check was not wrong. It had tested the documented figure, and made finding 4.
The new limit was also looser than the amended documentation, because it applied to every stalled node.

The cause was in the product. A new system leader counted its predecessor's TTL from the last change of the log, but a leader with a stalled disk
goes on appending other nodes' heartbeats until it hands over. 779391d counts from that node's own last heartbeat.
The audit's limit is 3.5 s again, and a new fault always stalls the system leader.

| Commit | Stalls, with the limit of 3.5 s | Late requests | |
|---|---|---|---|
| 057199e | 7 of the system leader | 92 of 17,160 | The last ended 5.6 s after the fault |
| 057199e | 9 of other nodes | 0 | |
| b851792 | 7 of the system leader | 1 of 17,174 | A strong scan ended 0.2 s late, while the machine's load average was 500. That epoch had ended 3.03 s after the fault |
| b851792 | 8 of the system leader, 8 of random nodes | 0 | |

**bbb8bc2 exempted a follower that has lost only its link to the leaseholder from the fault suite's check of local reads: accepted, but it was too wide.**
P4 lets such a follower refuse, and the range still had to commit writes. But the exemption applied whoever held the lease, nothing required
that the read succeed elsewhere, and a blocked link exempted every replica at both its ends. 8595366 corrects all three; see [fault tests](fault-tests.md).

## Second check

The audit had used only HTTP, so it missed the fast paths of gRPC and the Go client. It gained those interfaces, wide reads, batches, and six faults; no limit was raised.
Two of the new faults found or reproduced findings 10 and 11, and pass since the fixes. Findings 10 to 17 and 20 come first from 26 runs on earlier commits, seeds 7001 to 7026, none with a wrong answer.
Two failures were the extension's own: it compared a timestamp that HTTP's `timestamp_refused` lacks, and sent 3,000 puts at once to a node with 128 MiB.

Runs of five minutes, two at a time on 8-core virtual machines, with 0.3 to 12% of the CPU stolen by the hypervisor. No failed seed was repeated.
On each of the first two commits, four runs differed from the defaults: nine nodes, 128 MiB, 1,000 ranges, or only the faults that cut off followers.

| Commit | Runs | Successful reads | Commits | Wrong answers | Runs without a violation | The others: seed (finding) |
|---|---|---|---|---|---|---|
| 28f0eea | 16 | not summed | not summed | 0 | 10 | 8002, 8004, 8023, 8024 (15); 8033 (16); 8014 (18) |
| e289b9f | 16 | 5,622,017 | 671,986 | 0 | 11 | 9001, 9011, 9012, 9024 (15); 9014 (19) |
| 6cb58bb | 8 | 2,732,871 | 337,447 | 0 | 5 | 9111 (15, 17); 9131, 9132 (16) |
| e09e803 | 4 | 1,367,146 | 167,278 | 0 | 2 | 9201 (15); 9204 (15 or 16) |

| | Finding | Seeds | State |
|---|---|---|---|
| 10 | A leaseholder that reached a member of the system group, but neither its leader nor any follower, blocked writes until the fault ended at 6.5 s; documented is 3 s | 7002, 7007, 7008 | Fixed by 30119a4 |
| 11 | A failover just after a restart of all nodes took 5 to 8.5 s | 7001, 7012 | Fixed by 9d07657 |
| 12 | As 10, for the right half of a split that the cut-off leaseholder had not applied | 7010 | Fixed by 889266b |
| 13 | Without a clock fault, a Go client's clock fell up to 0.8 s behind for a moment, so 3 s reads were up to 3.74 s old | 7011, 7025 | Fixed by 7b5ae00 |
| 14 | With a region down and two other nodes replaced earlier, a Go client failed a 3 s read at once, although two replicas were healthy | 7025 | Fixed by 03dc179 |
| 15 | After a failover, up to nine strong reads of many ranges per run succeed, but up to 0.9 s after the audit's limit of 2 s. Such scans take up to 1.1 s when healthy. Those inspected took 1 to 1.7 s to get their timestamp, perhaps because of old leaseholder hints | 7011, 7016, 7018, 7024 to 7026 | Fixed by ec1afad: in none of the [third check](#third-check)'s runs. The 2 s are the audit's own allowance, not a documented figure |
| 16 | After one link fails, a range's writes and strong reads sometimes wait 2 to 3.3 s | 7006, 7019, 7024 | Fixed by ec1afad, which reverses a lease transfer across that link, except for a remainder: finding 22 |
| 17 | At 1,000 operations a second, up to four writes per run got `overloaded` ("behind on compactions"), after the audit had filled the logs with 128 MiB | 7010 | Seen again in the [third check](#third-check). A snapshot of a large range counts as unflushed memtables for 10 to 50 ms. [Fixed](overload.md#refusals-after-a-snapshot) by 323de4f |
| 18 | 0.3 s after a region's clocks stepped forward, its history was collected at an age of 18.99 s, with a retention of 20 s | 8014 | Fixed by ec1afad: reproduced on ff5f731, and not seen since |
| 19 | With a node isolated and a lease transfer pending, 11 Go client requests succeeded only after 5.5 to 5.6 s; a gateway had read that range after 3.5 s. Steal was 11 to 16% | 9014 | Not seen in the third check. Attributed to the cause of 15; not reproduced separately |
| 20 | For 2 s after a disk's repair, with 2,000 ranges, 40 of the Go client's 3 s reads left their region, which is over 1%. In another run, one 3 s scan of a Go client in a cut-off region failed although it could reach other regions | 7011, 7010 | The first is finding 21. The second was not seen again; a similar failure was reproduced on ff5f731, and not since bfbc8ab |

At the end of this check, about one run in three exited with 1.

## Third check

The audit gained five faults, `GetAsync`, `WriteAsync`, `HoldHistory`, and 50 reads a second at the end of the retention period. No limit was raised.
Two weaknesses were its own. A fault that selected the system leader or its neighbor could select no node, inject nothing and pass; it now repeats the selection, and fails after a minute.
And a run could end before it had injected every fault; the first round now always completes.

All runs were three at a time on a 32-core virtual machine that also ran other tests, with a load average of 26 to 60 during the final runs. No failed seed was repeated.
Reads exclude exports. A wrong answer is a violation of any check of data or timestamps.

### Do the new faults detect the old defects?

A pass says little about a defect that was seen once. So the faults also ran alone, for four or five minutes, on ff5f731, which precedes the fixes.

| Fault | Violations | ff5f731 | After bfbc8ab and ec1afad |
|---|---|---|---|
| A region's clocks step forward | Early `history_collected` (18) | 13 | 0 on a674aa9 |
| Decommission with a system link cut, nine nodes | 3 s reads that timed out at the member without a leader (20) | 2 | 0 on a674aa9 and on 4d99613 |
| The link of lease transfers is cut | Late requests (16) | 127 of 65,399 | 3 of 65,165 on 4d99613 (finding 22) |

The first attempt, with the former clock faults and six nodes, passed on ff5f731. The first defect took repeated forward steps; the second showed with nine nodes, where all three replicas of a range can move.

Measured separately by the model that led the product's development: on ff5f731, three of eight full runs (seeds 10011 to 10042) failed, all with finding 15. Eight minutes of only "cut one link" had 18 late requests
of 129,396 on ff5f731, and none of 258,380 in two runs on ec1afad. Eight minutes each of only "isolate a node" and "stall" passed on ec1afad.

### Runs

| Commit | Runs | Successful reads | Commits | Wrong answers | Runs without a violation | The others: seed (finding) |
|---|---|---|---|---|---|---|
| 4ff141e to 4d99613, while the audit was extended; ten with only some faults | 16 | 5,962,114 | 680,289 | 0 | 13 | 11003, 11010 (21); 11023 (22) |
| 867d160, seeds 12001 to 12006 | 6 | 2,506,275 | 277,939 | 0 | 5 | 12005 (22) |
| 8bdba98, seeds 12007 to 12018 | 12 | 4,482,605 | 526,051 | 0 | 12 | |
| 8bdba98, seeds 12019 to 12021 | 3 | 1,179,252 | 139,331 | 0 | 2 | 12019 (17) |

Seeds 12002 to 12005 differed from the defaults: nine nodes; 1,000 ranges with 2,000 keys; 128 MiB; and only the faults that cut links or followers.
Seed 12019 had nine nodes, and 12020 and 12021 only the fault that cuts the link of lease transfers.
Three more runs, 11012 to 11014, are void: the checker deleted their data directories by mistake while they ran. They failed to recover, and had no wrong answer.

| | Finding | Seeds | State |
|---|---|---|---|
| 21 | While replicas moved to new nodes, 125 of 5,731 healthy 3 s reads (2.2%) left their region, about one per client and range. None failed. It exceeded P4's 1% only with the decommission fault alone | 11003, 11010 | Fixed by fb99891 and 48a0afa. After the first, 100 of 10,147 still left, with nine nodes; after both, that fault passed with six nodes and with nine |
| 22 | After a reversed transfer, the cut-off target held each request for 1 s before it refused it, until the link healed. The source served again after 0.6 to 0.8 s, but four strong scans of 29 or more ranges took 2.15 to 2.8 s. The load average was 47 to 58 | 11023, 12005 | Fixed by 8bdba98: two runs of only that fault had no late request among 161,361 |
| 23 | The guarantees said that writes continue when one link fails. Through the gateways at its ends, those for a leaseholder at the other end fail until it heals. The audit had always exempted both gateways | 11023 | Documentation; stated since 8bdba98 |

Finding 17 recurred. In 12019, at a load average of 47, two writes got `overloaded` at once, 5.4 s after the system leader was killed and 15 s after the restart that follows the filling of the logs.
Seven more calls were refused in the same way within 30 s of that fault; the audit counts such a refusal only once writes must have resumed after a failure.

## Fourth check

It followed flow control. The audit gained a pause during a flood of writes, and a region that is cut off after one of its nodes was replaced. No limit was raised. The machine was shared as in the third check.

| Commit | Runs | Successful reads | Commits | Wrong answers | Runs without a violation | The others: seed (finding) |
|---|---|---|---|---|---|---|
| 323de4f | 12 | 4,969,123 | 548,200 | 0 | 11 | 13003 (24) |
| 29656e1 | 17 | 7,536,114 | 845,947 | 0 | 16 | 19009 (26) |
| 29656e1, only some faults | 6 | 1,846,916 | 171,455 | 0 | 4 | 19022 (27), 19020 (28) |
| d437d83 | 15 | 7,297,651 | 773,250 | 0 | 14 | 21001 (32) |

The results of six runs on a27515c and nine on e965d22 were lost with their machine before they were read, except that seed 15004 had failed. That seed was repeated on e965d22 to recover the evidence, and failed again.

| | Finding | Seeds | State |
|---|---|---|---|
| 24 | In a cut-off region a bounded read timed out, because its gateway had cached a replica that was since replaced | 13003 | [Fixed](client-routing.md#a-replaced-replica-in-a-cut-off-region) in four steps, the last 29656e1 |
| 25 | At 128 MiB, a region was killed while a node still caught up after a flood. One range took no write for 10 s, and 46 reads timed out | 15004 | [Fixed](overload.md#catching-up-after-a-flood) by 1130726 |
| 26 | The system leader's disk stalled while replicas moved, and a few ranges failed over after 5 to 7 s instead of 3.5 s | 19009, 20001 | [Fixed](leases.md#split-votes-after-a-stall) by c5f1206 |
| 27 | A node with a stalled disk held requests until their timeout, for ranges that had moved away and were served elsewhere. A removed replica waited for its sync before it answered them | 19022 | Fixed by d437d83 |
| 28 | At 128 MiB, after a flood, two 3 s reads got `overloaded` at one end of a cut link. 69 HTTP requests that waited for their timeout had filled the least budget, 2 MiB | 19020 | At first only documented, since the node was above `--memory`. See 33 |
| 29 | While two nodes were decommissioned and a system link was cut, one strong read of a Go client succeeded only after 2.7 s; the limit is 2 s. Its range served others meanwhile. The load average was 50 | 20002 | The probable cause is [fixed](client-routing.md#an-entry-that-names-a-removed-node) by 03e86b7 |
| 30 | With 1,000 ranges and repeated decommissions, 22 healthy 3 s reads of Go clients left their region, above P4's 1%. None failed, and no client missed a range twice in one phase | 20004 | [Fixed](client-routing.md#an-entry-that-names-a-removed-node) by 03e86b7 |
| 31 | A strong scan of 272 keys took 2.02 s, of the limit's 2 s, after a stall. The load average was 60 | 20003 | Such scans took [more round trips than needed](wide-inputs.md#long-scans); 257edbb saves one or two. The rest of that scan's time is not explained |
| 32 | A strong scan took 2.03 s. For 1.4 s of that the audit recorded nothing at all, from the moment that its slice of 900,744 reads was reallocated | 21001 | Fixed in the audit by 5db52ee, which records into chunks. The histories of 29 and 31 have no such gap |

The fault for finding 24 was written without reading the fix, and showed twice that it was incomplete. Runs of only that fault:

| Commit | Runs | Failed runs | Failed bounded reads |
|---|---|---|---|
| e965d22 | 3 | 3 | 704 of 22,042 |
| 4193fa0 | 4 | 2 | 20 of 30,849 |
| f83ee8d | 3 | 1 | 7 of 28,006 |
| 29656e1 | 4 | 0 | 0 of 42,921 |

The model that led the product's development made the last two rows, and repeated a failed seed in each. The fault covers gateways only, since fault injection cannot cut a Go client off; a test of the client covers both.

For findings 26 and 27, the same model ran only stalls and decommissions, with 1,000 ranges, at a load average of 50 to 60. On d437d83, seeds 19022, 20001 and 20002 showed finding 27 no more, but 26 and 29.
On c5f1206, seeds 20001 to 20004 showed neither, but 30 and 31. Its three full runs on c5f1206, seeds 22001 to 22003, had no violation.

**The audit's recovery check was wrong.** It took any three serving nodes for a recovery, and probed the flood's ranges through a key outside them. A separately instructed model made it require every voter of every range (ffe0438).
So the next fault no longer starts during a catch-up, which takes up to 17 s after a flood. Finding 25 was fixed, and measured, before that change.

**Still weaker than the guarantees:** the audit allows 2 s beyond each documented time, lets every range pause when the system leader fails, exempts all writes through both ends of a failed link,
and does not check that 3 s reads fail in a cut-off region. Its last step, 128 puts at once, took 37 of its 60 s at 128 MiB.

**Changed tests.** 0c87be4 lengthened a delay and a timeout of the reclaim test by 2 s each, because flow control had kept it from reaching its defence. A separately instructed model accepted it:
with the defence removed, the old test fails in none of 100 seeds and the new one in all. Neither asserts that the leadership was offered, so only the mutation run would notice a recurrence.
a393bc0 raised the peer timeout in the test of a destroyed replica's delayed snapshot, because a failed sender's transfer now ends before it reaches that defence. Another such model accepted it, with the same figures and the same reservation.

## Fifth check

Two separately instructed models ran it, one before and one after the last fixes. No limit was raised. The load average was 14 to 62. The last commit that changes the product is 0b9e1ac.

| Commit | Runs | Successful reads | Commits | Wrong answers | Runs without a violation | The others: seed (finding) |
|---|---|---|---|---|---|---|
| 5db52ee | 18 | 8,821,788 | 926,952 | 0 | 16 | 23007 (33, 34), 23015 (33) |
| 5db52ee, while the machine was suspended | 3 | 1,136,347 | 128,219 | See 35 | 0 | 23016 to 23018 (35) |
| c71034c | 18 | 11,510,085 | 1,259,928 | 0 | 18 | |

The first row has three runs of only the faults of findings 29 to 31, none of which recurred. The last has seeds 23007 and 23015 again, eight runs at 128 MiB, and one build without cgo, as released.

| | Finding | State |
|---|---|---|
| 33 | Finding 28 again: 19 and 2 follower reads got `overloaded` at 128 MiB | [Fixed](overload.md#a-failure-on-a-node-that-is-short-of-memory) by 7928293 |
| 34 | A write got `overloaded` after a failover, below the documented rate | Fixed by 0b9e1ac, in the same entry |
| 35 | The virtual machine was suspended for 10, 4 and 64 s. Callers' repeats under one `request_id` spanned that, and 303 took effect twice; 2 more got `condition_failed` although their first attempt had taken effect | The repeats were over a minute apart in real time, which the audit's monotonic clock missed. A jump of most clocks would do the same, since records expire by log time; the guarantees now say so |
| 36 | The audit joined its chunks without its lock, so a late callback could have dropped reads | Fixed by 7b15ff7, and checked by the second model. No run's counts show a loss |
| 37 | A get of 48 MiB from one node is always refused at `--memory 1GiB`, below the documented 64 MiB. A certificate of another CA makes the CLI exit with 4, not 6 | Documented. By calculation the default memory admits 64 MiB |

In the three runs of finding 35, no single call took effect twice. With the repeats counted as new writes, a separate script explained all 2,803,836 key reads; it did not recheck exports or conditions.
The fault suite ran through the same suspensions without a violation.

I "corrected" the documented write rate from the first model's arithmetic, which held only for a build with cgo. The second printed the real values, and the page now has both.

The second model also made about 190 manual checks of promises that the audit lacks: limits, invalid input, binary keys, timeouts, the end of a request ID's minute, export and import, drain, lease preferences, repair, roles and exit statuses.
All but finding 37 matched the documentation. It found none of the changed tests less strict.

**Not covered by the audit:** lost unsynced writes, corruption and clock rates, which the simulation and the fault suite have; availability without a majority; and more than nine nodes.
The weaknesses listed under the fourth check remain.

**The project's own checks.** The simulation passed 1,000,000 seeds from 46,000,000 on 5db52ee, and imports nothing that changed later. The mutation run caught 149 of 150. The one that it missed,
a follower's commit index, had only a randomized test, which passed without the defence in 5 of 3,000 further runs. It now has a fixed case (5aa1d08), which catches it.
On 0b9e1ac the [hour of faults](fault-tests.md#results) passed, as did eight minutes on a build without cgo, and 27 of the 28 scenarios at `--duration 2m`. `retention` failed at that duration: its first
collection came after 100 s, so disk and memory were still growing. At its default of five minutes, with the same seed, it passed.

## Sixth check

The promises had grown: no answer depends on a clock, a request ID has no window, and no single old disk loses a write. A separately instructed model, which wrote none of those fixes,
extended the audit. It read the product's source only to explain findings.

| Promise | Fault | Check on the record |
|---|---|---|
| An old disk never votes or answers | Two replicas commit without the third. One fails; the other returns on an old disk, with the third. Also with a restart of all nodes, and with a copy from a cluster of one node | P1, P2, P5 |
| A restarted node waits for a lost one until `decommission` | One node, or all, restart just after a disk is lost | Recovery within a minute of the manual's steps |
| An acknowledgement survives one disk in a new or growing cluster | A disk is erased at the first acknowledgement after `init`, or after the third node has joined | P1, and recovery |
| Missed splits lose no range | 40 splits and a truncated log behind an isolated replica, a low disk, then a lost one | The same |
| A request ID takes effect once | Opaque IDs and UUIDv7 (some an hour off), repeated until they settle and up to 3 minutes later; pauses of 68 s | One result. In a healthy phase, a repeat is never `outcome_unknown` |
| No write starts after its caller has gone | A gateway is paused for 68 s | A put with an unknown outcome replaces no version that was sent 2 s after its last timeout |
| One caller's writes rise | All | Each commit is above every earlier acknowledgement of its Go client or node, also across that node's restarts |
| No clock step hides, expires or stops anything | Any number of clocks, from -1 h to +48 h; for seconds, for good, across a restart, and during an election | Staleness and retention in elapsed time. Reads and writes continue through every node, which keeps its epoch |
| Strong reads depend on no clock | A leaseholder, the system leader or a region is suspended with its monotonic clock | P5 |
| Clients cannot starve a node | Stalled readers and senders, oversized URLs and batches, 64 callers with 15 MiB each, 5,000 connections | Resident memory within the manual's limit. Except under the large batches, other requests continue, also through that node |
| The last region gives its data back | Two regions are lost; the survivors may restart | The export has every write from 3 s before the loss. `recover` reports such a timestamp, keeps each key's version at it or a later one, starts above all earlier timestamps, and rejects the lost nodes |

**Exemptions removed:** the 40 s limit on repeats; staleness through a node with a wrong clock; availability during clock steps; strong reads in the first 3 s of a cut-off;
500 ms of the retention period; and holds that ended before their first renewal. The check that a wrong clock costs its leases became the opposite.
Recovery now also requires a voter in every region, because healthy phases began while replicas were still spreading, which failed P4 in three runs.

**What is still allowed.** Staleness assumes running monotonic clocks, so a read through a node may be older by exactly the time for which that node was suspended, or down with a wrong wall clock.
A Go client gets that only if no node's clock ran. Once most clocks have been wrong or stopped for a minute, timestamps are no longer compared with the time of day; the checks in elapsed time go on.
The weaknesses in availability listed under the fourth check remain.

### Do the new faults find anything?

The same recorder ran against the first release, on three nodes, once per row. Every run with the full load also violated the order of one caller's writes.

| Fault | Result on the first release |
|---|---|
| An old disk without its witness | 7,891 reads missed an acknowledged write |
| A gateway paused for 68 s | 167 abandoned puts took effect; 174 violations of `request_id` |
| All clocks step | 1,162 stale reads missed a write; 486 writes and strong reads failed or were late |
| A suspended leaseholder | 17 stale strong reads |
| Stalled, oversized and large requests | 46 samples above the memory limit; 108 failed 3 s reads |
| A growing cluster loses a disk | It never recovered |
| Two regions are lost | Both exports failed |
| A new cluster loses a disk; missed splits | **Not found.** Both need an exact order of events, which random delays seldom give. Scripts with that order fail there, and pass now |

### Runs on the last commit

On bd6d898, two runs at a time on 8-core virtual machines. The faults were divided in two halves by name, and each half ran on three and on six nodes.

| Seeds | Nodes | Faults and settings | Successful reads | Commits | Wrong answers | Other violations |
|---|---|---|---|---|---|---|
| 101, 103 | 6 | Both halves; one with a retention of 5 s and a padding writer | 924,221 | 107,443 | 0 | 2 late strong reads (44) |
| 105, 106 | 3 | Both halves; one with a retention of 5 s | 805,661 | 92,234 | 0 | 0 |
| 102 | 9 | The first half | 349,034 | 39,681 | 0 | 0 |
| 104 | 6 | Kills, an old disk and the disaster; 1,000 ranges at 128 MiB | 151,148 | 15,794 | 0 | 0 |
| 107 | 3 | Kills, old disks and transfers, at 5,000 operations a second | 673,852 | 74,854 | 0 | 0 |
| 108, 109 | 3 | A growing and a new cluster | 332 | 1,061 | 0 | 0 |
| 111 | 3 | Kills, pauses, cuts and others, with half of the gRPC calls on `KV.Pipeline` | 305,000 | 34,128 | 0 | 0 |

Only the last run had the pipeline. It sends one call per message, and one key per `get_each`.

### Findings

| | Finding | State |
|---|---|---|
| 38 | A copy from a cluster of one node was restored while the two later nodes were down. It led alone, and they then followed it: an acknowledged write was lost everywhere. The manual admitted the case | Fixed by 4d01ff7, if the node has `--join`. **Open without it:** the node serves old values and acknowledges writes until a later node reaches it |
| 39 | A Go client took its time from a suspended node that had resumed, and read `staleness=3s` 9 s in the past | Fixed by 4d01ff7 |
| 40 | A cut-off node that had restarted with a slow clock answered `max_staleness=3s` with data 22 s old | Fixed by 4d01ff7. Its downtime is still measured on its wall clock |
| 41 | A write with a `max_timestamp` above its caller's previous commit could commit below that commit | Fixed; last seen on e790c52 |
| 42 | `recover` made two of three survivors panic: the engine was closed with an iterator open | Fixed by 0a36ac0. Both seeds that showed it now pass |
| 43 | After repeated suspensions of most nodes, the cluster time was up to 0.83 s behind correct wall clocks. A node ignores such a step for a minute, so the time slews | No promise is broken. The audit was wrong to compare with the time of day there |
| 44 | At 256 and 512 MiB, 24 stalled clients delayed other callers' writes and strong reads through that gateway by up to 2.7 s, about as long as the stall timeout. In an earlier run, 9 were late on all nodes at once, on a busy machine | **Open**, and the audit still fails on it in some runs. In the run that was analyzed, 3 s reads were not delayed |
| 45 | One restart of all nodes with clocks a year ahead moves the cluster time there for good, so RFC 3339 timestamps lose their meaning. Staleness, history and request IDs stayed right | Open, and documented. Nothing distinguishes it from a year of downtime |

By hand, and as documented: an import of 3 M ascending rows of 1 KiB into one default node, with an identical export after a kill; duplicate and composite keys; 9,000 connections under `ulimit -n 4096`;
restarts with clocks in and before 1970; and two old disks of three, which stop the cluster and serve no old value.

One scenario was no longer valid. It took its copy of a disk by killing two of three nodes and restarting one, and then expected a write. That node cannot know that its disk is current, so it must wait:
the setup is the fault. With the copy taken from the paused process, the same scenario passes.

## Seventh check

A separately instructed model checked hedged reads, the loaded cache, sliced merges, degraded nodes and measured downtimes. It read the product's source only to explain findings.

**New faults:** delay, packet loss, low bandwidth and slow disks, also beyond the timeout and with restarts; a rolling restart; a copy of the first node that runs alone; values of 160 KiB.
A degraded node must cost the others no more than a dead one. **New checks:** hedged reads within 450 ms at p99, `trust_lease`, prompt refusals in a cut-off region, and the age of an exact staleness after a step.
**Exemptions removed:** downtimes with wrong wall clocks, and a `max_timestamp` below the caller's previous commit.

| Commit | Seeds | Faults | Successful reads | Commits | Wrong answers | Runs with other violations: seed (finding) |
|---|---|---|---|---|---|---|
| fb3f47e | 301 to 303 | 68 | 1,128,096 | 133,174 | 0 | 302 (54), 303 (50, 51, and the machine's disk was full) |
| 32bda7c | 304 to 306, and 205 with `-race` | 89 | 1,139,686 | 129,769 | 0 | 306 (51), 205 (49, 51) |
| 72109ba | 308 to 311 | 69 | 1,114,014 | 133,078 | 0 | 310 (50, 51, 53) |

Each row divides all faults among its runs, two at a time on 8 cores, the rest on a shared machine.

| | Finding | State |
|---|---|---|
| 46 | **Three scans through a gateway returned other requests' bytes as rows.** A hedge's reply stayed in its connection's buffer, because an earlier inline attempt had left its own buffer non-empty. Seeds 202 and 205 | Fixed by ae504a4 |
| 47 | `import --skip-existing` failed after a stall of 10 s: every retry got the recorded `timestamp_refused` | Fixed by 215ee58 |
| 48 | A build with `-race` panicked in Pebble's check of the comparer, on an index key that ended inside a version suffix | Fixed by 3f68206 |
| 49 | With 30% packet loss, one node kept its leases and its epoch. 350 to 700 writes and strong reads failed or were late in 10 s, in 3 of 4 faults | **Open** |
| 50 | With a saturated link or a delay of 1 s on one node, up to 2,200 did, and some 3 s reads failed. The worst case was probably the system leader, which kept its leadership while degraded | **Open** |
| 51 | For up to about a second after a node has recovered, Go clients send its reads to another region, above P4's 1% | **Open**. The audit samples P4 only in the 2 s after each recovery |
| 52 | In 30 faults of stalled clients at 256 MiB, 2 requests of other callers got `overloaded`, one with a large value. No node exceeded 305 MiB | **Open** |
| 53 | One gRPC connection got no reply for 27 s, while its node served HTTP. It began among random degradations, and matches the injected backoff of a packet that is lost eight times | Probably the fault itself; not proven |
| 54 | The new check of a staleness's age failed 5 times: nodes took a step of 48 h some 30 ms apart | The check was wrong. It now compares with a commit at least a second later, and subtracts the time in between |

`transfer-lease` to a node with a low disk times out without naming the cause. A copy of a sole node without `--join` exited within 0.25 s and answered nothing while its peers ran; finding 38 remains while they are down.
The weaknesses in availability listed under the fourth check remain.

## A full run at 0114cf0

Seed 1 took 20 minutes, mostly at a load average of 50 to 100 on 32 cores. No answer was wrong. The 2,578 violations were all of availability:

| Count | Fault | Cause |
|---|---|---|
| 1,271 | 30% packet loss on the system leader | It found itself degraded only after 5 s, and handed over a second later. It refused 137 strong reads as `overloaded` |
| 1,088 | A delay of 2 s, twice, and 500 kB/s | Requests through that node's own gateway. When one call of a pipeline times out, the audit cancels the stream, which also fails its 3 s reads |
| 63 | A delay of 2 s | The audit transferred a lease to that node, just as the node's report of its degradation was due to arrive. The range then waited for under 4 s |
| 3 | A delay of 2 s | [Strong reads asked the former leaseholder](bugs/strong-reads-end-late.md#a-slow-former-leaseholder) |
| 121 | The end of a delay | Reads left the region, all but one within 2.4 s of the end of a delay of 2 s. The audit counts them from 0.5 s on, while packets are still delayed |
| 32 | Nine failures of a node | [Strong reads ended 20 to 410 ms late](bugs/strong-reads-end-late.md#after-a-failover) |

Its three suspensions hid no write. Two runs with `--faults '^suspend'` each had about 400 reads that were too old, all through nodes that had resumed in isolation with a stopped wall clock.
A third, with the audit patched so that wall clocks always run, had no violation in 11 suspensions.

A full run at 85b05a0 drew other faults, and had 3,022 violations:

| Count | Cause |
|---|---|
| 2,139 | Delays, packet loss and 50 kB/s, mostly through that node's own gateway |
| 596 | Reads with a staleness were 6 s too old after two suspensions. That matches a stopped wall clock, but this run did not yet print the choice |
| 193 | One gRPC connection was silent until 4.7 s into the next fault. The end came 12.61 s after one of its last replies, which is the injected backoff of a packet that is lost seven times |
| 67 | A disk with five operations a second made requests up to 750 ms late |
| 27 | After six failures of a node, 26 strong reads ended up to 630 ms late, and one write 90 ms |

## Earlier violations

A run at commit 0d025749 with `--seed 1 --rate 300` on 32 cores at a load average of 70 to 90, had 286 violations:

| Violations | Fault | What was wrong |
|---|---|---|
| 154 | A suspension that also stops the wall clock, shown as `clock_offset:-6s` | HTTP and gRPC reads with a staleness were too old. Two checks count them |
| 113 | `step most clocks and fail the system leader` | Writes and reads were late or failed |
| 11 | `degrade the system leader by a delay` | The same |
| 8 | `open too many connections` and `pause a node with a slow clock` | Writes or strong reads were late or failed. The cause was not traced |

Each run draws other offsets and variants of the faults, so the totals of two runs are not comparable: the same flags gave 3 violations at commit 58f9dc29, all late requests beside a delayed node.
At commit 2c358e43 they gave 231, among them an export that took clocks set back for [a possible pause](bugs/hidden-pause-fools-export-and-new-commands.md), and two strong reads that timed out beside failed links.
At commit 8c525252, `--seed 2 --rate 300 --duration 4m --faults 'suspend|step all clocks$|step most'` repeated the faults that have known issues, and had 466 violations.
271 were reads that were too old. The others were 159 failed or late requests and 36 samples of the nodes' clock health, as [forward steps](bugs/stopped-time-looks-like-a-cut.md) cause them.
[Earlier runs](late-leaseholders.md#full-runs) also had late or failed requests at a low bandwidth, with 30% packet loss and on a slow disk.

## Watches and read-only transactions

The audit now starts watches from now, through Go and gRPC, and reads a key in a `Transact` just after its write. One full run had 23,000 observations of watches and 16,000 of transactions.
It showed 33 missed writes, all of gRPC watches whose keepalive had preceded their start. The API did not say that such a response starts nothing. It does now, the recorder omits it, and the same record then has no such violation.

## Aggregates and additions

A quarter of the ledger's transactions are now additions to two accounts, and half of its reads are aggregates, through all interfaces. The check sums the acknowledged additions in timestamp order, and computes each group from that.
One full run had 1,235 additions and 2,116 aggregates, without a violation. Expiry and confirmed clock steps still have no check.

An independent tester (a model) classified the violations of the two runs before, and of two new ones:

| Violation | Class |
|---|---|
| Reads after a pause that no clock shows | [Impossible](bugs/resumed-clock.md#what-cannot-be-detected). In both new runs, each was answered by a suspended node while it was still cut off |
| Two exports that took slow wall clocks for such a pause | [Impossible without a wrong answer](bugs/slow-wall-clock-refuses-bounded-reads-after-two-minutes.md) |
| Three reads that were 0.7 s too recent after a pause | A bug of the check, which allowed 0.5 s where the manual promises 1 s and 4%. It keeps 0.5 s in a healthy cluster, and for reads that are too old |
| Late and failed requests after a forward step of most clocks | A bug of the product. [Its entry](bugs/stopped-time-looks-like-a-cut.md) has the failed attempts, and no further one was made |
| The same beside a saturated node | Bugs of the product, which are known issues. Not examined further |
| A few late requests beside a delayed, paused or killed node | Not traced. The machine had a load average of 50 to 90 |

The audit still counts the impossible ones as violations, so a full run fails even without a bug.
