package mutation

var (
	hotKeySeeds   = inPackage("testing/sim", "TestRandomSeedsWithHotKeys")
	blindWrites   = inPackage("testing/sim", "TestBlindWritesOfOneKeyDoNotWaitForEachOther")
	commitTies    = inPackage("testing/sim", "TestPartsThatShareAKeyCommitAtDifferentTimestamps")
	skewedPuts    = inPackage("testing/sim", "TestPutFollowsAnAcknowledgedPutDespiteClockSkew")
	additionBound = inPackage("testing/sim", "TestConcurrentAdditionsStopExactlyAtTheBound")
)

// hotKeyMutations break the locks that blind puts and additions share.
var hotKeyMutations = []Mutation{
	newMutation("Hot keys: decisions are logged in the order of their arrival", blindWrites,
		newEdit("kv/store/transaction_steps.go", "r.findPredecessor(lock) != nil", "false")),
	newMutation("Hot keys: a prepare timestamp lacks the residue of its attempt", commitTies,
		newEdit("kv/transaction/sharing.go", "&(meta.ResidueModulus-1)", "&0")),
	newMutation("Hot keys: attempts with equal residues share a key", commitTies,
		newEdit("kv/store/transaction_admission.go", "r.mayTie(pending)", "false")),
	newMutation("Hot keys: a put is acknowledged without a confirmation", skewedPuts,
		newEdit("kv/transaction/confirmation.go", "part.stampedThrough < timestamp", "part.stampedThrough < 0")),
	newMutation("Hot keys: a confirmation does not move the clock", skewedPuts,
		newEdit("kv/store/transaction_steps.go", "confirmsLock && !wt.clock.Advance(step.CommitTimestamp, wt.health.liveness.Expiration)", "false"),
		newEdit("kv/store/transaction_sharing.go", "acknowledgeWrite(pending, vote.Timestamp)", "acknowledgeWrite(pending, 0)")),
	newMutation("Hot keys: additions share a value near the upper bound", additionBound,
		newEdit("kv/transaction/sharing.go", " || row.value > maxSharedValue", "")),
	newMutation("Hot keys: additions share a value near the lower bound", additionBound,
		newEdit("kv/transaction/sharing.go", " || row.value < -maxSharedValue", "")),
	newMutation("Hot keys: large deltas share a key", additionBound,
		newEdit("kv/transaction/sharing.go", "maxSharedDelta = 1 << 40", "maxSharedDelta = 1 << 62")),
	newMutation("Hot keys: two attempts of one call share its home key", inPackage("testing/sim", "TestConcurrentCallsWithOneRequestIDAddOnce"),
		newEdit("kv/store/transaction_admission.go", "lock.Owner.callID = identifyCall(pending.write)", "")),
	newMutation("Hot keys: commits within a range queue between the parts", inPackage("testing/sim", "TestCommitsWithinAndAcrossRangesTakeTurnsInGroups"),
		newEdit("kv/store/transaction_admission.go", "hasWaitedForPart = lock.SharesWrites()", "hasWaitedForPart = false && lock.SharesWrites()")),
	newMutation("Hot keys: a recovery commits the parts in the order of their prepares", inPackage("testing/sim", "TestRecoveryFromAMinorityCommitsSharedAdditionsInOrder"),
		newEdit("kv/store/rebuild_transactions.go", "cmp.Compare(a.CommitTimestamp, b.CommitTimestamp)", "cmp.Compare(a.PreparedAt, b.PreparedAt)")),
	newMutation("Hot keys: an addition within a range ignores a pending clock step", inPackage("testing/sim", "TestAdditionToARowThatAPendingStepWouldExpireIsRefused"),
		newEdit("kv/store/transaction_sharing.go", "return lm.hasPendingStep() &&", "return false &&")),
	newMutation("Hot keys: a key that the transaction reads is shared", inPackage("kv/transaction", "TestOnlyBlindWritesOfOneModeShareAKey"),
		newEdit("kv/transaction/sharing.go", "modes[index] = modeExclusive", "_ = index")),
	newMutation("Hot keys: a key in a read interval is shared", inPackage("kv/transaction", "TestOnlyBlindWritesOfOneModeShareAKey"),
		newEdit("kv/transaction/sharing.go", "modes[i] = modeExclusive", "")),
	newMutation("Hot keys: the validation of an addition misses the writes in flight", hotKeySeeds,
		newEdit("kv/transaction/sharing.go", "return isPut || isImmediate", "return isPut || isImmediate || l.SharesAdditions()")),
	newMutation("Hot keys: a commit within a range writes some keys before an addition fails", hotKeySeeds,
		newEdit("kv/replica/steps.go", "data); failure != nil {", "data); failure != nil && false {")),
}
