package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/election"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// maxNewSpanCount bounds restartChecks.newSpans beyond one per replica. A forgotten span costs a check, which waits for all verifiers.
const maxNewSpanCount = 1024

// restartChecks tracks the replicas that may have forgotten a vote or an acknowledgement; see package restartcheck.
// After a restart those are all recovered replicas, and also the ones that the lost part of the log may have created.
type restartChecks struct {
	*environment
	replicas   *replicaIndex
	scheduler  *scheduler
	health     *health
	exclusions *restartcheck.Exclusions
	peers      *peerSet
	storage    *storage
	log        *logWriter
	outboxes   *outboxSet
	roles      *roleTracker
	certifier  *certifier
	// handleEnvelope takes the envelope that a check has deferred.
	handleEnvelope func(r *localReplica, sender meta.Replica, e *envelope)

	// isLogCurrent means that the boot marker has verified the log at the start, so that the recovered replicas need no check.
	isLogCurrent bool
	// checked holds the replicas that have a check.
	checked map[meta.RangeID]*localReplica
	waits   checkWaitCounts
	// startBurstEnd is when the verifiers should have answered for all recovered replicas.
	startBurstEnd hlc.Instant
	// newSpans were split off in splits that this process has missed, so no earlier one had their replicas.
	newSpans []newSpan
	// hasCoverageGrown means that the log has an exception to its exclusions that no longer holds.
	hasCoverageGrown bool
	// absentVerifiers is meta.NodeLoad.AwaitedNodes as of the last interval. It is replaced, never modified.
	absentVerifiers []meta.NodeID
}

type newSpan struct {
	span      meta.Span
	replicaID meta.ReplicaID
}

// restartCheck lasts until the replica has applied everything that its verifiers have reported.
type restartCheck struct {
	restartcheck.Check
	// isRecovered means that the replica, or the one that it was split from, was on the disk at the start.
	isRecovered bool
	// recoveredUncovered are the nodes whose exclusion did not cover the replica at the start, and loggedUncovered those in the log now.
	recoveredUncovered, loggedUncovered []meta.NodeID
	// isWaitReported is true from the first envelopeWaiting to the end of the wait.
	isWaitReported bool
	// hasDirectoryEntry is true once the directory has answered a lookup of the range.
	hasDirectoryEntry bool
	// hasPassed is true once no verifier is awaited. Until then the replica takes no part in Raft.
	hasPassed bool
	startedAt hlc.Instant
	wait      checkWait
	// deferred is the last Raft message that arrived while the replica waited. Its sender would repeat it only after a timeout.
	deferred       *envelope
	deferredSender meta.Replica
	// deferredStartEpoch identifies the sender's process. A later one may rely on a report that lacks the message's entries.
	deferredStartEpoch meta.Epoch
}

// startRestartChecks runs at the first epoch of the process.
func (wc *restartChecks) startRestartChecks() {
	wc.health.startEpoch, wc.checked = wc.health.liveness.Epoch, map[meta.RangeID]*localReplica{}
	wc.exclusions.ExcludeAllAbsent(wc.config.NodeID, wc.deps.Cluster.GetNode)
	recovered := *wc.exclusions // Each check may add to the exceptions.
	wc.hasCoverageGrown = len(recovered.GetUncovered()) > 0
	if !wc.isLogCurrent {
		wc.replicas.visitAll(func(r *localReplica) { wc.startCheck(r, true, recovered.ListUncoveredNodes(r.state.Descriptor.Span)) })
	}
	wc.scheduler.pace.ExpectExchanges(wc.now, len(wc.checked))
	wc.startBurstEnd = wc.scheduler.pace.GetRetransmissionTime(false)
	wc.updateBootMarker()
}

func (wc *restartChecks) updateBootMarker() {
	if wc.health.startEpoch != 0 {
		wc.deps.BootMarker.SetCurrent(len(wc.checked) == 0)
	}
}

