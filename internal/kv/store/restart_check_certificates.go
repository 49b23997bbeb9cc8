package store

import (
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

const (
	// certificateDelay lets the failover of an excluded node's ranges go first. It is also the time that a receipt may take.
	certificateDelay = time.Second
	// certificateReviewInterval separates the sweeps that have nothing to send. They find new ranges and voters, and restarted holders.
	certificateReviewInterval = 3 * time.Second
	// maxSweptRangeCount is per interval and subject.
	maxSweptRangeCount = 1024
	// minCertifiedNodeCount is the size of the smallest cluster whose system group can have a majority without a subject and an issuer.
	minCertifiedNodeCount = 4
)

// certifier leaves a restartcheck.Certificate for each excluded voter with the other voters, which hold it in memory.
// So that voter's restart check does not wait for this node, if it fails meanwhile.
type certifier struct {
	*environment
	replicas   *replicaIndex
	exclusions *restartcheck.Exclusions
	peers      *peerSet
	outboxes   *outboxSet

	sweeps map[meta.NodeID]*certificateSweep
	held   restartcheck.HeldCertificates
}

// certificateSweep repeatedly visits the ranges that this node shares with one subject.
type certificateSweep struct {
	subject restartcheck.Subject
	// remaining are the ranges that the current sweep has yet to visit, and nextAt is when the next one starts.
	remaining []meta.RangeID
	nextAt    hlc.Instant
	hasSent   bool
	// receipts has the start epoch of each process that holds a certificate.
	receipts map[certificateHolder]meta.Epoch
}

type certificateHolder struct {
	rangeID meta.RangeID
	nodeID  meta.NodeID
}

// certificateMessage is the content of an envelopeCertificate. An envelopeCertificateReceipt and an envelopeReadmission have only the subject.
type certificateMessage struct {
	subject     restartcheck.Subject
	certificate restartcheck.Certificate
}

// updateCertificates runs once per interval.
func (ce *certifier) updateCertificates() {
	ce.held.RemoveExpired(ce.now, ce.deps.Cluster.GetNode)
	ce.outboxes.HasEpochs = ce.deps.Versions.IsActive(clusterversion.ExclusionCertificates)
	excluded := ce.exclusions.GetCurrent()
	maps.DeleteFunc(ce.sweeps, func(nodeID meta.NodeID, sweep *certificateSweep) bool { return excluded[nodeID] != sweep.subject.Epoch })
	if _, hasEnoughNodes := ce.deps.Cluster.GetNode(minCertifiedNodeCount); len(excluded) == 0 || !hasEnoughNodes || !ce.outboxes.HasEpochs {
		return
	}
	for _, p := range slices.Clone(ce.peers.All) {
		if record, _ := ce.deps.Cluster.GetNode(p.ID); excluded[p.ID] == 0 || record.IsRevoked || p.SharedRanges.GetCount() == 0 {
			delete(ce.sweeps, p.ID)
			continue
		}
		if ce.sweeps[p.ID] == nil {
			ce.sweeps[p.ID] = &certificateSweep{
				subject: restartcheck.Subject{NodeID: p.ID, Epoch: excluded[p.ID]}, nextAt: ce.now.Add(certificateDelay),
				receipts: map[certificateHolder]meta.Epoch{},
			}
		}
		ce.advanceSweep(ce.sweeps[p.ID], p)
	}
}

func (ce *certifier) advanceSweep(sweep *certificateSweep, subject *peers.Peer) {
	if len(sweep.remaining) == 0 {
		if ce.now < sweep.nextAt {
			return
		}
		sweep.remaining, sweep.hasSent = subject.SharedRanges.ListRanges(), false
	}
	count := min(len(sweep.remaining), maxSweptRangeCount)
	for _, rangeID := range sweep.remaining[:count] {
		if r := ce.replicas.findShared(subject, rangeID); r != nil {
			ce.issueCertificates(sweep, r)
		}
	}
	if sweep.remaining, sweep.nextAt = sweep.remaining[count:], ce.now.Add(certificateReviewInterval); sweep.hasSent {
		sweep.nextAt = ce.now.Add(certificateDelay)
	}
}

// issueCertificates sends one to each live voter whose current process lacks it.
func (ce *certifier) issueCertificates(sweep *certificateSweep, r *localReplica) {
	descriptor := r.state.Descriptor
	subject, _ := descriptor.FindNode(sweep.subject.NodeID)
	own, isMember := descriptor.FindReplica(r.group.GetID())
	if !isMember || !own.IsVoter() || !subject.IsVoter() || !r.canCertify() || !r.canReportTo(subject.NodeID) {
		return
	}
	for _, holder := range descriptor.Replicas {
		p := ce.peers.GetPeer(holder.NodeID)
		if holder == own || !holder.IsVoter() || p == nil || !p.IsLive() || sweep.receipts[certificateHolder{r.getRangeID(), p.ID}] == p.StartEpoch {
			continue
		}
		if len(r.group.ListLoggedDescriptors()) > 0 { // It allocates, so a sweep with nothing to send omits it.
			return
		}
		sweep.hasSent = true
		message := &certificateMessage{sweep.subject, restartcheck.Certificate{
			Issuer: own.NodeID, ReplicaID: own.ID, DescriptorVersion: descriptor.Version, Report: r.group.BuildReport(subject.ID),
		}}
		ce.outboxes.queueEnvelope(p.ID, &envelope{kind: envelopeCertificate, rangeID: r.getRangeID(), certificate: message}, peers.UrgencyDeferred)
	}
}

// canCertify reports whether the replica has everything that any process of its node has verified.
func (r *localReplica) canCertify() bool { return r.check == nil && r.isInstalled() && !r.isRemoved() }

func (ce *certifier) holdCertificate(issuer meta.NodeID, e *envelope) {
	ce.held.AddCertificate(e.certificate.subject, e.rangeID, e.certificate.certificate)
	ce.outboxes.queueEnvelope(issuer, &envelope{kind: envelopeCertificateReceipt, rangeID: e.rangeID, certificate: e.certificate}, peers.UrgencyDeferred)
}

func (ce *certifier) recordReceipt(holder meta.NodeID, e *envelope) {
	if sweep := ce.sweeps[e.certificate.subject.NodeID]; sweep != nil && sweep.subject == e.certificate.subject {
		sweep.receipts[certificateHolder{e.rangeID, holder}] = ce.peers.GetPeer(holder).StartEpoch
	}
}

// isFromExcludedEpoch reports whether a message of p may be missing from a certificate of this node, or of an earlier process of it.
func (ce *certifier) isFromExcludedEpoch(p *peers.Peer, header *peers.Header) bool {
	return header.Epoch < ce.exclusions.GetMinEpoch(p.ID) && ce.deps.Versions.IsActive(clusterversion.ExclusionCertificates)
}

// reportReadmission answers a message from an excluded epoch. Only one process of a node runs at a time, so the one
// that receives the answer has not preceded the subject of any certificate.
func (ce *certifier) reportReadmission(p *peers.Peer) {
	if !ce.exclusions.IsExcluded(p.ID) {
		subject := restartcheck.Subject{NodeID: p.ID, Epoch: ce.exclusions.GetMinEpoch(p.ID)}
		ce.outboxes.sendEnvelope(p.ID, &envelope{kind: envelopeReadmission, certificate: &certificateMessage{subject: subject}})
	}
}
