package mutation

// identityMutations removes what keeps a node ID to one process, and a node to one cluster.
var identityMutations = []Mutation{
	newMutation("An old copy at another address has its node written off", inPackage("cluster/system", "TestOldCopyAtAnotherAddressDoesNotWriteOffItsNode"),
		newEdit("cluster/system/write_off.go", "query.command.address != node.identity.Address", "false")),
	newMutation("The report of a diverged copy outlasts an answer of the node", inPackage("cluster/system", "TestDivergenceReportEndsWhenTheNodeAnswers"),
		newEdit("cluster/system/member.go", "from == m.divergedNode", "false")),
	newMutation("A running node stays replaced by a join at its address", inPackage("cluster/system", "TestJoinAtTheAddressOfARunningNodeDoesNotReplaceIt"),
		newEdit("cluster/system/leader_liveness.go", "max(r.heartbeat.heldEpoch, node.returnEpoch)", "r.heartbeat.heldEpoch")),
}