func (wc *restartChecks) startCheck(r *localReplica, isRecovered bool, uncovered []meta.NodeID) {
	if wc.health.startEpoch <= 1 {
		return // No earlier process had an epoch, so none took part in Raft.
	}
	term, _ := r.group.GetRole()
	self := meta.Replica{NodeID: wc.config.NodeID, ID: r.group.GetID()}
	r.check = &restartCheck{Check: restartcheck.NewCheck(self, term, r.state.Descriptor), isRecovered: isRecovered, recoveredUncovered: uncovered, startedAt: wc.now}
	wc.checked[r.getRangeID()] = r
	wc.updateBootMarker()
	wc.addCheckedDescriptors(r, r.state.Descriptor, r.group.ListLoggedDescriptors())
	wc.scheduler.addToBacklog(r)
}

func (wc *restartChecks) endCheck(r *localReplica) {
	if c := r.check; c != nil {
		wc.endReportedWait(c)
		wc.waits.replaceWait(c, checkWait{})
		wc.hasCoverageGrown = wc.hasCoverageGrown || len(c.loggedUncovered) > 0
	}
	r.check, r.splitOffSearch = nil, nil
	delete(wc.checked, r.getRangeID())
	wc.updateBootMarker()
}

// checkRightHalf takes the replica that a split of r has just created.
func (wc *restartChecks) checkRightHalf(r, right *localReplica) {
	if r.check != nil {
		wc.startCheck(right, r.check.isRecovered, r.check.recoveredUncovered)
	}
}

// recordMissedSplits takes the span of r before it installed a snapshot.
func (wc *restartChecks) recordMissedSplits(r *localReplica, previous meta.Span) {
	end := r.state.Descriptor.Span.End
	if wc.health.startEpoch > 1 && r.check == nil && !r.state.Descriptor.Span.ContainsSpan(previous) {
		wc.newSpans = append(wc.newSpans[max(len(wc.newSpans)-wc.replicas.GetCount()-maxNewSpanCount+1, 0):], newSpan{meta.Span{Start: end, End: previous.End}, r.group.GetID()})
	}
}

// checkCreatedReplica runs on a replica that a snapshot creates.
func (wc *restartChecks) checkCreatedReplica(r *localReplica) {
	isNew := slices.ContainsFunc(wc.newSpans, func(split newSpan) bool {
		return split.replicaID == r.group.GetID() && split.span.ContainsKey(r.state.Descriptor.Span.Start)
	})
	if !isNew {
		wc.startCheck(r, false, nil)
	}
}

// isAwaitingVerifiers reports whether the replica must stay out of Raft.
func (r *localReplica) isAwaitingVerifiers() bool { return r.check != nil && !r.check.hasPassed }

// isBehindVerifier reports whether the replica must not campaign.
func (r *localReplica) isBehindVerifier() bool {
	return r.check != nil && len(r.check.ListAhead(r.group.GetLastPosition())) > 0
}

func (wc *restartChecks) addCheckedDescriptors(r *localReplica, applied *meta.Descriptor, logged []*meta.Descriptor) {
	c := r.check
	if c.AddDescriptors(applied, logged) && !c.hasPassed && r.state.Descriptor.Version < c.GetDescriptorVersion() &&
		wc.deps.Versions.IsActive(clusterversion.RelayedBounds) {
		c.RecordRemoval(restartcheck.ConfigVersion(c.GetDescriptorVersion()))
	}
	wc.logUncoveredReplica(r)
}

// listVerifiers includes the excluded voters while another verifier waits for them, and has no replica that could name them to the operator.
func (wc *restartChecks) listVerifiers(r *localReplica) []meta.Replica {
	return r.check.ListVerifiers(wc.deps.Cluster.GetNode, func(nodeID meta.NodeID) bool {
		return wc.isExcludedVerifier(r.check, nodeID) && !r.check.IsAwaitingEmptyVerifier() && !r.check.HasUnconfirmedRemoval()
	})
}

