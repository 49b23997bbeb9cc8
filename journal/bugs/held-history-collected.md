# History was collected under a hold

**The case of restored voters is fixed for file copies** by [seals](../seals.md) (05823d8e): `TestRestoredNodesConfirmNoHoldThatAStoppedNodeHasCollected`. Snapshots that keep their seals are a [known issue](../../docs/known-issues.md). The rest of this page describes the earlier state.

An independent tester (a model) found the first case on real processes. The simulation's random seeds found the others, and replay only at 697212c.

## How it showed, and why

| Case | Cause |
|---|---|
| All replicas served a timestamp after `HoldHistory` had returned. 2.5 s later, one whose link to the system leader had failed for 2 s answered `history_collected`; 9 of 54 holds | The hold was confirmed at its commit. A node collects by its old view for as long as its last heartbeat is valid |
| Seeds 311019270 and 311036009, after `recover` | The survivors had logged the hold, and had not applied it. The new group took only the applied holds of one member |
| Seeds 94002588, 94032436, 97041048 and 311029125, after `recover` | A first recovery was interrupted, and a further node was lost. The survivors had already discarded their replicas of the group. The hold was still in their views, which the new group then replaced |

I told the seeds apart by applying one part of the fix at a time to 697212c. All six pass there with both parts.
Seed 94014406, in which history within the retention was collected, was [a resumed node's clock](resumed-clock.md).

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
A node that has not confirmed the hold counts as having collected up to its [committed bound](#what-a-stopped-node-may-have-collected). So no snapshot has a threshold above a confirmed hold.
`TestHoldCountsTheCollectionOfAStoppedNode` and `TestLossOfTheSystemLeaderRefusesNoRenewal` cover stopped nodes.

An export sets a *partial* hold instead, which is not refused, because its ranges may be idle: `TestCollectionInOneRangeRefusesAHoldButNoExportOfAnother`. The refusal of snapshots above now serves only that hold.

**Cost.** Version 5 of the protocol between nodes. A program can no longer hold a timestamp beyond the retention that only some ranges or replicas have, or while a node is down.
The first case's script required every hold to succeed. Adapted to accept a refusal if a replica has collected the timestamp, it lost 0 of 32 held timestamps in three runs, and 4 of 17 at 697212c.

## What a stopped node may have collected

The leader first estimated this, from the node's last expiration, the shortest retention of which it knew, the running nodes' monotonic clocks and earlier views.
Each estimate was wrong in some case, and each repair added another. Independent testers and reviewers (models) found these:

| A hold was | When | Test |
|---|---|---|
| Confirmed, although a cut-off node had collected it | The others were younger than one retention period | `TestNewNodesRefuseAHoldThatACutOffNodeHasCollected` |
| | That node had a shorter `--retention`, which a new leader did not know | `TestHoldCountsTheShorterRetentionOfACutOffNode` |
| | All others had restarted at once, and forgotten that retention | `TestRestartedNodesCountTheShorterRetentionOfACutOffNode` |
| | The others had been suspended | `TestSuspendedNodesRefuseAHoldThatACutOffNodeHasCollected` |
| | The same, after a step of the cluster time | `TestClockStepAndSuspensionsConfirmNoCollectedHold` |
| Refused, although the timestamp was held already | The system leader had died | `TestLossOfTheSystemLeaderRefusesNoRenewal`, `TestLossOfTheSystemLeaderRefusesNoFurtherHoldOfIdleData` |
| | The same, after a rolling restart | `TestRollingRestartRefusesNoHoldOfAHeldTimestamp` |
| Refused within the retention | One of seven nodes restarted 8 s late | `TestRestartWithALateNodeRefusesNoHoldWithinTheRetention` |
| | After a step, one node had restarted and another was down | `TestClockStepAndRestartRefuseNoHoldWithinTheRetention` |
| | After a step, a node failed in the retention's last 3 s | `TestClockStepRefusesNoHoldAtTheEndOfTheRetention` |

Two attempts within the estimates failed. Assuming a retention of 5 s for an unknown node broke `TestRestartWithAStoppedNodeRefusesNoHoldWithinTheRetention`.
Ignoring the monotonic clocks broke `TestClockStepAndStoppedNodeRefuseNoHoldWithinTheRetention`.

**Cause.** A node collected by its own retention and clock, and told the leader afterwards.

**Fix.** A node now asks first. Each heartbeat requests the threshold that the node's retention allows. The leader puts one command with the highest request before each tick's heartbeats.
It raises the replicated *collection bound*, but not past the lowest hold. Each applied heartbeat copies the bound to the node's state, the answer carries it, and the node collects nothing above it.
So the log says what a stopped node may have collected, and the three estimates are gone. `TestNodeCollectsNothingAboveItsCommittedBound` and the mutations named "Collection bound" cover the parts.

| Situation | Handling |
|---|---|
| Idle data, whose thresholds stay below the bound | The reports of running nodes still decide. The leader commits their result before it answers, so that its successor accepts a further hold |
| `recover` | The new group starts with the highest threshold of the survivors: `TestRecoveryKeepsTheCollectionOfASurvivorWithoutAHeartbeat` |
| An upgrade, or voters restored from earlier copies | A heartbeat also commits the threshold that its node already has |
| No heartbeat of a node since the upgrade | A hold from over 5 s before its stop gets `unavailable`, or `history_collected` once the node is dead: `TestHoldCountsANodeWithoutAHeartbeatSinceTheUpgrade` |

I did not have nodes ask only when an expiry is due. That bound would be tighter, but each expiry would wait for an answer.

**Cost.** Version 5 of the data directory and 6 of the protocol between nodes. History lasts up to one heartbeat longer.
The system log grows by up to 19 bytes per tick, whatever the number of nodes, with no further entry, sync or message. A hold beyond the retention can take one more commit.

## Restored voters

A review of the code found this case, and an independent reviewer (a model) reproduced it in the simulation, not on real processes.
All voters return to copies from 80 s ago, while another node stays down on its current disk. In each of five seeds, they confirmed a hold 23 to 41 s below that node's threshold.

**Cause.** The restored log lacks the node's later heartbeats, and so their bounds.

**Fix.** The command with which the first leader after a full restart skips range IDs now also resets each node's own bound. Until its next heartbeat, the group's bound applies to the node.
A node on a current disk raises that again, [unless a hold limits it](restored-hold-limits-the-bound.md): `TestCurrentDisksMakeRestoredVotersRefuseACollectedHold`, with a mutation.

**Cost.** While a node stays down after a full restart, holds of idle data are refused beyond the retention even if they are later than that node's stop. No message or wait is added.

**Left open then.** The hold is still confirmed if no node has requested such a bound again, as when all nodes that have sent a heartbeat are copies: `TestKnownIssueRestoredNodesConfirmAHoldThatAStoppedNodeHasCollected`.
They cannot know. A power loss at the time of the copies leaves them the same disks and clocks, and the stopped node is silent in both cases.
A downtime expires no history, so then the same timestamp is within the retention, and its hold must succeed: `TestPowerLossAndStoppedNodeRefuseNoHoldWithinTheRetention`.

I tried counting a node without a heartbeat since the restart as having collected up to the shortest possible retention. The wrong confirmation no longer showed.
But that test failed, and so did `TestRestartWithAStoppedNodeRefusesNoHoldWithinTheRetention` and `TestRestartWithALateNodeRefusesNoHoldWithinTheRetention`.
