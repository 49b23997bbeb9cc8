package mutation

var earlyVoteRequest = newEdit("kv/raftdriver/asynchronous.go", "case raftpb.MsgPreVote, raftpb.MsgHeartbeatResp:", "case raftpb.MsgVote, raftpb.MsgPreVote, raftpb.MsgHeartbeatResp:")

// durabilityMutations removes the syncs, and the checks of storage, that acknowledgements rest on.
var durabilityMutations = []Mutation{
	newMutation("A member of the system group leads a term that is not on its disk", inPackage("cluster/system", "TestReplicaLeadsOnlyADurableTerm"), earlyVoteRequest),
	newMutation("A member of the system group is elected twice in one term", randomSeeds, earlyVoteRequest,
		newEdit("cluster/system/disk_check.go", "r.group.EnterTerm(c.bounds.GetTerm())", "")),
	newMutation("An asynchronous write of the log is not synced", inPackage("storage/raftlog", "TestAsyncWriterMakesSyncedWrites"),
		newEdit("storage/raftlog/async_writer_linux.go", "|unix.O_DSYNC", "")),
	newMutation("The log relies on a sync flag on any file system", inPackage("storage/raftlog", "TestOtherFileSystemGetsAnExplicitSyncPerWrite"),
		newEdit("storage/raftlog/async_writer_linux.go", "!isSyncFlagReliable(path)", "false")),
	newMutation("A reused log file keeps the marker of its old blocks", inPackage("storage/raftlog", "TestReusedFileYieldsNoOldRecordAndReportsDamage"),
		newEdit("storage/raftlog/writer.go", "rand.Uint64() | 1", "rand.Uint64()&0 | 1")),
	newMutation("A quiet log keeps the large files of a busy one", inPackage("storage/raftlog", "TestBusyLogWritesNoZerosAndQuietLogReturnsItsSpace"),
		newEdit("storage/raftlog/spare.go", " || info.Size() > maxSpareRatio*s.sealedBytes.Load()", "")),
	newMutation("A conditional write reads the disk on the store's thread", inPackage("kv/store", "TestDiskReadOfAWriteDelaysOnlyItsRange"),
		newEdit("kv/store/pipeline.go", "pending.inputs = pl.applier.startLoadingInputs(r, ready.CommitIndex)", "")),
	newMutation("A condition ignores the writes since its version was loaded", randomSeeds,
		newEdit("kv/store/apply_inputs.go", "; isInput {", "; isInput && false {")),
	newMutation("A request ID ignores the records since its own was loaded", inPackage("kv/store", "TestDiskReadOfAWriteDelaysOnlyItsRange"),
		newEdit("kv/store/apply_inputs.go", "requestInput{record: record, isFound: true}", "requestInput{}")),
	newMutation("An entry applies with inputs that a delayed apply has outdated", inPackage("kv/store", "TestConditionSeesADelayedApplyThatFollowsItsLoad"),
		newEdit("kv/store/pipeline.go", " && p.inputs.appliedIndex == r.state.AppliedIndex", "")),
	newMutation("The ancestors of a new data directory are not synced", inPackage("storage/datadir", "TestOpenSyncsTheAncestorsOfANewDirectory"),
		newEdit("storage/datadir/directory.go", "atomicfile.CreateDirectory(", "os.MkdirAll(")),
	newMutation("A node starts on the system log of its former ID", inPackage("cluster/system", "TestSystemLogOfAFormerNodeIDIsAStaleDisk"),
		newEdit("cluster/system/recovery.go", "owner != 0 && owner != nodeID", "false")),
	newMutation("The engine refuses writes for a backlog that no compaction works on", inPackage("storage/engine/pebbleengine", "TestOverloadEndsAfterAscendingKeys"),
		newEdit("storage/engine/pebbleengine/pebbleengine.go", "metrics.Compact.NumInProgress > 0 && hasBacklog", "hasBacklog || levelZero.Sublevels >= overloadSublevelCount")),
	newMutation("The engine refuses ascending keys during every compaction", inPackage("storage/engine/pebbleengine", "TestOnlyABacklogOfCompactionsIsAnOverload"),
		newEdit("storage/engine/pebbleengine/pebbleengine.go", " && levelZero.FillFactor >= overloadFillFactor", "")),
	newMutation("Ascending keys add hundreds of sublevels", inPackage("storage/engine/pebbleengine", "TestOverloadEndsAfterAscendingKeys"),
		newEdit("storage/engine/pebbleengine/options.go", " maxLevelZeroFileCount,\n", " 1000,\n")),
}