func (wc *restartChecks) listAwaited(r *localReplica, verifiers []meta.Replica) []meta.NodeID {
	return r.check.ListAwaited(verifiers, wc.deps.Cluster.GetNode, r.group.GetLastIndex() > r.state.AppliedIndex)
}

// advanceCheck reports whether the replica may take part in Raft.
func (wc *restartChecks) advanceCheck(r *localReplica) bool {
	c := r.check
	wc.addCheckedDescriptors(r, r.state.Descriptor, nil)
	c.CountPromotionCandidates(wc.deps.Cluster.GetNode)
	verifiers := wc.listVerifiers(r)
	c.RestrictReports(verifiers)
	if !c.hasPassed {
		if awaited := wc.listAwaited(r, verifiers); len(awaited) > 0 && !wc.useCertificates(r, verifiers) || wc.needsDirectoryEntry(c) {
			wc.recordAwaited(r, awaited)
			wc.requestReports(r, verifiers)
			return false
		}
		wc.passCheck(r)
	}
	r.group.EnterTerm(c.GetTerm())
	wc.roles.observeRole(r)
	wc.waits.replaceWait(c, checkWait{ahead: c.ListAhead(r.group.GetLastPosition())})
	if c.IsReached(&r.group) {
		wc.endCheck(r)
	} else if wc.scheduler.scheduleRetry(r, wc.now.Add(retransmitTimeout)); r.isBehindVerifier() {
		wc.requestReports(r, verifiers) // A verifier that has restarted may have lost the unsynced end of its log.
	}
	return true
}

// useCertificates first gives the verifiers the time to answer. A certificate may name a log end that its issuer has replaced since.
func (wc *restartChecks) useCertificates(r *localReplica, verifiers []meta.Replica) bool {
	if wc.now < wc.getOverdueTime(r.check) || wc.needsDirectoryEntry(r.check) || !r.check.UseCertificates(verifiers, &r.group) {
		return false
	}
	wc.counts.CertifiedCheckCount++
	return true
}

func (wc *restartChecks) passCheck(r *localReplica) {
	c := r.check
	c.hasPassed = true
	wc.endReportedWait(c)
	r.group.EnterTerm(c.GetTerm())
	if !c.isRecovered && r.search.Leader.ID != 0 {
		wc.outboxes.sendToReplica(r, r.search.Leader, &envelope{kind: envelopeApplied})
	}
	// A sender that shares no range with this node may have been forgotten meanwhile.
	if sender := wc.peers.GetPeer(c.deferredSender.NodeID); c.deferred != nil && sender != nil && !wc.exclusions.IsExcluded(sender.ID) && sender.StartEpoch == c.deferredStartEpoch {
		wc.handleEnvelope(r, c.deferredSender, c.deferred)
	}
	c.deferred = nil
}

// requestReports asks with a growing interval, and at once when a verifier has returned.
func (wc *restartChecks) requestReports(r *localReplica, verifiers []meta.Replica) {
	var returnedAt hlc.Instant
	for _, member := range verifiers {
		if !r.check.HasReport(member.NodeID) && wc.peers.IsLive(member.NodeID) {
			returnedAt = max(returnedAt, wc.peers.GetPeer(member.NodeID).LiveSince)
		}
	}
	if r.check.HasRequestedSince(returnedAt) && wc.scheduler.waitForBurst(r) {
		return
	}
	isDue, nextAt := r.check.StartRequest(wc.now, returnedAt, retransmitTimeout, election.MaxBackoff)
	if isDue {
		for _, member := range verifiers {
			wc.requestReport(r, member)
		}
		if wc.needsDirectoryEntry(r.check) {
			wc.deps.Cluster.LookUpNewerRange(r.getRangeID(), r.state.Descriptor.Version)
		} else if nextAt.Sub(wc.now) == election.MaxBackoff && wc.health.canLead() {
			wc.deps.Cluster.LookUpNewerRange(r.getRangeID(), r.listedVersion) // The range may have replaced every voter that this replica knows.
		}
	}
	wc.scheduler.scheduleRetry(r, nextAt)
}

