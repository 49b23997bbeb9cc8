package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// earlyVerifiers asks the verifiers of a replica that the node does not have yet, from the first Raft message for it on.
// A snapshot can create it long after a restart, when one of them has failed. A report covers all earlier
// processes of the node, so it stays valid for as long as this one runs.
type earlyVerifiers struct {
	*environment
	health   *health
	storage  *storage
	outboxes *outboxSet
	checks   *restartChecks

	missing map[meta.RangeID]*missingReplica
}

// maxMissingReplicaCount bounds earlyVerifiers.missing beyond one per replica. A forgotten report must be requested again, from a verifier that may have failed.
const maxMissingReplicaCount = 16 << 10

// missingReplica collects the reports for a replica that the node does not have yet.
type missingReplica struct {
	id      meta.ReplicaID
	reports []earlyReport
	// check has the latest answers, which the node relays as a verifier. It is nil until a requester needs them.
	check *restartcheck.Check
}

type earlyReport struct {
	nodeID  meta.NodeID
	from    meta.ReplicaID
	message *restartCheckMessage
}

func (m *missingReplica) hasReport(nodeID meta.NodeID) bool {
	return slices.ContainsFunc(m.reports, func(report earlyReport) bool { return report.nodeID == nodeID })
}

// requestEarlyReports takes an envelope for a range that has no replica on this node.
func (ew *earlyVerifiers) requestEarlyReports(sender meta.Replica, e *envelope) {
	if e.kind != envelopeRaft || ew.health.startEpoch <= 1 || ew.storage.local.WasDestroyed(e.rangeID, e.to) {
		return
	}
	m := ew.trackMissingReplica(e)
	ew.requestEarlyReport(e.rangeID, m, sender)
	ew.askReportedVoters(e.rangeID, m)
}

// trackMissingReplica returns the state for the recipient of e, or for a later replica of the range.
func (ew *earlyVerifiers) trackMissingReplica(e *envelope) *missingReplica {
	m := ew.missing[e.rangeID]
	if m == nil || m.id < e.to {
		if ew.missing == nil || len(ew.missing) >= ew.checks.replicas.GetCount()+maxMissingReplicaCount {
			ew.missing = map[meta.RangeID]*missingReplica{}
		}
		m = &missingReplica{id: e.to}
		ew.missing[e.rangeID] = m
	}
	return m
}

// answerWithoutReplica gives no report for a destroyed replica, whose log is gone. The requester must learn which replicas have succeeded it.
func (ew *earlyVerifiers) answerWithoutReplica(requester meta.NodeID, request *envelope) {
	if !ew.storage.local.WasDestroyed(request.rangeID, request.to) {
		ew.checks.sendAnswer(requester, request, &restartCheckMessage{status: ew.buildMissingStatus(request)})
	} else if ew.deps.Versions.IsActive(clusterversion.RelayedBounds) {
		ew.checks.sendAnswer(requester, request, &restartCheckMessage{status: restartcheck.VerifierStatus{Phase: restartcheck.PhaseDestroyed}})
	}
}

// buildMissingStatus allows for an earlier process that has led the range: the node
// collects and relays the voters' reports as a replica would. It asks again for each request, since a log can lose its unsynced end.
func (ew *earlyVerifiers) buildMissingStatus(request *envelope) restartcheck.VerifierStatus {
	if ew.health.startEpoch <= 1 {
		return restartcheck.VerifierStatus{Phase: restartcheck.PhaseEnded}
	}
	if request.verifier.applied == nil {
		return restartcheck.VerifierStatus{Phase: restartcheck.PhaseCollecting}
	}
	m := ew.trackMissingReplica(request)
	if m.check == nil {
		check := restartcheck.NewCheck(meta.Replica{NodeID: ew.config.NodeID, ID: m.id}, 0, request.verifier.applied)
		m.check = &check
	}
	m.check.AddDescriptors(request.verifier.applied, request.verifier.logged)
	verifiers := m.check.ListVerifiers(ew.deps.Cluster.GetNode, func(meta.NodeID) bool { return false })
	m.check.RestrictReports(verifiers)
	for _, member := range verifiers {
		ew.sendRequest(request.rangeID, m, member)
	}
	return m.check.BuildStatus(m.check.HasAllReports(verifiers))
}

// requestEarlyReport also asks a learner, which may be a voter by the time of the snapshot. The check drops its report otherwise.
func (ew *earlyVerifiers) requestEarlyReport(rangeID meta.RangeID, m *missingReplica, to meta.Replica) {
	if to.NodeID != ew.config.NodeID && !m.hasReport(to.NodeID) {
		ew.sendRequest(rangeID, m, to)
	}
}

func (ew *earlyVerifiers) sendRequest(rangeID meta.RangeID, m *missingReplica, to meta.Replica) {
	request := &restartCheckMessage{startEpoch: ew.health.startEpoch}
	ew.outboxes.sendEnvelope(to.NodeID, &envelope{kind: envelopeRestartCheckRequest, rangeID: rangeID, from: m.id, to: to.ID, verifier: request})
}

func (ew *earlyVerifiers) askReportedVoters(rangeID meta.RangeID, m *missingReplica) {
	for _, report := range m.reports {
		if descriptor := report.message.applied; descriptor != nil {
			for _, member := range descriptor.Replicas {
				ew.requestEarlyReport(rangeID, m, member)
			}
		}
	}
}

// handleEarlyReport is handleRestartCheckReport for a range that has no replica on this node.
func (ew *earlyVerifiers) handleEarlyReport(sender meta.NodeID, e *envelope) {
	m := ew.missing[e.rangeID]
	if m == nil || e.to != m.id || e.verifier.startEpoch != ew.health.startEpoch {
		return
	}
	if e.verifier.status.Phase == restartcheck.PhaseDestroyed {
		if m.check != nil {
			m.check.RecordDestroyedReplica(e.from)
		}
		return
	}
	if m.check != nil {
		m.check.AddDescriptors(e.verifier.applied, e.verifier.logged)
		m.check.RecordAnswer(sender, e.verifier.report, e.verifier.status)
	}
	if !m.hasReport(sender) {
		m.reports = append(m.reports, earlyReport{sender, e.from, e.verifier})
		ew.askReportedVoters(e.rangeID, m)
	}
}

// deliverEarlyReports follows the creation of r, and the start of its check if it needs one.
func (ew *earlyVerifiers) deliverEarlyReports(r *localReplica) {
	if m := ew.missing[r.getRangeID()]; m != nil {
		delete(ew.missing, r.getRangeID())
		for _, report := range m.reports {
			ew.checks.handleRestartCheckReport(r, report.nodeID, &envelope{from: report.from, to: m.id, verifier: report.message})
		}
	}
}
