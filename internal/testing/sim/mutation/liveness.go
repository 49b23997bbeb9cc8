package mutation

// livenessMutations removes what keeps epochs and their expirations true.
var livenessMutations = []Mutation{
	newMutation("A delayed first heartbeat ends the epoch of a later process", inPackage("cluster/system/member", "TestDelayedFirstHeartbeatDoesNotEndTheEpochOfALaterProcess"),
		newEdit("cluster/system/state/commands.go", "c.FirstEpoch != 0 && c.FirstEpoch != node.Liveness.Epoch", "false")),
	newMutation("A process whose first epoch is taken never gets another", inPackage("cluster/system/member", "TestProcessStartsTheNextEpochIfItsFirstIsTaken"),
		newEdit("cluster/system/agent/disk_admission.go", "r.Record.GetNextEpoch() > a.firstEpoch", "a.firstEpoch == 0")),
	newMutation("A leader that receives nothing outlasts the other nodes' epochs", inPackage("cluster/system/member", "TestLeaderFailureInterruptsNoOtherNode"),
		newEdit("cluster/system/member/election.go", "since := now.Add(-r.config.ElectionTimeout)", "since := now.Add(-2*r.config.ElectionTimeout)")),
	newMutation("A recovery ignores the expirations that survivors have only logged", inPackage("cluster/system/member", "TestSurvivingMajorityKnowsEveryExpiration"),
		newEdit("cluster/system/state/rebuild.go", "range unapplied.commands {", "range unapplied.commands[:0] {")),
	newMutation("Epochs end while the system group commits nothing", inPackage("testing/sim", "TestStallOfAllDisksEndsNoEpoch"),
		newEdit("cluster/system/leader/liveness.go", "if l.isCommitStalled(now) || !l.timekeeper.IsRunning() {", "if false {")),
}
