package store

import (
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// restartCheckMessage is the content of an envelopeRestartCheckRequest or an envelopeRestartCheckReport.
type restartCheckMessage struct {
	// startEpoch identifies the requester's process, and version is that of the newest applied descriptor that it knows.
	startEpoch        meta.Epoch
	descriptorVersion meta.DescriptorVersion

	// report has only Applied in a request.
	report restartcheck.Report
	// applied is the verifier's applied descriptor, or nil unless it is newer than version.
	// A request has the result of Check.GetDescriptorsToRelay as applied and logged.
	applied *meta.Descriptor
	logged  []*meta.Descriptor
	// isAboutSplitOffRanges marks a request with the requester's descriptor as applied, and its answer with the ranges in that span as logged.
	// Adjacent ranges share a descriptor, of which only the span counts.
	isAboutSplitOffRanges bool
	// status is zero in a request.
	status restartcheck.VerifierStatus
}

func (m *restartCheckMessage) appendTo(buffer []byte) []byte {
	buffer = m.report.AppendTo(wire.AppendInt(wire.AppendInt(buffer, m.startEpoch), m.descriptorVersion))
	if buffer = wire.AppendBool(buffer, m.applied != nil); m.applied != nil {
		buffer = m.applied.AppendTo(buffer)
	}
	buffer = wire.AppendInt(wire.AppendBool(buffer, m.isAboutSplitOffRanges), len(m.logged))
	for _, descriptor := range m.logged {
		buffer = descriptor.AppendTo(buffer)
	}
	return m.status.AppendTo(buffer)
}

func decodeRestartCheckMessage(decoder *wire.Decoder) *restartCheckMessage {
	m := &restartCheckMessage{startEpoch: wire.ReadInt[meta.Epoch](decoder), descriptorVersion: wire.ReadInt[meta.DescriptorVersion](decoder), report: restartcheck.DecodeReport(decoder)}
	if decoder.ReadBool() {
		m.applied = meta.DecodeDescriptor(decoder)
	}
	m.isAboutSplitOffRanges = decoder.ReadBool()
	for range decoder.ReadCount() {
		m.logged = append(m.logged, meta.DecodeDescriptor(decoder))
	}
	m.status = restartcheck.DecodeVerifierStatus(decoder)
	return m
}

// omitUnusedKeys keeps reports small, since requests are repeated while the answers are queued on a slow link.
// A check reads no span. Only the end of applied has a use: it reveals a missed split to a requester that has a replica.
func (m *restartCheckMessage) omitUnusedKeys(requesterVersion meta.DescriptorVersion) {
	if m.applied != nil {
		var span meta.Span
		if requesterVersion != 0 {
			span.End = m.applied.Span.End
		}
		m.applied = copyWithSpan(*m.applied, span)
	}
	for index, descriptor := range m.logged {
		m.logged[index] = copyWithSpan(*descriptor, meta.Span{})
	}
}

func copyWithSpan(descriptor meta.Descriptor, span meta.Span) *meta.Descriptor {
	descriptor.Span = span
	return &descriptor
}

func (wc *restartChecks) requestReport(r *localReplica, to meta.Replica) {
	request := &restartCheckMessage{
		startEpoch: wc.health.startEpoch, descriptorVersion: r.check.GetDescriptorVersion(), report: restartcheck.Report{Applied: r.group.GetAppliedPosition()},
	}
	if applied, logged := r.check.GetDescriptorsToRelay(); applied != nil && wc.deps.Versions.IsActive(clusterversion.RelayedBounds) {
		request.applied, request.logged = applied, logged
		request.omitUnusedKeys(0)
	}
	wc.outboxes.sendToReplica(r, to, &envelope{kind: envelopeRestartCheckRequest, verifier: request})
}

// commitReportedChange does for a verifier envelope what commitLoggedChange does for a pre-vote, which a replica that is behind
// does not send. The replica with the longest log may not know yet that it votes.
func (wc *restartChecks) commitReportedChange(r *localReplica, e *envelope) {
	if applied := e.verifier.report.Applied; r.isInstalled() && !r.isRemoved() && r.group.HasPendingConfigChange() {
		r.group.CommitEntry(replica.EntryID{Index: applied.Index, Term: applied.Term}, e.from)
		wc.scheduler.enqueueReplica(r)
	}
}

// canReportTo returns false while Raft may hold an entry from the node that the log does not show yet.
func (r *localReplica) canReportTo(nodeID meta.NodeID) bool {
	return r.isInstalled() && (r.search.Leader.NodeID != nodeID || !r.group.HasReady())
}

// answerRestartCheckRequest reports on r. It needs no check of its own, so nodes that restart together do not wait for each other.
func (wc *restartChecks) answerRestartCheckRequest(requester meta.Replica, r *localReplica, e *envelope) {
	if !r.canReportTo(requester.NodeID) {
		return
	}
	answer := &restartCheckMessage{report: r.group.BuildReport(requester.ID), logged: r.group.ListLoggedDescriptors()}
	if r.state.Descriptor.Version > e.verifier.descriptorVersion {
		answer.applied = r.state.Descriptor
	}
	answer.status = wc.buildVerifierStatus(r, requester.NodeID, e)
	answer.status.AppliedVersion = restartcheck.ConfigVersion(r.state.Descriptor.Version)
	answer.omitUnusedKeys(e.verifier.descriptorVersion)
	if r.state.Descriptor.HasRemoved(requester.ID) {
		wc.outboxes.sendRemovalNotice(r, requester)
	}
	wc.commitReportedChange(r, e)
	wc.sendAnswer(requester.NodeID, e, answer)
}

func (wc *restartChecks) sendAnswer(requester meta.NodeID, request *envelope, answer *restartCheckMessage) {
	answer.startEpoch, answer.status.RequestedVersion = request.verifier.startEpoch, restartcheck.ConfigVersion(request.verifier.descriptorVersion)
	if !wc.deps.Versions.IsActive(clusterversion.RelayedBounds) {
		answer.status = restartcheck.VerifierStatus{}
	}
	wc.outboxes.sendEnvelope(requester, &envelope{kind: envelopeRestartCheckReport, rangeID: request.rangeID, from: request.to, to: request.from, verifier: answer})
}

// buildVerifierStatus returns the end of the answer to request.
func (wc *restartChecks) buildVerifierStatus(r *localReplica, requester meta.NodeID, request *envelope) restartcheck.VerifierStatus {
	switch c := r.check; {
	case c != nil:
		return c.BuildStatus(c.hasPassed || c.HasAllReports(wc.listVerifiers(r)) && !wc.needsDirectoryEntry(c))
	case r.canCertify() && request.to == r.group.GetID():
		subject := restartcheck.Subject{NodeID: requester, Epoch: request.verifier.startEpoch}
		return restartcheck.VerifierStatus{Phase: restartcheck.PhaseEnded, Certificates: wc.certifier.held.ListCertificates(subject, request.rangeID)}
	}
	return restartcheck.VerifierStatus{Phase: restartcheck.PhaseCollected}
}

func (wc *restartChecks) handleRestartCheckReport(r *localReplica, sender meta.NodeID, e *envelope) {
	if e.to != r.group.GetID() || e.verifier.startEpoch != wc.health.startEpoch {
		return
	}
	if e.verifier.isAboutSplitOffRanges {
		wc.handleSplitOffRanges(r, e.verifier.logged)
		return
	}
	if r.check == nil {
		return
	}
	if e.verifier.status.Phase == restartcheck.PhaseDestroyed {
		r.check.RecordDestroyedReplica(e.from)
		wc.scheduler.requestReconcile(r)
		return
	}
	// The answer then precedes the offer of a snapshot.
	if applied := e.verifier.applied; applied != nil && !r.check.HasReport(sender) && !r.isHeldElsewhere(applied.Span.End) {
		wc.requestSplitOffRanges(r, sender)
	}
	wc.addCheckedDescriptors(r, e.verifier.applied, e.verifier.logged)
	if r.check.IsVoter(sender) && !wc.isExcludedVerifier(r.check, sender) {
		r.check.ConfirmRemoval(e.verifier.status)
	}
	r.check.AddAnswer(sender, e.verifier.report, e.verifier.status, &r.group)
	if sender == r.state.Lease.Holder.NodeID && e.verifier.report.Last.IsBefore(r.group.GetLastPosition()) {
		r.search.SkipDelay() // The holder cannot campaign, and may not know of its lease.
	}
	wc.commitReportedChange(r, e)
	wc.scheduler.requestReconcile(r)
}
