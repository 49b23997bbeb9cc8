package mutation

var (
	disasters     = inPackage("testing/sim", "TestRecoveryFromAMinority")
	olderCopy     = inPackage("testing/sim", "TestOlderCopySurvivesARecoveryAndTheLossOfTheNewest")
	secondCopy    = inPackage("testing/sim", "TestWritesAfterARecoveryWaitOnlyForAnUnpacedCopy")
	plannedCopies = inPackage("cluster/recovery", "TestPlanChoosesCopies")
)

// recoveryMutations removes what makes a recovery from a minority safe.
var recoveryMutations = []Mutation{
	newMutation("A recovery keeps an older copy of a range", disasters,
		newEdit("cluster/recovery/copies.go", "compareProgress(c, s.newest[0]) > 0", "compareProgress(c, s.newest[0]) < 0")),
	newMutation("A recovery deletes the older copies of a range", olderCopy,
		newEdit("cluster/recovery/plan.go", "placement.ReplicationFactor-len(voters))", "0)")),
	newMutation("A recovered range removes an older copy before it has another", olderCopy,
		newEdit("kv/store/replica_change.go", "i >= 0 && !isGrowing", "i >= 0 && (!isGrowing || true)")),
	newMutation("A recovered learner starts at the index of the newest copy", disasters,
		newEdit("kv/store/rebuild.go", "meta.LogIndex(rebuilt.OlderCopyCount)", "0")),
	newMutation("A recovery reports a timestamp below the collection threshold", inPackage("kv/store", "TestCopyIsCompleteThroughItsCollectionThreshold"),
		newEdit("kv/store/inventory.go", "state.Lease.Holder.Epoch != 0", "false")),
	newMutation("A node acquires a lease after it has closed its port", inPackage("testing/sim", "TestStoppingMajorityAcquiresNoLease"),
		newEdit("kv/store/health.go", " && !h.isLeadingDisabled", "")),
	newMutation("A repeated recovery omits the losses of the first", inPackage("cluster/recovery", "TestRepeatedRecoveryReportsTheUnreportedLosses"),
		newEdit("cluster/recovery/plan.go", "p.buildOutcome(findUnreportedOutcome(reports))", "p.buildOutcome(nil)")),
	newMutation("A recovery takes a node without a report for stopped", inPackage("cluster/recovery", "TestLostNodeWithoutAReportMayStillRun"),
		newEdit("cluster/recovery/inspection.go", "err != nil && !errors.Is(err, ErrNoNode)", "err == nil && errors.Is(err, ErrNoNode)")),
	newMutation("A recovered range gets its second copy at the rate of a repair", secondCopy,
		newEdit("kv/snapshot/sender.go", "if len(s.urgent) > 0 {", "if false {")),
	newMutation("A recovered range holds each write that waits for a slow copy", secondCopy,
		newEdit("kv/store/write.go", "wt.mover.measureGrowthWait(r) >= waitTimeout", "false")),
	newMutation("A copy that has missed a split outranks the right half", plannedCopies,
		newEdit("cluster/recovery/copies.go", "cmp.Compare(a.Info.Descriptor.Version, b.Info.Descriptor.Version), ", "")),
	newMutation("A recovered majority discards entries that it does not know to be committed", plannedCopies,
		newEdit("cluster/recovery/copies.go", "for j, logged := range r.ListLogged() {", "for j, logged := range []store.RangeCopy{r.Applied} {"),
		newEdit("cluster/recovery/copies.go", "len(r.Logged) > 0", "false")),
	newMutation("A recovered minority commits entries that a lost leader has replaced", plannedCopies,
		newEdit("cluster/recovery/copies.go", "if !s.hasElectedLog(r) {", "if false {")),
	newMutation("A destroyed replica votes in a recovery", plannedCopies,
		newEdit("cluster/recovery/copies.go", "report.Store.Destroyed[descriptor.RangeID] < voter.ID &&", "")),
	newMutation("A new generation writes below the expirations of lost nodes", inPackage("cluster/recovery", "TestWriteFloorIsAboveEveryKnownExpiration"),
		newEdit("cluster/recovery/plan.go", ", report.Store.HighestTimestamp, report.Member.HighestExpiration)", ")")),
	newMutation("A recovery repeats a generation that its survivors have missed", inPackage("cluster/recovery", "TestGenerationExceedsThoseThatTheSurvivorsMissed"),
		newEdit("cluster/recovery/generation.go", "return max(lowest, present)", "return lowest")),
	newMutation("A range without a survivor answers past reads with no rows", disasters,
		newEdit("kv/store/rebuild.go", "r.state.CollectionThreshold = writeLowerBound", "r.state.CollectionThreshold = 0")),
	newMutation("A node removes its plan before its rebuilt ranges are durable", disasters,
		newEdit("kv/store/rebuild.go", "if err := s.storage.versions.FlushNow(); err != nil {", "if err := error(nil); err != nil {")),
	newMutation("A superseded recover command commits its plan", inPackage("cluster/recovery", "TestLaterAttemptFencesAnEarlierOne"),
		newEdit("cluster/recovery/node.go", "attempt == 0 || attempt != n.attempt", "attempt == 0")),
	newMutation("Slow wall clocks outvote a survivor's running cluster time", inPackage("cluster/recovery", "TestWriteFloorIsAboveEveryKnownExpiration"),
		newEdit("cluster/recovery/plan.go", "; report.HasClusterTime {", "; false {")),
	newMutation("A recovered system group starts with one voter", inPackage("testing/sim", "TestStalledSurvivorStopsNoWriteAfterARecovery"),
		newEdit("cluster/recovery/plan.go", "len(voters) < placement.ReplicationFactor {", "true {")),
	newMutation("A plan from the disk spares a node its restart checks", inPackage("cluster/recovery", "TestStoredPlanDoesNotCountAsReceived"),
		newEdit("cluster/recovery/node.go", "return n.hasReceivedPlan", "return n.report.StagedGeneration != 0")),
	newMutation("Two plans share a generation", inPackage("cluster/recovery", "TestPlanThatOnlyALostNodeCommittedHasItsOwnGeneration"),
		newEdit("cluster/recovery/generation.go", ", report.StagedGeneration+1", "")),
	newMutation("A lost node connects to the new generation", inPackage("net/transport", "TestHandshakeRefusesOtherGeneration"),
		newEdit("net/transport/handshake.go", "case h.generation != local.Generation:", "case false:")),
}
