package mutation

// catchUpMutations break the recovery of a follower that has missed entries.
var catchUpMutations = []Mutation{
	newMutation("A leader sends heartbeats while a range waits for its catch-up", inPackage("testing/sim", "TestRangesThatWaitForASnapshotSendAlmostNoMessages"),
		newEdit("kv/store/replication.go", "if follower.IsCatchingUp && ", "if false && ")),
	newMutation("A range with a waiting write catches up in its turn", inPackage("testing/sim", "TestRangeWithAWaitingWriteCatchesUpFirst"),
		newEdit("kv/store/snapshot_send.go", "return snapshot.PriorityAwaited", "return snapshot.PriorityNormal")),
}
