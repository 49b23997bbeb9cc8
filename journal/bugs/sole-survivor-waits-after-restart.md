# The only survivor of a recovery waited after a plain restart

**Found by** an independent tester (a model). Case: `operator-single-survivor-waits-after-restart`.
Restarted with its unchanged flags, it waited for the lost nodes in its `--join`, although the machine had not rebooted.

**Cause.** A node that knows no other waits for those addresses, because its directory [may be an old copy](first-node-copy.md). That wait preceded the check of the boot marker, which rules this out.

**Fix.** If an address does not answer, the node compares its system log with the marker, and starts if they match. Such a restart equals a pause of the process.

**Not done.** The addresses of removed nodes still count after a reboot. Their replacements often reuse them, and are then the only nodes that can expose an old copy.

**Cost.** Such a start reads the system log twice.

**Test.** `TestSoleNodeWithItsBootMarkerWaitsForNoJoinAddress`. `TestRecoverEndsASoleSurvivorsWaitForItsJoinAddresses` now restarts its node without a marker.
