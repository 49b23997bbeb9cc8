package mutation

// identityMutations removes what keeps a node ID to one process, and a node to one cluster.
var identityMutations = []Mutation{
	newMutation("The report of a diverged copy outlasts an answer of the node", inPackage("cluster/system/member", "TestDivergenceReportEndsWhenTheNodeAnswers"),
		newEdit("cluster/system/olddisk/guard.go", "from == g.divergedNode", "false")),
	newMutation("A running node stays replaced by a join at its address", inPackage("cluster/system/member", "TestJoinAtTheAddressOfARunningNodeDoesNotReplaceIt"),
		newEdit("cluster/system/leader/liveness.go", "max(r.Heartbeat.HeldEpoch, node.ReturnEpoch)", "r.Heartbeat.HeldEpoch")),
	newMutation("A learner that is removed before its snapshot stays", inPackage("cluster/system/member", "TestLearnerThatIsRemovedBeforeItsSnapshotLeaves"),
		newEdit("cluster/system/member/member.go", "m.replica.isAbandoned(now)", "false")),
	newMutation("A second process of a node takes its connections", inPackage("net/transport", "TestSecondProcessOfANodeIsRefused"),
		newEdit("net/transport/peer_process.go", "found != 0 && found != h.processID", "found != 0 && false")),
	newMutation("A copy starts while its node runs", inPackage("server", "TestCopiesOfRunningNodesExit"),
		newEdit("cluster/discovery/announce.go", "s.checkDuplicate(ctx, stored.Address)", "ctx.Err()")),
	newMutation("A diverged copy at another address has its node written off", inPackage("server", "TestDivergedCopyAtAnotherAddressDoesNotRevokeItsNode"),
		newEdit("cluster/discovery/announce.go", "record.Address == request.GetAddress()", "record.Address != \"\"")),
	newMutation("Copies of a directory that has not joined share a store ID", inPackage("server", "TestCopiesOfAnUnjoinedDirectoryGetTheirOwnIDs"),
		newEdit("storage/datadir/directory.go", "next.CandidateAddress == address", "next.CandidateAddress != \"\"")),
	newMutation("Init ignores a seed that does not answer", inPackage("server", "TestInitIsRefusedWhileASeedDoesNotAnswer"),
		newEdit("cluster/discovery/search.go", " && len(seeds) == 0", "")),
	newMutation("A cluster does not call a seed that has lost its directory", inPackage("server", "TestInitIsRefusedOnTheEmptyDirectoryOfTheOnlySeed"),
		newEdit("cluster/discovery/absent_seeds.go", "!own.IsSystemMember ||", "!own.IsSystemMember || true ||")),
	newMutation("A single node grows although its join addresses name no other", inPackage("server", "TestSingleNodeGrowsOnlyWhileItsJoinNamesAnother"),
		newEdit("cluster/discovery/growth.go", "|| s.HasOtherSeed(ctx)", "|| true")),
	newMutation("The last remaining node takes removed nodes for verifiers", inPackage("server", "TestLastRemainingNodeWaitsForItsJoinAddresses"),
		newEdit("cluster/discovery/announce.go", "!result.View.IsSoleNode(nodeID)", "len(result.View.Nodes) > 1")),
}
