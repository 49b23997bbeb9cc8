package mutation

// livenessMutations removes what keeps epochs and their expirations true.
var livenessMutations = []Mutation{
	newMutation("A delayed first heartbeat ends the epoch of a later process", inPackage("cluster/system", "TestDelayedFirstHeartbeatDoesNotEndTheEpochOfALaterProcess"),
		newEdit("cluster/system/commands.go", "c.firstEpoch != 0 && c.firstEpoch != node.liveness.Epoch", "false")),
	newMutation("A process whose first epoch is taken never gets another", inPackage("cluster/system", "TestProcessStartsTheNextEpochIfItsFirstIsTaken"),
		newEdit("cluster/system/write_off.go", "r.record.GetNextEpoch() > a.firstEpoch", "a.firstEpoch == 0")),
	newMutation("A step that is being committed grows or is withdrawn", inPackage("cluster/liveness", "TestNoStepFollowsARenewedNotice"),
		newEdit("cluster/liveness/timekeeper.go", "case k.dueStep != 0:", "case false:")),
	newMutation("A late answer of the previous leader sets the leader's time back", inPackage("cluster/liveness", "TestLateAnswerOfThePreviousLeaderDoesNotSetTheTimeBack"),
		newEdit("cluster/liveness/timekeeper.go", "clock.IgnorePendingSamples(now)", "")),
	newMutation("A client keeps its notice through a restart of all nodes", inPackage("base/hlc", "TestRestartedNodeEndsAClientsNotice"),
		newEdit("base/hlc/cluster_clock.go", "next.steadyUntil = min(next.steadyUntil, sample.SentAt)", "")),
	newMutation("A node collects history while it may have missed a hold", inPackage("testing/sim", "TestNodeThatMissesAHoldCollectsNothing"),
		newEdit("kv/store/merges.go", "if mg.now >= mg.health.liveness.ValidUntil {", "if false {")),
	newMutation("A leader relies on what a restarted follower's earlier process has applied", inPackage("testing/sim", "TestOldDiskGetsAReplicaThatItsCopyLacks"),
		newEdit("kv/store/replication.go", "follower.Applied = 0\n", "")),
	newMutation("A replica that is behind its witness follows a request to campaign", inPackage("kv/store", "TestReplicaBehindItsWitnessIgnoresARequestToCampaign"),
		newEdit("kv/store/messaging.go", " || r.isBehindWitness()", "")),
	newMutation("A leader that receives nothing outlasts the other nodes' epochs", inPackage("cluster/system", "TestLeaderFailureInterruptsNoOtherNode"),
		newEdit("cluster/system/election.go", "since := now.Add(-r.config.ElectionTimeout)", "since := now.Add(-2*r.config.ElectionTimeout)")),
	newMutation("A recovery ignores the expirations that survivors have only logged", inPackage("cluster/system", "TestSurvivingMajorityKnowsEveryExpiration"),
		newEdit("cluster/system/rebuild.go", "range logged {", "range logged[:0] {")),
}
