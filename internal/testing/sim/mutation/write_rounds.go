package mutation

// writeRoundMutations removes what lets a write be proposed from the memory of the inbox.
var writeRoundMutations = []Mutation{
	newMutation("A waiting write refers to the inbox", inPackage("kv/store", "TestWaitingWritesOutliveTheirRound"),
		newEdit("kv/store/waiting.go", "pending.retainWrite(); ", "")),
	newMutation("A postponed write refers to the inbox", inPackage("kv/store", "TestPostponedWriteOutlivesItsRound"),
		newEdit("kv/store/commit_wait.go", "\tpending.retainWrite()\n", "")),
	newMutation("A write that waits for a lock refers to the inbox", transactionSeeds,
		newEdit("kv/store/write.go", "\t\t\tpending.retainWrite()\n", "")),
	newMutation("A proposed write refers to the inbox", inPackage("kv/store", "TestAbandonedWriteReportsItsKey"),
		newEdit("kv/store/proposal.go", "\tp.releaseBorrowed(data)\n", "")),
	newMutation("The inbox drops the sender's previous commit", inPackage("kv/store", "TestInboxKeepsEveryFieldOfAPlainWrite"),
		newEdit("kv/store/write_inbox.go", "previousCommit: call.PreviousCommit, ", "")),
	newMutation("The inbox drops the fair share", inPackage("kv/store", "TestSlowDiskRefusesNoPlainWriteBelowItsFairShare"),
		newEdit("kv/store/write_inbox.go", " isBelowFairShare: call.IsBelowFairShare,", "")),
	newMutation("A stalled sync keeps writes in the inbox", inPackage("kv/store", "TestWaitingWritesOutliveTheirRound"),
		newEdit("kv/store/write_rounds.go", "case wt.now >= wt.getRoundDeadline():", "case false:")),
	newMutation("Writes get timestamps behind a stalled sync", inPackage("kv/store", "TestWaitingWritesOutliveTheirRound"),
		newEdit("kv/store/write_rounds.go", " && wt.log.GetSyncAge(wt.now) < maxRoundDelay", "")),
}
