package mutation

var historyModel = inPackage("storage/history", "TestStoreOnMemoryEngineMatchesModel")

// historyMutations covers the steps of checkpoints and merges.
var historyMutations = []Mutation{
	newMutation("History: a merge collects before its thresholds are saved", randomSeeds,
		newEdit("kv/store/merges.go", "\t\t\tr.markDirty()\n", "")),
	newMutation("History: a merge collects above a replica's threshold", randomSeeds,
		newEdit("kv/store/merges.go", "Threshold: r.state.CollectionThreshold})", "Threshold: plan.threshold})")),
	newMutation("History: a checkpoint omits the right half of a split", randomSeeds,
		newEdit("kv/store/split.go", "\tright.markDirty()\n", "")),
	newMutation("History: a checkpoint forgets a replica with unapplied entries", randomSeeds,
		newEdit("kv/store/checkpoint.go", "r.group.Log.GetLastIndex() > r.state.AppliedIndex", "false")),
	newMutation("History: a checkpoint saves a replica whose snapshot is not installed", randomSeeds,
		newEdit("kv/store/checkpoint.go", "!r.isInstalled()", "r.isDestroyed")),
	newMutation("History: the log is removed before the flush is durable", randomSeeds,
		newEdit("kv/store/checkpoint.go", "\tflush := s.versions.Seal()\n", "\tflush := s.versions.Seal()\n\t_ = s.deps.Log.RemoveBefore(segment)\n")),
	newMutation("History: a lookup finds a former replica's rows", historyModel,
		newEdit("storage/history/cursor.go", "findFence(c.Key); isCleared {", "findFence(c.Key); isCleared && false {")),
	newMutation("History: an expiry returns a former replica's rows to the base", historyModel,
		newEdit("storage/history/merge.go", "outputFences, baseFences = baseFences, outputFences", "outputFences = baseFences"),
		newEdit("storage/history/flush.go", "newTableWriter(ingestion, baseFormat{}, fences).finishTables()", "")),
	newMutation("History: a join drops its fences", historyModel,
		newEdit("storage/history/merge.go", "if m.isExpiry {\n\t\toutputFences", "if true {\n\t\toutputFences")),
	newMutation("History: a cursor sees records that were committed after it opened", historyModel,
		newEdit("storage/history/buffer_layer.go", "at < s.layer.cut.end && ", "")),
	newMutation("History: a migration keeps versions that the log adds again", inPackage("storage/history", "TestMigrationKeepsWhatTheSavedStatesInclude"),
		newEdit("storage/history/migration.go", " && current.Timestamp <= state.Threshold", "")),
}
