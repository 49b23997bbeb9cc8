# The only survivor of a recovery waits after a plain restart

**Open.** Found by an independent tester (a model). Case: `operator-single-survivor-waits-after-restart`.
Restarted with its unchanged flags, it waits for the lost nodes in its `--join`, although the machine has not rebooted. The runbook tells the operator to correct that flag.

**Cause.** A node that knows no other waits for those addresses, because its directory [may be an old copy](first-node-copy.md).

**Failed attempt.** The node started without its seeds if its system log matched the boot marker. That was undone, because it gave wrong answers in order to end a wait.
Another independent tester (a model) stopped a sole node, took a snapshot with its seal, moved the volume to another path, and grew the cluster there. Case: `snapshot-with-matching-marker-runs-alone`.
At the first path, the snapshot matched the marker that was left there, and ran alone while its seeds were down. A strong get returned an overwritten value, and an acknowledged put was lost, in three of three runs.
A marker proves only that the log has not advanced on this host and path.

**Rejected.** Ignoring the addresses of removed nodes: their replacements often reuse them, and are then the only nodes that can expose an old copy.

**Tests.** `TestKnownIssueSoleNodeWaitsForItsJoinAddressesWithoutAReboot` shows the wait. `TestSnapshotWithAMatchingBootMarkerWaitsForItsJoinAddresses` fails with the attempt.