// needsDirectoryEntry reports whether the replica and its verifiers may all be on copies from before another voter was added.
func (wc *restartChecks) needsDirectoryEntry(c *restartCheck) bool {
	return c.isRecovered && !c.hasPassed && !c.hasDirectoryEntry && c.HasOtherCandidate(wc.deps.Cluster.GetNode)
}

// HandleUnchangedRange takes a range whose entry in the directory is no newer than the replica's descriptor, or than an entry that it has handled.
func (s *Store) HandleUnchangedRange(rangeID meta.RangeID) {
	if r := s.replicas.GetReplica(rangeID); r != nil {
		s.checks.handleListedDescriptor(r, r.state.Descriptor)
	}
}

// HandleUnlistedRange takes a range whose lookup has returned no entry. A replica that waits for one publishes its own.
// The range may also have merged, which the entry of its start key then shows.
func (s *Store) HandleUnlistedRange(rangeID meta.RangeID) {
	s.splitter.finishUnlistedSplitLookup(rangeID)
	r := s.replicas.GetReplica(rangeID)
	if r == nil {
		return
	}
	if start := r.state.Descriptor.Span.Start; len(start) > 0 {
		s.deps.Cluster.LookUpKey(start)
	}
	if r.check != nil && s.checks.needsDirectoryEntry(r.check) {
		s.deps.Cluster.PublishRange(r.state.GetInfo())
	}
}

// isAwaitingFirstDirectoryEntry reports whether the listed voters have yet to be asked. After a restore of all nodes,
// the directory can show a removal that no replica has.
func (r *localReplica) isAwaitingFirstDirectoryEntry() bool {
	return r.isAwaitingVerifiers() && !r.check.hasDirectoryEntry
}

// handleListedDescriptor takes the descriptor in the directory.
func (wc *restartChecks) handleListedDescriptor(r *localReplica, listed *meta.Descriptor) {
	if r.check != nil {
		r.check.hasDirectoryEntry = true
	}
	wc.handleCheckedDescriptor(r, listed)
}

// handleCheckedDescriptor takes a descriptor that some replica has applied.
func (wc *restartChecks) handleCheckedDescriptor(r *localReplica, applied *meta.Descriptor) {
	if r.check != nil {
		wc.addCheckedDescriptors(r, applied, nil)
		wc.scheduler.requestReconcile(r)
	}
}

// admitEnvelope reports whether a replica with a check may handle e now.
func (wc *restartChecks) admitEnvelope(r *localReplica, sender meta.Replica, e *envelope) bool {
	c := r.check
	if c.hasPassed {
		return e.kind != envelopeRaft || !c.IsForbiddenVote(&e.message, &r.group)
	}
	if !c.IsVoter(sender.NodeID) {
		wc.requestReport(r, sender) // It may be the only one left that knows the newer voters.
	}
	if e.kind == envelopeRaft {
		wc.reportWait(r, sender)
		deferred := *e
		deferred.message.Entries = slices.Clone(e.message.Entries)
		c.deferred, c.deferredSender, c.deferredStartEpoch = &deferred, sender, wc.peers.GetPeer(sender.NodeID).StartEpoch
	}
	return e.kind == envelopeRemoved
}

// updateRestartChecks runs once per interval.
func (wc *restartChecks) updateRestartChecks() {
	wc.health.hasOverdueCheck = wc.waits.overdueVoterCount > 0
	wc.absentVerifiers = slices.DeleteFunc(wc.listAwaitedNodes(), func(nodeID meta.NodeID) bool {
		record, _ := wc.deps.Cluster.GetNode(nodeID)
		return record.IsLive
	})
	wc.updateExclusions()
	wc.certifier.updateCertificates()
}
