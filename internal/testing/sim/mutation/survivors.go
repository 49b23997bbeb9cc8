package mutation

var (
	lastSurvivor = inPackage("testing/sim", "TestLastSurvivorKeepsItsClosedTimestampsAcrossRestarts")
	movedReplica = inPackage("testing/sim", "TestMovedReplicaOfAnIdleRangeHasSavedItsClosedTimestampOnceItVotes")
)

// survivorMutations removes what lets a minority give its data back.
var survivorMutations = []Mutation{
	newMutation("A heartbeat saves no closed timestamps", randomSeeds,
		newEdit("kv/store/store.go", "s.watermarks.logWatermarks(false)", "")),
	newMutation("A restarted replica has only its last write closed", lastSurvivor,
		newEdit("kv/store/recovery.go", "rv.watermarks.restoreWatermark(r)", "")),
	newMutation("An idle replica's saved closed timestamp does not rise with its stream", lastSurvivor,
		newEdit("kv/closedts/saved.go", "return max(s.minClosed, stream.Closed)", "return s.minClosed")),
	newMutation("A checkpoint drops the saved closed timestamps of idle replicas", lastSurvivor,
		newEdit("kv/store/checkpoint.go", "cp.storage.saveWatermark(r)", "")),
	newMutation("A checkpoint drops the saved timestamps of the streams", randomSeeds,
		newEdit("kv/store/checkpoint.go", "cp.watermarks.logWatermarks(true)", "")),
	newMutation("A replica that has left a stream restarts with that stream's timestamp", inPackage("testing/sim", "TestRestartDoesNotJoinALaterTimestampToALaggingReplica"),
		newEdit("kv/closedts/saved.go", "w.Save().stream == saved.stream && ", "(w.stream == nil || w.Save().stream == saved.stream) && "),
		newEdit("kv/closedts/saved.go", "w.minClosed <= restored.Get()", "(w.stream == nil || w.minClosed <= restored.Get())")),
	newMutation("A saved closed timestamp rises with any stream", randomSeeds,
		newEdit("kv/closedts/saved.go", "stream.ID == s.stream", "true")),
	newMutation("A replica inherits the saved closed timestamp of an earlier replica of its range", inPackage("kv/store", "TestSavedWatermarkBelongsToOneReplica"),
		newEdit("kv/store/saved_watermarks.go", " && r.group.GetID() == logged.ReplicaID", "")),
	newMutation("A replica that a snapshot has created has only its last write closed", movedReplica,
		newEdit("kv/store/snapshot_receive.go", "r.history.Raise(header.Closed)", "")),
	newMutation("A replica that a snapshot has created votes before it has saved its closed timestamp", movedReplica,
		newEdit("kv/store/saved_watermarks.go", "ws.logWatermarks(false)", "")),
	newMutation("A range without a majority collects the survivors' last common snapshot", inPackage("testing/sim", "TestRangeWithoutAMajorityCollectsNothing"),
		newEdit("kv/store/history_compaction.go", "!mg.peers.HasLiveQuorum(r.state.Descriptor)", "false")),
	newMutation("An export omits the keys that have no reachable replica", inPackage("tools/bulk", "TestExportRefusesAnIncompleteOrOldSnapshot"),
		newEdit("tools/bulk/reachable.go", "len(covered.Gaps) > 0", "false")),
	newMutation("An export of the reachable replicas ignores its staleness bound", inPackage("tools/bulk", "TestExportRefusesAnIncompleteOrOldSnapshot"),
		newEdit("tools/bulk/reachable.go", "age > maxStaleness", "false")),
	newMutation("An export chooses a timestamp that a range has collected", inPackage("kv/coverage", "TestCompute"),
		newEdit("kv/coverage/coverage.go", "timestamp >= replica.Threshold", "true")),
}
