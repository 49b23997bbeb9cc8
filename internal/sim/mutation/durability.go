package mutation

var earlyVoteRequest = newEdit("system/replica.go", "case raftpb.MsgPreVote, raftpb.MsgHeartbeatResp:", "case raftpb.MsgVote, raftpb.MsgPreVote, raftpb.MsgHeartbeatResp:")

// durabilityMutations removes the syncs, and the checks of storage, that acknowledgements rest on.
var durabilityMutations = []Mutation{
	newMutation("A member of the system group leads a term that is not on its disk", inPackage("system", "TestReplicaLeadsOnlyADurableTerm"), earlyVoteRequest),
	newMutation("A member of the system group is elected twice in one term", randomSeeds, earlyVoteRequest,
		newEdit("system/disk_check.go", "r.enterTerm(c.floor.GetTerm())", "")),
	newMutation("An asynchronous write of the log is not synced", inPackage("raftlog", "TestAsyncWriterOpensItsFileForSyncedWrites"),
		newEdit("raftlog/aio_linux.go", "|unix.O_DSYNC", "")),
	newMutation("The log relies on a sync flag on any file system", inPackage("raftlog", "TestOtherFileSystemGetsAnExplicitSyncPerWrite"),
		newEdit("raftlog/aio_linux.go", "!isSyncFlagReliable(path)", "false")),
	newMutation("The ancestors of a new data directory are not synced", inPackage("datadir", "TestOpenSyncsTheAncestorsOfANewDirectory"),
		newEdit("datadir/directory.go", "atomicfile.CreateDirectory(", "os.MkdirAll(")),
	newMutation("A node starts on the system log of its former ID", inPackage("system", "TestSystemLogOfAFormerNodeIDIsAStaleDisk"),
		newEdit("system/recovery.go", "owner != 0 && owner != nodeID", "false")),
	newMutation("The engine refuses writes for a backlog that no compaction works on", inPackage("engine/pebbleengine", "TestOverloadEndsAfterAscendingKeys"),
		newEdit("engine/pebbleengine/pebbleengine.go", "metrics.Compact.NumInProgress > 0 && hasBacklog", "hasBacklog || levelZero.Sublevels >= overloadSublevelCount")),
	newMutation("The engine refuses ascending keys during every compaction", inPackage("engine/pebbleengine", "TestOnlyABacklogOfCompactionsIsAnOverload"),
		newEdit("engine/pebbleengine/pebbleengine.go", " && levelZero.FillFactor >= overloadFillFactor", "")),
	newMutation("Ascending keys add hundreds of sublevels", inPackage("engine/pebbleengine", "TestOverloadEndsAfterAscendingKeys"),
		newEdit("engine/pebbleengine/options.go", " maxLevelZeroFileCount,\n", " 1000,\n")),
}
