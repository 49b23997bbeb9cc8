# History was collected under a hold

An independent tester (a model) found the first case on real processes. The simulation's random seeds found the others, and replay only at 697212c.

## How it showed, and why

| Case | Cause |
|---|---|
| All replicas served a timestamp after `HoldHistory` had returned. 2.5 s later, one whose link to the system leader had failed for 2 s answered `history_collected`; 9 of 54 holds | The hold was confirmed at its commit. A node collects by its old view for as long as its last heartbeat is valid |
| Seeds 311019270 and 311036009, after `recover` | The survivors had logged the hold, and had not applied it. The new group took only the applied holds of one member |
| Seeds 94002588, 94032436, 97041048 and 311029125, after `recover` | A first recovery was interrupted, and a further node was lost. The survivors had already discarded their replicas of the group. The hold was still in their views, which the new group then replaced |

I told the seeds apart by applying one part of the fix at a time to 697212c. All six pass there with both parts.
Seed 94014406, in which history within the retention was collected, was [a resumed node's clock](bug-resumed-clock.md).

## The fix

The leader confirms a hold once every live node has reported a view that has it, or after one TTL. Any node that is live then has had a later heartbeat, whose answer carries the view.
A timestamp within the shortest retention, 5 s, needs no wait: every node keeps history for a TTL longer than its retention.

A recovery keeps every hold that any survivor has applied or logged. If the newest view has a lower one, that lasts a minute, in which a Go client renews it.

## The cost

A hold of an older timestamp takes up to half a second more, or up to 3 s while a node has just failed. Renewals do not wait.
A recovery can revive a hold that was released, until it expires.

## Tests

`TestHoldOfTheOldestTimestampSurvivesAFailedLink` and both cases of `TestHoldSurvivesARecovery`, each with a mutation, and `TestRecentOrRenewedHoldWaitsForNoNode`.

## Snapshots

An independent tester (a model) cut a follower off for longer than the retention, and held a timestamp that only it still served. Its catch-up then installed the leader's collection threshold.

| Snapshot | Fix | Test, with a mutation |
|---|---|---|
| Incremental | It removes no version, so the replica keeps its own threshold | `TestIncrementalSnapshotKeepsHeldHistory` |
| Whole | The replica refuses it if the lowest hold is below the sender's threshold, and not above its own closed timestamp. A node without a valid heartbeat assumes such a hold | `TestFollowerKeepsHeldHistoryThatItsLeaderHasCollected` |

**Cost.** That replica stays behind until the hold ends. A hold from within the retention never has this effect, because no sender collects above it.
A node knows only the lowest hold. So one below the replica's own threshold keeps it behind too, since another may be above.

## Holds that could not be kept

Three cases remained, each reproduced in the simulation. A review of the code found the last two.

| The follower lost the held timestamp when | Test |
|---|---|
| Writes needed it for a majority | `TestSnapshotForAMajorityCollectsNoHeldHistory` |
| The hold arrived between the acceptance of a snapshot and its installation | `TestSnapshotInProgressCollectsNoHeldHistory` |
| It had missed a split, and only the leader of the right half had collected the timestamp | `TestMissedSplitCollectsNoHeldHistory` |

**Cause.** The hold was confirmed although a node had already collected its timestamp. Any snapshot from that node spreads its threshold, also when a replica moves.

**Fix.** Each heartbeat reports the node's highest threshold with its view version. Once the hold is published, the system leader compares them, and a hold below any of them fails with `history_collected`.
A node that has not confirmed the hold counts as having collected all that had left the retention at the end of its liveness. So no snapshot has a threshold above a confirmed hold.
`TestHoldCountsTheCollectionOfAStoppedNode` and `TestLossOfTheSystemLeaderRefusesNoRenewal` cover stopped nodes.

An export sets a *partial* hold instead, which is not refused, because its ranges may be idle: `TestCollectionInOneRangeRefusesAHoldButNoExportOfAnother`. The refusal of snapshots above now serves only that hold.

**Cost.** About 40 bytes per heartbeat and 17 per answer, and version 5 of the protocol between nodes. A program can no longer hold a timestamp beyond the retention that only some ranges or replicas have, or while a node is down.
The first case's script required every hold to succeed. Adapted to accept a refusal if a replica has collected the timestamp, it lost 0 of 32 held timestamps in three runs, and 4 of 17 at 697212c.

## What a stopped node may have collected

The first bound for a stopped node was what the running ones could have collected by their own uptime, retention and views. That was wrong in both directions.

| Case | Found by | Test |
|---|---|---|
| A hold was confirmed although a cut-off node had collected it, because the others were younger than one retention period | An independent reviewer (a model) | `TestNewNodesRefuseAHoldThatACutOffNodeHasCollected` |
| The same, because that node had a shorter `--retention`, which a new leader did not know | A review of the code | `TestHoldCountsTheShorterRetentionOfACutOffNode` |
| A further hold of a held timestamp was refused after the system leader's death | An independent tester (a model) | `TestLossOfTheSystemLeaderRefusesNoRenewal` |
| The same during a rolling restart. The first fix had each node record what its views had permitted, which a restart lost | An independent tester (a model) | `TestRollingRestartRefusesNoHoldOfAHeldTimestamp` |

**Fix.** The leader takes the lowest of three upper bounds:

- The node's last expiration before the hold, less the TTL and the shortest retention of any node.
- The start of that retention period in elapsed time, if the cluster time was corrected after the first bound. It is lower after a step. A younger process reports its own start instead of zero.
- The bound at an earlier view version, if the lowest hold has not decreased since: `TestReleasedHoldBoundsNoCollection`.

Each answer to a heartbeat carries the last bound and the shortest retention, and the next heartbeat returns them. So they survive elections and rolling restarts without a change of the data directory.

**Cost.** Three passes over the nodes per tick of the leader.
While a node is down, a timestamp from before a forward step can be refused within the retention: in its last 3 s, or if a node has restarted since the step.
`TestKnownIssueClockStepAndRestartRefuseAHoldWithinTheRetention` shows the second case. The first has no test.

## Suspended nodes

An independent reviewer (a model) suspended two nodes in turn in the simulation, and cut the third off just after it had collected. A hold of the collected timestamp was confirmed.

**Cause.** The second bound comes from the monotonic clocks of the running nodes, which omit a suspension. It always applied, although only a step needs it.

**Fix.** It applies only if the time-of-day floor, which marks the last correction of the cluster time, is above the first bound. No format or message changes.
`TestSuspendedNodesRefuseAHoldThatACutOffNodeHasCollected` is the reviewer's scenario, with a mutation.

**Open.** With a correction in the same retention period, the hold is still confirmed: `TestKnownIssueClockStepAndSuspensionsConfirmACollectedHold`.
By the code, a pause of most machines at once causes such a correction itself, and the floor also rises while most wall clocks are behind the cluster time.

I tried removing the second bound. That ends this case too, but after a step and with a node down it refuses holds within the retention: `TestClockStepAndStoppedNodeRefuseNoHoldWithinTheRetention` failed.
A node cannot tell its suspension from a step of its wall clock, so no measurement by the other nodes decides both cases.

## No known retention

An independent tester (a model) restarted seven nodes, one of them 8 s late. Holds well within the retention failed with `history_collected`, a regression of 3113d70b.

**Cause.** No process registers while the cluster time waits for the late node. The leader had no report, and computed the first bound with a retention of zero.

**Fix.** The answer waits for the first report: `TestRestartWithALateNodeRefusesNoHoldWithinTheRetention`, with a mutation.

## A forgotten retention

**Open.** The shortest retention is lost when all other nodes restart at once: `TestKnownIssueRestartedNodesForgetTheShorterRetentionOfACutOffNode`.

I tried assuming the minimum of 5 s when a node has not reported and no heartbeat returns a summary. The wrong confirmation no longer showed.
But a cluster with a retention of 10 minutes on all nodes, restarted with one node down, then refused a timestamp that was 40 s old. `TestRestartWithAStoppedNodeRefusesNoHoldWithinTheRetention` guards against that.
The restarted nodes have no record of the stopped node's retention, so they cannot tell the two cases apart.

A fix needs each node's retention in the system group's replicated state, committed before the node collects. That is a new version of the data directory.
Committing an upper bound of the node's threshold instead would also end the case of suspended nodes, since the leader would estimate nothing. Neither was tried.
