package mutation

// ruleMutations removes, one at a time, the conditions on which the invariant rests.
var ruleMutations = []Mutation{
	// Timestamps follow the log.
	newMutation("A write is stamped at or below what its node has closed", randomSeeds,
		newEdit("base/hlc/clock.go", "c.highWater+1, floor+1)", "floor+1)")),
	newMutation("A write is stamped below the start of its lease", randomSeeds,
		newEdit("kv/replica/state.go", "return max(s.Lease.Start, s.LastWrite)", "return s.LastWrite"),
		newEdit("kv/store/takeover.go", "max(r.state.GetWriteLowerBound(), r.getProposalLease().Start)", "r.state.GetWriteLowerBound()")),
	newMutation("A write is stamped beyond the liveness expiration", inPackage("testing/sim", "TestHolderWithAFastClockWritesBelowItsExpiration"),
		newEdit("kv/store/write.go", "wt.clock.NextAt(present, lowerBound, wt.health.liveness.Expiration)", "wt.clock.NextAt(present, lowerBound, hlc.MaxTimestamp)")),
	newMutation("A condition is not evaluated at apply", randomSeeds,
		newEdit("kv/replica/command_write.go", "if write.HasCondition {", "if false {")),

	// The leaseholder is the Raft leader.
	newMutation("A node serves under a lease of its earlier epoch", randomSeeds,
		newEdit("kv/store/availability.go", "r.state.Lease.Holder == av.health.getHolder()", "r.state.Lease.Holder.NodeID == av.config.NodeID")),
	newMutation("A command applies under another lease", inPackage("kv/replica", "TestCommandOfAnotherLeaseHasNoEffect"),
		newEdit("kv/replica/machine.go", "command.LeaseSequence != m.State.Lease.Sequence", "false")),
	newMutation("A write applies to a key that a split has taken away", randomSeeds,
		newEdit("kv/replica/command_write.go", "!m.State.Descriptor.Span.ContainsKey(write.Key)", "false")),
	newMutation("The leaseholder's replica is removed", inPackage("kv/replica", "TestLeaseholderCannotBeRemoved"),
		newEdit("kv/replica/command_change_replicas.go", " || !isVoter(next, m.State.Lease.Holder.NodeID)", "")),

	// Closing.
	newMutation("An update names the applied index, not the appended one", randomSeeds,
		newEdit("kv/store/closing.go", "current.RangeID, r.group.GetLastIndex())", "current.RangeID, r.state.AppliedIndex)")),
	newMutation("An append is not announced", randomSeeds,
		newEdit("kv/store/proposal.go", "\tpr.closing.markChanged(r)\n", "")),

	// Epoch leases.
	newMutation("A takeover starts below the ended epoch's expiration", inPackage("testing/sim", "TestSuccessorWritesAboveTheEndedEpoch"),
		newEdit("kv/lease/lease.go", "return record.EndedExpiration, record", "return 0, record")),
	newMutation("A transfer starts below what the old holder has closed", randomSeeds,
		newEdit("kv/lease/lease.go", "max(l.Start, highWater) + 1", "l.Start + 1")),
	newMutation("An epoch ends although a later heartbeat has applied", inPackage("cluster/liveness", "TestEndEpoch"),
		newEdit("cluster/liveness/record.go", " || lastCounter != r.Counter", "")),

	// Updates and history.
	newMutation("A range that is no longer served stays on its streams", randomSeeds,
		newEdit("kv/closedts/sender.go", "\ts.changed = append(s.changed, RangeIndex{RangeID: rangeID, Index: withdrawnIndex})\n", "")),
	newMutation("A peer that leaves a range keeps it on its stream", randomSeeds,
		newEdit("kv/store/closing.go", "current == nil || !hasNode(current, member.NodeID)", "current == nil")),
	newMutation("A full update does not replace the receiver's state", inPackage("kv/closedts", "TestFullUpdateRemovesWhatItOmits"),
		newEdit("kv/closedts/stream.go", "removed = s.listOmitted(update.Indexes)", "")),
	newMutation("A promise counts although the applied lease names another epoch", inPackage("kv/store", "TestPromiseCountsOnlyFromTheAppliedLeaseholder"),
		newEdit("kv/store/view.go", "p.Stream == nil || p.Stream.GetEpoch() != holder.Epoch", "p.Stream == nil")),

	// Reading, and closing on demand.
	newMutation("A replica serves a timestamp that it has not closed", randomSeeds,
		newEdit("kv/reader/reader.go", "result.Timestamp > closed || read.Mode", "read.Mode")),
	newMutation("A timestamp closed on demand does not wait for the appended writes", randomSeeds,
		newEdit("kv/store/ondemand.go", "timestamp, r.group.GetLastIndex()", "timestamp, r.state.AppliedIndex")),
	newMutation("A timestamp closed on demand does not move the clock", randomSeeds,
		newEdit("kv/store/ondemand.go", "!c.owner.clock.Advance(timestamp, expiration)", "timestamp >= expiration")),
	newMutation("A strong read is stamped below the previous holder's writes", inPackage("testing/sim", "TestStrongReadAfterATransferSeesTheWriteOfAFasterClock"),
		newEdit("kv/store/ondemand.go", "c.owner.clock.Next(r.getProposalLowerBound(), expiration)", "c.owner.clock.Next(0, expiration)")),

	// Retries.
	newMutation("A split drops the right half's request records", randomSeeds,
		newEdit("kv/replica/command_split.go", "Retries: m.Retries.copyWithout(split.LeftCommits), ", "")),
	newMutation("A snapshot drops the request records", randomSeeds,
		newEdit("kv/store/lifecycle.go", "r.machine.LoadRecords(sn.Records)", "r.machine.LoadRecords(nil)")),
	newMutation("A retry is accepted after its record has expired", randomSeeds,
		newEdit("kv/store/write.go", "write.CheckExpiration(timestamp)", "nil")),

	// Replica identity.
	newMutation("A replica ID is used twice", randomSeeds,
		newEdit("kv/store/replica_change.go", "\t\tnext.NextReplicaID++\n", "")),
	newMutation("A destroyed replica is created again", inPackage("testing/sim", "TestSnapshotDoesNotRecreateADestroyedReplica"),
		newEdit("kv/store/snapshot_receive.go", " && !sd.storage.local.WasDestroyed(descriptor.RangeID, header.To)", "")),
	newMutation("A snapshot overlaps a replica that has yet to split, and the split resets its Raft state", randomSeeds,
		newEdit("kv/store/snapshot_receive.go", " && !sd.replicas.overlapsOther(descriptor)", "")),

	// Applied on a majority, and early commit.
	newMutation("A write is acknowledged before a majority has applied it", randomSeeds,
		newEdit("kv/store/proposal.go", "leader.proposals.GetAll()[0].index <= majorityApplied", "majorityApplied >= 0")),
	newMutation("A leader sends an entry before it has synced it", randomSeeds,
		newEdit("kv/store/pipeline.go", "if ready.MustSync || pending.snapshot != nil {", "if ready.MustSync && r.leader == nil || pending.snapshot != nil {")),
	newMutation("A learner commits early", earlyCommitConditions,
		newEdit("kv/raftdriver/followers.go", "follower.IsVoter() && descriptor", "descriptor")),
	newMutation("An entry of an earlier term commits early", earlyCommitConditions,
		newEdit("kv/raftdriver/followers.go", "syncedTerm == term", "syncedTerm <= term")),
	newMutation("An entry commits early with more than three voters", earlyCommitConditions,
		newEdit("kv/raftdriver/followers.go", "descriptor.CountVoters() == 3", "descriptor.CountVoters() >= 3")),
	newMutation("An entry commits early while a replica change is pending", earlyCommitConditions,
		newEdit("kv/raftdriver/followers.go", " && !g.HasPendingConfigChange()", "")),

	// Appends that bypass the Raft node.
	newMutation("A follower appends after an entry of another term", inPackage("kv/raftdriver", "TestAppendAfterAnEntryOfAnotherTermIsRejected"),
		newEdit("kv/raftdriver/direct_follower.go", "previous == g.Log.getLastStagedID()", "previous.Index == g.Log.getLastStagedID().Index")),
	newMutation("A follower commits beyond the entries of an append", inPackage("kv/raftdriver", "TestDirectAppendCommitsNoFurtherThanItsEntries"),
		newEdit("kv/raftdriver/direct_follower.go", "min(meta.LogIndex(message.Commit), g.lastIndex)", "meta.LogIndex(message.Commit)")),

	// Early takeover.
	newMutation("An unsettled lease writes", randomSeeds,
		newEdit("kv/store/availability.go", "return av.isServing(r) && r.getProposalLease().IsSettled() &&", "return av.isServing(r) &&")),
	newMutation("An unsettled lease serves a strong read", inPackage("testing/sim", "TestUnsettledLeaseServesNoStrongRead"),
		newEdit("kv/store/ondemand.go", "!r.getProposalLease().IsSettled() || ", "")),
	newMutation("A write that follows the settling entry ignores its floor", inPackage("testing/sim", "TestWaitingWriteIsAboveTheSettlingEntrysFloor"),
		newEdit("kv/store/takeover.go", "max(r.state.GetWriteLowerBound(), r.getProposalLease().Start)", "r.state.GetWriteLowerBound()")),
	newMutation("A write that follows the settling entry names the unsettled lease", inPackage("testing/sim", "TestWaitingWriteFollowsTheSettlingEntry"),
		newEdit("kv/store/proposal.go", "r.getProposalLease().Sequence", "r.state.Lease.Sequence")),
	newMutation("A takeover forgets the unsettled predecessors of the previous lease", inPackage("kv/lease", "TestTakeOver"),
		newEdit("kv/lease/lease.go", "formerHolders := l.Predecessors", "var formerHolders []Holder")),
	newMutation("A predecessor reports less than it has closed", inPackage("testing/sim", "TestSuccessorWritesAboveTheReportedFloor"),
		newEdit("kv/store/max_closed_relay.go", "maxClosed: ls.clock.GetHighWater(),", "maxClosed: r.state.LastWrite,")),
	newMutation("A predecessor goes on serving after its report through a relay", inPackage("testing/sim", "TestLeaseSettlesThroughARelayWithoutEndingAnEpoch"),
		newEdit("kv/store/max_closed_relay.go", "ls.roles.stepDown(r)", "")),
	newMutation("A predecessor reports less than it has closed through a relay", inPackage("testing/sim", "TestLeaseSettlesThroughARelayWithoutEndingAnEpoch"),
		newEdit("kv/store/max_closed_relay.go", "maxClosed: ls.clock.GetHighWater(),", "maxClosed: r.state.LastWrite,")),
}

var earlyCommitConditions = inPackage("kv/raftdriver", "TestEarlyCommitConditions")
