package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

func appendCertificateBody(buffer []byte, e envelope) []byte {
	buffer = wire.AppendInt(wire.AppendInt(buffer, e.certificate.subject.NodeID), e.certificate.subject.Epoch)
	if e.kind != envelopeCertificate {
		return buffer
	}
	return e.certificate.certificate.AppendTo(buffer)
}

func decodeCertificateBody(e *envelope, body []byte) error {
	decoder := wire.NewDecoder(body)
	e.certificate = &certificateMessage{subject: restartcheck.Subject{NodeID: wire.ReadInt[meta.NodeID](decoder), Epoch: wire.ReadInt[meta.Epoch](decoder)}}
	if e.kind == envelopeCertificate {
		e.certificate.certificate = restartcheck.DecodeCertificate(decoder)
	}
	return decoder.Finish()
}

func (dp *dispatcher) handleCertificate(_ *localReplica, sender meta.Replica, e *envelope) {
	dp.certifier.holdCertificate(sender.NodeID, e)
}

func (dp *dispatcher) handleCertificateReceipt(_ *localReplica, sender meta.Replica, e *envelope) {
	dp.certifier.recordReceipt(sender.NodeID, e)
}

func (dp *dispatcher) handleReadmission(_ *localReplica, _ meta.Replica, e *envelope) {
	dp.outboxes.ReadmittedEpoch = max(dp.outboxes.ReadmittedEpoch, e.certificate.subject.Epoch)
}
