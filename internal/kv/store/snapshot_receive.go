package store

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// snapshotDestination implements snapshot.Destination.
type snapshotDestination struct {
	*environment
	replicas    *replicaIndex
	health      *health
	storage     *storage
	watermarks  *watermarkSaver
	roles       *roleTracker
	splitter    *splitter
	checks      *restartChecks
	early       *earlyVerifiers
	lifecycle   *lifecycle
	applier     *applier
	pipeline    *pipeline
	merges      *historyCompactor
	checkpoints *checkpointer
	incoming    *snapshot.Receiver

	delegations map[meta.RangeID]*delegation
	// awaitedRanges holds the ranges of awaitSplitOffRanges, until their snapshot is accepted.
	awaitedRanges map[meta.RangeID]bool
	// reportedHold is the last history hold that has been logged as the cause of a refusal.
	reportedHold hlc.Timestamp
}

func (sd *snapshotDestination) ReviewOffer(header *snapshot.Offer) (after hlc.Timestamp, isNeeded bool) {
	if !sd.needsSnapshot(header) {
		sd.recordSplitOffRange(header)
		sd.splitter.applySplitOf(header.State.Descriptor, header.From)
		if sender, isMember := header.State.Descriptor.FindReplica(header.From); isMember && !sd.HasReplica(header) {
			sd.checks.removeSupersededReplicas(header.State.Descriptor, sender.NodeID)
		}
		return 0, false
	}
	if !sd.HasReplica(header) && sd.mustYieldToWrites(header) {
		return 0, false // The transfer could time out while its adoption waits, and be repeated.
	}
	if r := sd.replicas.GetReplica(header.State.Descriptor.RangeID); sd.health.isDiskFull || sd.health.detector.IsDiskLow && r == nil {
		after, isNeeded = sd.reviewOfferOnFullDisk(header)
	} else {
		after, isNeeded = r.getIncrementStart(&header.State), true
	}
	return after, isNeeded && sd.admitReplica(header) && (after != 0 || sd.admitReplacement(header) && sd.admitShorterSpan(header) && sd.chooseSender(header))
}

func (sd *snapshotDestination) HasReplica(header *snapshot.Offer) bool {
	return sd.replicas.GetReplica(header.State.Descriptor.RangeID) != nil
}

// admitReplacement reports whether a whole snapshot may replace the replica's data. It must not while the replica may serve
// a held timestamp that the sender had collected before the hold. But a hold stops no write, and no change of the replicas.
func (sd *snapshotDestination) admitReplacement(header *snapshot.Offer) bool {
	r, hold := sd.replicas.GetReplica(header.State.Descriptor.RangeID), sd.merges.getHistoryHold()
	if r == nil || hold > r.getClosed() || header.State.CollectionThreshold <= max(hold, r.state.CollectionThreshold) {
		return true
	}
	if member, _ := header.State.Descriptor.FindReplica(header.To); member.IsLearner() || header.IsNeededForQuorum || r.isNeededBySplitOffRange() {
		return true
	}
	if r.isHeldBack = true; hold != 0 && hold != sd.reportedHold {
		sd.reportedHold = hold
		sd.deps.Logger.Warn("replicas stay behind until a history hold ends; their leaders have collected its timestamp", "timestamp", hold, "range", r.getRangeID())
	}
	return false
}

// getIncrementStart returns the last write of r, which may be nil, if the versions above it lead to state. Otherwise it returns zero.
// Timestamps follow the log, so r has all others, unless a prepared part has committed below it.
func (r *localReplica) getIncrementStart(state *replica.State) hlc.Timestamp {
	if r == nil || !state.Descriptor.Span.ContainsSpan(r.state.Descriptor.Span) {
		return 0
	}
	// Each write that r lacks is above complete. The sender may have forgotten a deletion if it has collected such a write.
	if complete := max(r.state.LastWrite, r.getClosed()); min(state.CollectionThreshold, state.LastWrite) > complete {
		return 0
	}
	if !r.state.Descriptor.Span.ContainsSpan(state.Descriptor.Span) {
		return 0 // A merge has added keys with older versions.
	}
	if r.machine.Transactions.HasPrepared() {
		return 0
	}
	return r.state.LastWrite
}

// needsSnapshot refuses a snapshot that overlaps another local replica: that one has yet to apply
// a split, which will create the range, or to learn of its removal.
func (sd *snapshotDestination) needsSnapshot(header *snapshot.Offer) bool {
	descriptor := header.State.Descriptor
	member, isMember := descriptor.FindReplica(header.To)
	if !isMember || member.NodeID != sd.config.NodeID {
		return false
	}
	r := sd.replicas.GetReplica(descriptor.RangeID)
	if r == nil {
		return sd.hasSpaceForNewReplica(header) && !sd.replicas.overlapsOther(descriptor) && !sd.storage.local.WasDestroyed(descriptor.RangeID, header.To)
	}
	return r.group.GetID() == header.To && r.isInstalled() && !r.isRemoved() && !r.isAdopting() && !r.isAwaitingVerifiers() &&
		header.LeaderTerm != 0 && header.State.AppliedIndex > r.state.AppliedIndex && sd.replicas.findAbsorber(r) == nil && sd.admitWiderSpan(header)
}

