package mutation

var (
	onlyWitness       = inPackage("testing/sim", "TestOldDiskWaitsForTheOnlyWitness")
	witnessLog        = inPackage("testing/sim", "TestOldDiskVotesOnlyForTheLogOfItsWitness")
	copyBeforeSplit   = inPackage("testing/sim", "TestOldDiskCopiedBeforeASplitWaitsInTheRightHalf")
	restartWithOneOut = inPackage("testing/sim", "TestRollingRestartWithOneNodeDown")
	memberWitnessLog  = inPackage("cluster/system", "TestOldDiskVotesOnlyForTheLogOfItsWitness")
	memberExclusion   = inPackage("cluster/system", "TestOldExclusionIsNoEvidence")
)

// oldDiskMutations removes what keeps a node on an old copy of its disk from voting, and what keeps that cheap.
var oldDiskMutations = []Mutation{
	newMutation("A replica on an old disk takes part in Raft without a check", randomSeeds,
		newEdit("kv/store/witness_check.go", "wc.startCheck(r, true)", "_ = r")),
	newMutation("A replica on an old disk waits for only one of its witnesses", onlyWitness,
		newEdit("kv/store/witness_check.go", "len(r.listAwaited(witnesses)) > 0", "len(r.listAwaited(witnesses)) > 1")),
	newMutation("A replica on an old disk votes for a shorter log than its witness's", witnessLog,
		newEdit("kv/witness/bounds.go", " || len(b.ListAhead(candidate)) > 0", "")),
	newMutation("A replica on an old disk campaigns with a shorter log than its witness's", witnessLog,
		newEdit("kv/store/election.go", " && !r.isBehindWitness()", "")),
	newMutation("A replica on an old disk does not learn of new voters", inPackage("testing/sim", "TestOldDiskCopiedBeforeAReplicaChangeWaitsForTheNewVoter"),
		newEdit("kv/witness/check.go", "applied != nil && applied.Generation > c.applied.Generation", "false")),
	newMutation("A split that an old disk has forgotten creates an unchecked replica", copyBeforeSplit,
		newEdit("kv/store/lifecycle.go", "lf.checks.checkRightHalf(r, right)", "")),
	newMutation("A snapshot recreates a replica that an old disk has forgotten, unchecked", copyBeforeSplit,
		newEdit("kv/store/snapshot_receive.go", "sd.checks.checkCreatedReplica(r)", "")),
	newMutation("A witness commits a delayed append of a process that has since restarted on an old disk", inPackage("testing/sim", "TestDelayedAppendOfALostProcessIsDropped"),
		newEdit("kv/store/messaging.go", "startEpoch < p.startEpoch", "false")),
	newMutation("An old disk relies on the exclusion of a node that has returned", inPackage("testing/sim", "TestOldExclusionIsNoEvidence"),
		newEdit("kv/witness/exclusions.go", "e.recovered[nodeID] == e.current[nodeID]", "e.recovered[nodeID] != 0")),
	newMutation("A restarted replica waits for a node that was down before, as if it had an old disk", restartWithOneOut,
		newEdit("kv/store/witness_check.go", "r.check.isRecovered && wc.exclusions.WasExcluded(nodeID)", "false")),
	newMutation("A checkpoint drops the exclusions, so that a restart looks like an old disk", restartWithOneOut,
		newEdit("kv/store/checkpoint.go", "cp.log.logExclusions()", "")),
	newMutation("An old disk that knows no other node starts without its join addresses", inPackage("server", "TestCopyOfASoleNodeWaitsForItsJoinAddresses"),
		newEdit("cluster/discovery/announce.go", "len(failures) == 0", "len(failures) >= 0")),
	newMutation("An old disk that knows no other node answers the later ones as their witness", inPackage("server", "TestCopyOfASoleNodeStopsWhenAnotherNodeReachesIt"),
		newEdit("cluster/system/sole_node.go", "if !m.isUnknownToSoleVoter(sender) {", "if true {")),
	newMutation("The cluster waits for a diverged copy that has stopped", inPackage("server", "TestCopyOfASoleNodeStopsWhenAnotherNodeReachesIt"),
		newEdit("cluster/discovery/announce.go", "s.running.ReportDivergence(nodeID)", "_ = nodeID")),
	newMutation("A diverged copy takes the view of its join addresses", inPackage("server", "TestCopyThatHasRunAloneStopsWhenItsJoinAddressesAnswer"),
		newEdit("server/divergence.go", "case identity.HasRestartedAlone && stored", "case false && stored")),
	newMutation("A sole voter on an old disk ignores the nodes that had not started yet", inPackage("cluster/system", "TestSoleVoterWaitsForNodesThatHadNotStartedWhenItsDiskWasCopied"),
		newEdit("cluster/system/disk_check.go", "hasLed && !record.IsWrittenOff()", "hasLed && false")),
	newMutation("A restarted sole voter waits for a node that waits for its ID", inPackage("cluster/system", "TestJoinRequestEndsTheWaitForANodeThatHasNeverStarted"),
		newEdit("cluster/system/join.go", "m.recordJoiningNode(request)", "")),
	newMutation("A voter stays excluded although the third has lost its state", inPackage("cluster/system", "TestExcludedVoterReturnsAfterTheThirdHasLostItsState"),
		newEdit("cluster/system/witness_report.go", "m.replica.endExclusionWithoutThirdVoter(from, probe)", "")),
	newMutation("A waiting witness keeps an append of a process that has since restarted on an old disk", inPackage("testing/sim", "TestDeferredAppendOfALostProcessIsDropped"),
		newEdit("kv/store/witness_check.go", " && sender.startEpoch == c.deferredStartEpoch", "")),
	newMutation("An old disk gives up its ID while other nodes wait for it", inPackage("testing/sim", "TestPowerLossOnAllNodesWithOneOldDisk"),
		newEdit("cluster/system/write_off.go", "case r.outcome == outcomeWrittenOff:", "case r.outcome != outcomeDiskAccepted:")),
	newMutation("A system voter on an old disk waits for only one of its witnesses", inPackage("cluster/system", "TestOldDiskWaitsForTheOnlyWitness"),
		newEdit("cluster/system/disk_check.go", "len(awaited) == 1 && c.isExclusionConfirmed(awaited[0], witnesses)", "len(awaited) == 1")),
	newMutation("A system voter on an old disk campaigns with a shorter log than its witness's", memberWitnessLog,
		newEdit("cluster/system/election.go", " && !r.isBehindWitness()", "")),
	newMutation("A system voter on an old disk votes for a shorter log than its witness's", memberWitnessLog,
		newEdit("cluster/system/disk_check.go", "return !c.bounds.IsForbiddenVote(&message.raft, &r.group)", "return true")),
	newMutation("Two system voters on old disks confirm each other's exclusion", memberExclusion,
		newEdit("cluster/system/disk_check.go", "report != nil && report.hasPassedCheck", "report != nil")),
	newMutation("A system voter on an old disk relies on an exclusion that has ended", memberExclusion,
		newEdit("cluster/system/exclusion.go", "case claimed.isEndedIn(r.state):\n\t\treturn standingEnded", "case claimed.isEndedIn(r.state):\n\t\treturn standingConfirmed")),
	newMutation("A system voter that is only cut off is excluded, as if to guard against an old disk", inPackage("cluster/system", "TestCutOffVoterReturnsWhileAnotherIsDown"),
		newEdit("cluster/system/exclusion.go", "r.IsPortClosed(found.nodeID)", "true")),
	newMutation("A leader keeps counting what a system voter's old disk has lost", inPackage("cluster/system", "TestLeaderThatCountsALostAcknowledgementIsDeposed"),
		newEdit("kv/witness/bounds.go", "report.isAcknowledgementLost(log)", "false"),
		newEdit("cluster/system/replica.go", "witness.RevealsLostEntries(&message, &r.group)", "witness.RevealsLostEntries(&message, &r.group) && false")),
	newMutation("A leader relies on what a restarted follower's earlier process has applied", inPackage("testing/sim", "TestOldDiskGetsAReplicaThatItsCopyLacks"),
		newEdit("kv/store/replication.go", "follower.Applied = 0\n", "")),
	newMutation("A replica that is behind its witness follows a request to campaign", inPackage("kv/store", "TestReplicaBehindItsWitnessIgnoresARequestToCampaign"),
		newEdit("kv/store/messaging.go", " || r.isBehindWitness()", "")),
}
