package mutation

const (
	appendQueueFile   = "kv/store/append_queue.go"
	delayedAppendFile = "kv/raftdriver/delayed_append.go"
	creditFile        = "kv/peers/credit.go"
)

var (
	slowSyncTest        = inPackage("kv/store", "TestFollowerWithASlowSyncGetsEachEntryOnceAndWithinItsCredit")
	fullWriteBufferTest = inPackage("kv/store", "TestFollowerWithAFullWriteBufferGetsEachEntryOnce")
	lostAppendTest      = inPackage("kv/store", "TestLostAppendToTheFarFollowerIsRetransmittedByItsLeader")
)

// creditMutations break the credit between peers, the appends that wait for it, and the timers of a write.
var creditMutations = []Mutation{
	newMutation("A delayed append includes entries that are not synced", inPackage("kv/raftdriver", "TestDelayedAppendOmitsEntriesThatAreNotSynced"),
		newEdit(delayedAppendFile, "[:d.lastIndex-d.previousIndex]", "")),
	newMutation("A part of a delayed append commits the whole", inPackage("kv/raftdriver", "TestDelayedAppendIsDividedWithoutGapsOrEarlyCommit"),
		newEdit(delayedAppendFile, "Commit: uint64(d.commitIndex)", "Commit: uint64(d.lastIndex)")),
	newMutation("A former leader sends its delayed append", inPackage("kv/raftdriver", "TestDelayedAppendEndsWithItsLeadership"),
		newEdit(delayedAppendFile, "!isLeader || term != d.Term", "!isLeader && term == d.Term")),
	newMutation("An append overtakes the delayed one of its range", slowSyncTest,
		newEdit(appendQueueFile, "if !p.IsBlocked() && (", "if (")),
	newMutation("A leader ignores its credit", slowSyncTest,
		newEdit(creditFile, "return c.sentBytes < c.limitBytes", "return true")),
	newMutation("A follower grants credit for entries that are not synced", slowSyncTest,
		newEdit(creditFile, "c.openBytes += arrivedBytes", "c.demandBytes += arrivedBytes")),
	newMutation("A follower with a full write buffer grants credit", fullWriteBufferTest,
		newEdit(creditFile, "if ob.IsIntakePaused {", "if false {")),
	newMutation("A follower with a full write buffer drops entries for which it has granted credit", fullWriteBufferTest,
		newEdit("kv/store/store.go", "!peers.UsesCredit(payload)", "!peers.UsesCredit(nil)")),
	newMutation("A distant follower grants no credit for entries in transit", inPackage("kv/store", "TestDistantFollowerThatKeepsUpGetsCreditForTheEntriesInTransit"),
		newEdit(creditFile, "const transitFactor = 2", "const transitFactor = 0")),
	newMutation("A rejected append keeps its credit until some other sync", inPackage("kv/store", "TestEntriesThatNeedNoSyncReturnTheirCredit"),
		newEdit(appendQueueFile, "if aq.log.IsIdle() &&", "if false &&")),
	newMutation("A lost grant is not requested again", inPackage("kv/store", "TestLostGrantIsRequestedAgain"),
		newEdit(appendQueueFile, "aq.outboxes.SetBlocked(queue.peer, true)", "")),
	newMutation("A delayed append leaves without a timer", inPackage("kv/store", "TestLostDelayedAppendIsRetransmitted"),
		newEdit(appendQueueFile, "aq.scheduler.wakeAfter(r, retransmitTimeout)\n\t}", "}")),
	newMutation("The log budget drops delayed entries without a catch-up queue", inPackage("kv/store", "TestEntriesThatWaitForCreditBeyondTheLogBudgetGoToACatchUpQueue"),
		newEdit("kv/store/log_compaction.go", "lc.pauseDelayedFollowers(r)", "")),
	newMutation("A leader cancels its timer while a follower is behind", lostAppendTest,
		newEdit("kv/store/timers.go", "if r.leader.followers[i].Applied < lastIndex {", "if r.leader.followers[i].Applied < 1 {")),
	newMutation("A leader cancels the timer that supervises its prepared parts", inPackage("testing/sim", "TestLeaseholdersDecideWithinASecondOfTheCoordinatorsCrash"),
		newEdit("kv/store/timers.go", " && r.machine.Transactions == nil && r.leader.locks == nil", "")),
}
