package mutation

var (
	onlyWitness       = inPackage("sim", "TestOldDiskWaitsForTheOnlyWitness")
	witnessLog        = inPackage("sim", "TestOldDiskVotesOnlyForTheLogOfItsWitness")
	copyBeforeSplit   = inPackage("sim", "TestOldDiskCopiedBeforeASplitWaitsInTheRightHalf")
	restartWithOneOut = inPackage("sim", "TestRollingRestartWithOneNodeDown")
	memberWitnessLog  = inPackage("system", "TestOldDiskVotesOnlyForTheLogOfItsWitness")
	memberExclusion   = inPackage("system", "TestOldExclusionIsNoEvidence")
)

// oldDiskMutations removes what keeps a node on an old copy of its disk from voting, and what keeps that cheap.
var oldDiskMutations = []Mutation{
	newMutation("A replica on an old disk takes part in Raft without a check", randomSeeds,
		newEdit("store/witness_check.go", "r.startCheck(true)", "_ = r")),
	newMutation("A replica on an old disk waits for only one of its witnesses", onlyWitness,
		newEdit("store/witness_check.go", "len(r.listAwaited(witnesses)) > 0", "len(r.listAwaited(witnesses)) > 1")),
	newMutation("A replica on an old disk votes for a shorter log than its witness's", witnessLog,
		newEdit("witness/floor.go", " || len(f.ListAhead(candidate)) > 0", "")),
	newMutation("A replica on an old disk campaigns with a shorter log than its witness's", witnessLog,
		newEdit("store/election.go", " && !r.isBehindWitness()", "")),
	newMutation("A replica on an old disk does not learn of new voters", inPackage("sim", "TestOldDiskCopiedBeforeAReplicaChangeWaitsForTheNewVoter"),
		newEdit("store/witness_check.go", "applied != nil && applied.Generation > c.applied.Generation", "false")),
	newMutation("A split that an old disk has forgotten creates an unchecked replica", copyBeforeSplit,
		newEdit("store/split.go", "r.checkRightHalf(right)", "")),
	newMutation("A snapshot recreates a replica that an old disk has forgotten, unchecked", copyBeforeSplit,
		newEdit("store/snapshot_receive.go", "r.checkCreatedReplica()", "")),
	newMutation("A witness commits a delayed append of a process that has since restarted on an old disk", inPackage("sim", "TestDelayedAppendOfALostProcessIsDropped"),
		newEdit("store/messaging.go", "startEpoch < p.startEpoch", "false")),
	newMutation("An old disk relies on the exclusion of a node that has returned", inPackage("sim", "TestOldExclusionIsNoEvidence"),
		newEdit("store/exclusions.go", "e.recovered[nodeID] == e.current[nodeID]", "e.recovered[nodeID] != 0")),
	newMutation("A restarted replica waits for a node that was down before, as if it had an old disk", restartWithOneOut,
		newEdit("store/witness_check.go", " || c.isRecovered && s.exclusions.wasExcluded(member.NodeID)", "")),
	newMutation("A checkpoint drops the exclusions, so that a restart looks like an old disk", restartWithOneOut,
		newEdit("store/checkpoint.go", "s.logExclusions()", "")),
	newMutation("An old disk gives up its ID while other nodes wait for it", inPackage("sim", "TestPowerLossOnAllNodesWithOneOldDisk"),
		newEdit("system/write_off.go", "case r.outcome == outcomeWrittenOff:", "case r.outcome != outcomeDiskAccepted:")),
	newMutation("A system voter on an old disk waits for only one of its witnesses", inPackage("system", "TestOldDiskWaitsForTheOnlyWitness"),
		newEdit("system/disk_check.go", "len(awaited) == 1 && c.isExclusionConfirmed(awaited[0], witnesses)", "len(awaited) == 1")),
	newMutation("A system voter on an old disk campaigns with a shorter log than its witness's", memberWitnessLog,
		newEdit("system/election.go", " && !r.isBehindWitness()", "")),
	newMutation("A system voter on an old disk votes for a shorter log than its witness's", memberWitnessLog,
		newEdit("system/disk_check.go", "return !c.floor.IsForbiddenVote(&message.raft, r)", "return true")),
	newMutation("Two system voters on old disks confirm each other's exclusion", memberExclusion,
		newEdit("system/disk_check.go", "report != nil && report.hasPassedCheck", "report != nil")),
	newMutation("A system voter on an old disk relies on an exclusion that has ended", memberExclusion,
		newEdit("system/exclusion.go", "case claimed.isEndedIn(r.state):\n\t\treturn standingEnded", "case claimed.isEndedIn(r.state):\n\t\treturn standingConfirmed")),
	newMutation("A system voter that is only cut off is excluded, as if to guard against an old disk", inPackage("system", "TestCutOffVoterReturnsWhileAnotherIsDown"),
		newEdit("system/exclusion.go", "r.IsPortClosed(found.nodeID)", "true")),
	newMutation("A leader keeps counting what a system voter's old disk has lost", inPackage("system", "TestLeaderThatCountsALostAcknowledgementIsDeposed"),
		newEdit("witness/floor.go", "report.isAcknowledgementLost(log)", "false"),
		newEdit("system/replica.go", "witness.RevealsLostEntries(&message, r)", "witness.RevealsLostEntries(&message, r) && false")),
}
