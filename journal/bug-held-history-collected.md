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

## Still open

An independent tester (a model) found that a follower that was cut off for longer than the retention serves a held timestamp, and then loses it to a snapshot.
The snapshot installs the leader's collection threshold, which had passed that timestamp before the hold (`TestKnownIssueSnapshotCollectsHeldHistory`).
