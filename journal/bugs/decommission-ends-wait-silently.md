# `decommission` did not say what the end of a wait gives up

**Found by** an independent tester (a model), from the code.

**How it showed.** The command ended the wait of restarted nodes like any other decommission, and said that the node's data directory was no longer needed. Beside an old disk, it has the only copy of some writes.

**Cause.** Without the absent node, nothing proves that a disk is current. So the loss cannot be prevented, but the command did not know that it had ended a wait.

**Fix.** The progress has `is_written_off`. The command then prints what is lost if a waiting node is on an old disk, and advises keeping the directory.

**Cost.** None. With `--no-wait`, the command can return before a range's wait has ended, and then prints nothing.

**Test.** `TestDecommissionOfALostRegionEndsTheWaitAfterAReboot`. `TestKnownIssueDecommissionBesideOldDisksLosesWrites` shows the loss.
