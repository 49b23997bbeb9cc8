package mutation

// regressionMutations restores bugs that journal/simulation.md describes.
var regressionMutations = []Mutation{
	newMutation("A leader offers a snapshot forever to a follower that does not need it", inPackage("sim", "TestFollowerThatNeedsNoSnapshotCountsForTheQuorum"),
		edit("store/messaging.go", "r.group.AcknowledgeApplied(sender.ID, e.applied)", "")),
	newMutation("The lost acknowledgement of an early commit is never repeated", inPackage("sim", "TestReplicasConvergeAfterLossWithoutAnotherWrite"),
		edit("store/replication.go", "min(follower.Applied, r.state.AppliedIndex) >=", "follower.Applied >=")),
	newMutation("A node uses new promises between a fatal error and its exit", inPackage("sim", "TestFailedNodeUsesNoFurtherPromise"),
		edit("store/closing.go", "s.err != nil || update.Epoch == 0", "update.Epoch == 0")),
	newMutation("A node that gets no heartbeat replies keeps leases that it cannot use", inPackage("sim", "TestLeaseholderThatGetsNoHeartbeatRepliesLosesItsLease"),
		edit("store/leadership.go", " || s.health.isCutOff", "")),
	newMutation("A snapshot of the left half erases a split from the log", inPackage("sim", "TestSnapshotDoesNotEraseALoggedSplit"),
		edit("store/snapshot_receive.go", " || r.applyLoggedSplit(header)", "")),
	newMutation("A snapshot of the left half acknowledges a write to the right half", inPackage("sim", "TestSnapshotDoesNotAcknowledgeAWriteToTheRightHalf"),
		edit("store/snapshot_send.go", "r.abandonSplitOffWrites()", "")),
	newMutation("An old disk that runs cut off counts past its recorded counter", inPackage("sim", "TestOldDiskIsDetectedAfterRunningCutOff"),
		edit("system/agent.go", "a.heartbeat.nodeID != 0 && !a.isDiskAccepted", "false")),
}
