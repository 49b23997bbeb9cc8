# A running majority waited for witnesses

**Found by** an independent tester (a model), at 697212c. Each case lasted until the absent node returned or was decommissioned.

| How it showed | Cause | Fix |
|---|---|---|
| With two of five system voters down, one restart stopped the cluster | Five voters relied on a commit without the restarted one | Any minority is excluded. All other voters confirm it, and those of them that have restarted must be no quorum |
| No system leader, if the longest log was on a disk with syncs of 200 ms | The candidate reported each new term before it could ask for votes, and a reported term is forbidden | Reports after a witness's first raise no term |
| A restart beside a stalled disk stopped half of the ranges | The stalled node sent updates, so it was not excluded, and it could not report entries that Raft still held | A failed peer without an epoch is excluded, whether or not it sends updates |
| A crash during a repair stopped ranges that the repair had not touched | One new voter with an unfinished check withdrew the node's whole record of exclusions. One waiting range also kept any new exclusion from being logged | The record lists the spans that it does not cover |
| Writes to a waiting range took all of its leaseholder's memory, and the range sent a heartbeat every 400 ms | The waiting replica's node was live, so it counted toward the quorum | The replica answers that it waits, and counts as failed. A counter in the node's updates says that some wait has ended, so no lost message can prolong that |
| A dead node's other ranges were never repaired | Assignments of waiting ranges took all 128 of the receiver's | The planner does not count a node toward a copyset's quorum if eight or more of its replicas there wait |
| The healthy ranges of such a copyset were then not repaired | The planner did not know which ones they were | The waiting node's heartbeat names the 64 lowest IDs among them. Each repair makes room for the next |

**Cost.** A new log record, in version 3 of the replica state. A write looks at one more field per voter. While a node waits for an absent witness, each heartbeat visits their shared replicas.
The record lists up to 256 KiB of spans; beyond that a restart waits as it did before.

## What remains

System voters that are silent, and whose ports are not closed, may only be cut off. Take five voters, with A and B cut off, and Z alone in its region.
If Z may go on with A and B when the partition moves to the other two, then those two cannot tell Z's crash from "Z committed with A and B, and was then restored".
So either the moved partition or the crash must wait. A partition needs no restart to move, so the crash waits, unless A and B were dead by then.
A voter that is shutting down knows which case it is in, and now excludes the silent ones first. `TestKnownIssueCrashBesideCutOffSystemVotersStopsTheCluster` shows the rest.

Three voters show why no evidence can end that wait. X is cut off, Z crashes and restarts, and W sees that.
W gets the same messages if, just before, the partition moved to W for a moment, Z and X committed an entry, and Z was restored from a copy without it.
That is [the wait for the only witness](../old-disks.md#options). Only an earlier exclusion of X rules it out, and then Z and X, a running majority without a restart, could not go on while W is cut off.

Shrinking to three voters at once makes the same trade the other way, and gives one region a majority. It was not built.

### A reboot beside a stopped node

X has stopped, and W and Z run. Two outcomes are desirable, and no protocol has both:

1. W fails, X returns, and X and Z go on. A restart without a reboot [promises that](../../internal/cluster/system/README.md#old-disks).
2. Z reboots, and W and Z go on. Commit 5fbf26e did that, and not the first.

Assume both. Cut W off, copy Z's disk with its seal, and start X. By 1, X and Z commit an entry. Stop X, reboot Z on the copy, and reconnect W.
W and Z now have the disks and the messages of 2, so they go on without the entry. Only the length of Z's silence differs, and a suspended W cannot measure it.
Nothing that X or Z attests at a graceful stop helps, and nothing that W has seen: all of it precedes the copy, and so is the same in both executions.
An attestation that X will not return without W gives up 1. The same argument holds for a range, and for five voters with two in the place of each of X and W.

So a cluster only chooses when to give up 1 for 2. It does so when X is dead, after `--dead-node-timeout`, or when Z gets SIGTERM. Two attempts confirmed that:

| Attempt | Result |
|---|---|
| Exclude every unresponsive system voter once its epoch has ended | `TestKnownIssueCrashBesideCutOffSystemVotersStopsTheCluster` no longer shows its issue. `TestVoterThatFailedFirstReturnsWithinABootWithoutTheSecond` and `TestCutOffVoterReturnsWhileAnotherIsDown` fail. `TestKnownIssueRebootBesideAStoppedNodeStopsThreeNodes` still shows its issue |
| Also end the exclusion when X is back and the group has no leader | Those two tests pass again. In the execution above, W applies another entry at an index that X and Z have committed. Only `TestDeadVoterReturnsAfterAnotherIsLost` noticed the change |

Neither was kept. Not built:

- A closed port as proof that W's process has ended. A firewall or a proxy gives the same answer for a running W.
- A fourth node as a further verifier of X's return. It does not help a cluster of three.
- For `TestKnownIssueRebootBesideAFailedNodeStopsTheirSharedRange`, the lease of W as proof that X and Z have acknowledged no write. They can still have committed an early takeover, and served reads without the entries that W has in flight.
  W cannot tell that from Z's having acknowledged those entries, so it can neither keep nor drop them. An idle range could go on, if X's replica were removed before its log is used again.

**Tests.** `witness_wait_test.go` in `internal/cluster/system`, `internal/cluster/placement` and `internal/testing/sim`.
