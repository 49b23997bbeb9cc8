package mutation

// warmUpMutations let a node attract reads that it cannot serve at full speed.
var warmUpMutations = []Mutation{
	newMutation("A node is ready before its cache is loaded", inPackage("server", "TestUnreadinessIsExplained"),
		newEdit("server/readiness.go", "!c.isCacheLoaded || ", "")),
	newMutation("A node is ready while it cannot reach most of its peers", inPackage("server", "TestNodeThatCannotReachItsPeersIsNotReady"),
		newEdit("kv/store/diagnosis.go", " && record.IsLive", " && !record.IsLive")),
	newMutation("A snapshot's rows are not loaded", inPackage("storage/mvcc", "TestSnapshotIsLoadedIntoTheCache"),
		newEdit("storage/mvcc/invalidation.go", "s.addColdSpan(rest)", "_ = rest")),
	newMutation("A load skips the rows that a commit has discarded", inPackage("storage/mvcc", "TestLoadCachesTheRowsThatACommitHasDiscarded"),
		newEdit("storage/mvcc/warm_up.go", "reloadsDiscardedRows: true", "reloadsDiscardedRows: false")),
	newMutation("A restart loads the cache in key order only", inPackage("server/warmup", "TestFullCacheGetsTheRowsAndRunsThatWereRead"),
		newEdit("server/warmup/warmup.go", "w.hasAllRows = err == nil && w.HasCapacity()", "w.hasAllRows, w.HasCapacity = true, func() bool { return true }")),
	newMutation("A save that has no time left truncates the saved keys", inPackage("server/warmup", "TestSaveWithAnEndedContextKeepsThePreviousFile"),
		newEdit("server/warmup/warmup.go", "w.hasAllRows || ctx.Err() != nil", "w.hasAllRows")),
}
