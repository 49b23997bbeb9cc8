package mutation

var (
	lastSurvivor = inPackage("sim", "TestLastSurvivorKeepsItsClosedTimestampsAcrossRestarts")
	movedReplica = inPackage("sim", "TestMovedReplicaOfAnIdleRangeHasSavedItsClosedTimestampOnceItVotes")
)

// survivorMutations removes what lets a minority give its data back.
var survivorMutations = []Mutation{
	newMutation("A heartbeat saves no closed timestamps", randomSeeds,
		newEdit("store/pipeline.go", "s.logWatermarks(false)", "")),
	newMutation("A restarted replica has only its last write closed", lastSurvivor,
		newEdit("store/recovery.go", "r.restoreWatermark()", "")),
	newMutation("An idle replica's saved closed timestamp does not rise with its stream", lastSurvivor,
		newEdit("closedts/saved.go", "return max(s.floor, stream.Closed)", "return s.floor")),
	newMutation("A checkpoint drops the saved closed timestamps of idle replicas", lastSurvivor,
		newEdit("store/checkpoint.go", "r.saveWatermark()", "")),
	newMutation("A checkpoint drops the saved timestamps of the streams", randomSeeds,
		newEdit("store/checkpoint.go", "s.logWatermarks(true)", "")),
	newMutation("A replica that has left a stream restarts with that stream's timestamp", inPackage("sim", "TestRestartDoesNotJoinALaterTimestampToALaggingReplica"),
		newEdit("closedts/saved.go", "w.Save().stream == saved.stream && ", "(w.stream == nil || w.Save().stream == saved.stream) && "),
		newEdit("closedts/saved.go", "w.floor <= restored.Get()", "(w.stream == nil || w.floor <= restored.Get())")),
	newMutation("A saved closed timestamp rises with any stream", randomSeeds,
		newEdit("closedts/saved.go", "stream.ID == s.stream", "true")),
	newMutation("A replica inherits the saved closed timestamp of an earlier replica of its range", inPackage("store", "TestSavedWatermarkBelongsToOneReplica"),
		newEdit("store/saved_watermarks.go", " && r.group.GetID() == logged.ReplicaID", "")),
	newMutation("A replica that a snapshot has created has only its last write closed", movedReplica,
		newEdit("store/snapshot_receive.go", "r.history.Raise(header.closed)", "")),
	newMutation("A replica that a snapshot has created votes before it has saved its closed timestamp", movedReplica,
		newEdit("store/snapshot_receive.go", "s.logWatermarks(false)", "")),
	newMutation("A range without a majority collects the survivors' last common snapshot", inPackage("sim", "TestRangeWithoutAMajorityCollectsNothing"),
		newEdit("store/merges.go", "!r.store.hasLiveQuorum(r.state.Descriptor)", "false")),
	newMutation("An export omits the keys that have no reachable replica", inPackage("bulk", "TestExportRefusesAnIncompleteOrOldSnapshot"),
		newEdit("bulk/reachable.go", "len(covered.Gaps) > 0", "false")),
	newMutation("An export of the reachable replicas ignores its staleness bound", inPackage("bulk", "TestExportRefusesAnIncompleteOrOldSnapshot"),
		newEdit("bulk/reachable.go", "age > maxStaleness", "false")),
	newMutation("An export chooses a timestamp that a range has collected", inPackage("coverage", "TestCompute"),
		newEdit("coverage/coverage.go", "timestamp >= replica.Threshold", "true")),
}
