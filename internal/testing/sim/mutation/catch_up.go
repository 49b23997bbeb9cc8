package mutation

// catchUpMutations break the recovery of a follower that has missed entries.
var catchUpMutations = []Mutation{
	newMutation("A leader sends heartbeats while a range waits for its catch-up", inPackage("testing/sim", "TestRangesThatWaitForASnapshotSendAlmostNoMessages"),
		newEdit("kv/store/replication.go", "if follower.IsCatchingUp && ", "if false && ")),
	newMutation("A range with a waiting write catches up in its turn", inPackage("testing/sim", "TestRangeWithAWaitingWriteCatchesUpFirst"),
		newEdit("kv/store/snapshot_send.go", "return snapshot.PriorityAwaited", "return snapshot.PriorityNormal")),
	newMutation("Replicas with an equal last write exchange no rows despite a prepared part", inPackage("testing/sim", "TestSnapshotHasACommitBelowAnEqualLastWrite"),
		newEdit("kv/store/snapshot_receive.go", "if r.machine.Transactions.HasPrepared() {", "if r.machine.Transactions.HasPrepared() && state.LastWrite != r.state.LastWrite {")),
	newMutation("An idle range is copied whole", inPackage("testing/sim", "TestIdleReplicasExchangeNoRows"),
		newEdit("kv/store/snapshot_receive.go", "min(state.CollectionThreshold, state.LastWrite)", "state.CollectionThreshold")),
	newMutation("A seldom written range is copied whole", inPackage("testing/sim", "TestSeldomWrittenRangeSendsOnlyTheMissedVersions"),
		newEdit("kv/store/snapshot_receive.go", "max(r.state.LastWrite, r.getClosed())", "r.state.LastWrite")),
	newMutation("The log budget drops the smallest logs first", inPackage("testing/sim", "TestBusyRangeLeavesIdleRangesTheirLogs"),
		newEdit("kv/store/log_compaction.go", "cmp.Compare(b.sizeBytes, a.sizeBytes)", "cmp.Compare(a.sizeBytes, b.sizeBytes)")),
}