// AcceptSnapshot hands a complete snapshot to Raft, or creates the replica from it.
// It waits until the replica has no other work, so that the next Ready is Raft's answer, and nothing applies before the snapshot.
func (sd *snapshotDestination) AcceptSnapshot(from meta.NodeID, header *snapshot.Offer, sn *snapshot.Snapshot) snapshot.Verdict {
	if !sd.needsSnapshot(header) {
		return snapshot.VerdictRefused
	}
	if sd.storage.data.HasInvalidationBacklog() || sn.IsStaged && sd.mustYieldToWrites(header) {
		return snapshot.VerdictPostponed
	}
	r := sd.replicas.GetReplica(sn.State.Descriptor.RangeID)
	if sn.NeedsVacantSpan && (r != nil || sn.Stage.IsObsolete()) {
		return snapshot.VerdictRefused
	}
	if r != nil && (r.isPersisting() || r.group.HasReady()) {
		return snapshot.VerdictPostponed
	} else if r != nil {
		sd.applier.applyAllCommitted(r)
	}
	for _, other := range sd.replicas.listOverlapping(sn.State.Descriptor) {
		if other.hasUnfinishedReady() {
			return snapshot.VerdictPostponed
		}
	}
	if !sd.needsSnapshot(header) || sn.After != 0 && sn.After != r.getIncrementStart(&sn.State) || sn.After == 0 && !sd.admitReplacement(header) {
		return snapshot.VerdictRefused
	}
	sender := meta.Replica{NodeID: from, ID: header.From}
	var ready *raftdriver.Ready
	if r == nil {
		r = sd.lifecycle.addReplica(header.To, &replica.Machine{State: sn.State})
		r.history.Raise(header.Closed)
		sd.checks.checkCreatedReplica(r)
		sd.early.deliverEarlyReports(r)
	} else if ready = sd.offerToRaft(r, sender, header); ready == nil {
		return snapshot.VerdictRefused
	}
	r.incomingDescriptor = sn.State.Descriptor
	for _, other := range sd.replicas.listOverlapping(sn.State.Descriptor) {
		sd.roles.endLeadership(other)
		other.phase, other.incomingDescriptor = phaseAdopting, sn.State.Descriptor
	}
	r.search.RecordLeader(sender, sd.now)
	r.sizeAccuracy, r.isHeldBack = sizeEstimated, false
	sd.awaitSplitOffRanges(r)
	if r.phase = phasePersisting; sn.IsStaged {
		sd.checkpoints.addAdoption(adoption{replica: r, snapshot: sn, ready: ready})
	} else {
		sd.pipeline.startInstallation(r, sn, ready)
	}
	return snapshot.VerdictAccepted
}

// mustYieldToWrites reports whether the adoption of a snapshot must wait for merges, so that it is not the writes of
// this node's leases that wait for them. A node without leases, and a range without a quorum, have nothing to gain.
func (sd *snapshotDestination) mustYieldToWrites(header *snapshot.Offer) bool {
	return sd.counts.LeaseCount > 0 && !header.IsNeededForQuorum && !sd.storage.versions.GetStager().CanAdoptMoreStages(sd.checkpoints.visitPendingStages)
}

// offerToRaft returns the Ready in which Raft restores the snapshot, or nil if it does not.
func (sd *snapshotDestination) offerToRaft(r *localReplica, sender meta.Replica, header *snapshot.Offer) *raftdriver.Ready {
	r.recordSender(sender)
	if sd.splitter.applyLoggedSplit(r, header.State.ListSplitEntries(), header.From) {
		return nil
	}
	sd.roles.stepMessage(r, &raftpb.Message{
		Type: raftpb.MsgSnap, From: uint64(header.From), To: uint64(header.To), Term: uint64(header.LeaderTerm),
		Snapshot: &raftpb.Snapshot{Metadata: raftdriver.DescribeSnapshot(&header.State), Data: []byte{0}},
	})
	if !r.group.HasReady() {
		return nil
	}
	ready := &raftdriver.Ready{}
	if r.group.TakeReady(ready); ready.Snapshot == nil {
		sd.pipeline.persistReady(r, ready, nil)
		return nil
	}
	return ready
}

func (sd *snapshotDestination) AfterInstallation(done func()) { sd.watermarks.afterInstallation(done) }
