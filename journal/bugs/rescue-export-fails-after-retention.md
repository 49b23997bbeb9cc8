# The rescue export fails once the retention has passed

**Open.** Found by an independent tester (a model). Case: `operator-rescue-export-fails-after-retention`.
One range of nine nodes lost its majority, and the system group kept its own. After the retention, `export --max-staleness` got `history_collected`, and so did a read at the timestamp that `recover` printed.

**Cause.** That range closes no later timestamp. Only replicas without a majority stop collecting, so the other ranges collect the last timestamp that all can serve.

**Workaround.** The runbook names the deadline, and tells the operator to export at once or to raise the retention. The command line creates no holds.

## Failed attempt

The system leader did not raise the collection bound while a range had no live majority, unless a live node's disk was low. The case's export then succeeded in three of three runs.
Its read at the printed timestamp succeeded in two, because the retention applied again after `recover`.
The attempt was undone, because one lost range stopped writes of intact ones. Another independent tester (a model) showed each of these twice:

| Case | How it showed | Cause |
|---|---|---|
| `paused-collection-refuses-delete-range` | At `--memory 128MiB`, every `delete-range` got `overloaded` after about 22,000. The error pointed to an empty `hold list`, and `status` did not show the pause | Deleted intervals fill their memory budget before a disk is low |
| `paused-collection-refuses-puts-of-intact-ranges` | The disks filled repeatedly, and puts were refused each time | Collection resumed only at the threshold that refuses puts. It then paused again, although the snapshot was already collected |
| `rescue-export-fails-while-a-voter-awaits-its-verifier` | The export still failed if one voter was lost, and another had rebooted and waited for it | The pause depended on liveness only |

## The fix left to try

The same pause, with the tester's suggestions: resume at `IsBelowPlacementReserve`, and do not pause again in the same outage.
The other two cases also require that it ends before deleted intervals fill their budget, that `status` shows it, and that a voter that awaits its verifier counts as absent.

**Test.** `TestKnownIssueBoundPassesARangeWithoutAMajority`.
