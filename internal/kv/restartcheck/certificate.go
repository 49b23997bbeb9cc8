package restartcheck

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Certificate is a report that a verifier, its issuer, has made in advance for an excluded node, its subject.
//
// The issuer exchanges no further Raft message with the subject's earlier epochs. So the process that starts with the next epoch
// can take the certificate for the issuer's answer. journal/exclusion-certificates.md has the proof.
type Certificate struct {
	Issuer meta.NodeID
	// ReplicaID is the issuer's, and DescriptorVersion that of its applied descriptor. Its log had no later one.
	ReplicaID         meta.ReplicaID
	DescriptorVersion meta.DescriptorVersion
	Report            Report
}

// AppendTo appends the encoding to buffer.
func (c *Certificate) AppendTo(buffer []byte) []byte {
	return c.Report.AppendTo(wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, c.Issuer), c.ReplicaID), c.DescriptorVersion))
}

// DecodeCertificate consumes an encoding.
func DecodeCertificate(decoder *wire.Decoder) Certificate {
	return Certificate{
		Issuer: wire.ReadInt[meta.NodeID](decoder), ReplicaID: wire.ReadInt[meta.ReplicaID](decoder),
		DescriptorVersion: wire.ReadInt[meta.DescriptorVersion](decoder), Report: DecodeReport(decoder),
	}
}

// UseCertificates adds the certified report of every verifier that has not answered, and returns true. Or else it adds none.
func (c *Check) UseCertificates(verifiers []meta.Replica, log Log) bool {
	if c.HasUnconfirmedRemoval() {
		return false
	}
	var certificates []Certificate
	var term meta.Term
	for _, member := range verifiers {
		if end := c.findEnd(member.NodeID); end != nil {
			// A verifier with a check may have lost what it has passed on to an issuer since the certificate.
			if end.status.Phase != PhaseEnded {
				return false
			}
			term = max(term, end.term) // Its first report may have preceded the end of its check.
		} else if certificate, isFound := c.findCertificate(member); isFound {
			certificates = append(certificates, certificate)
		} else {
			return false
		}
	}
	// The issuers must not have been able to add a voter that no answer names.
	isPresent := func(member meta.Replica) bool { return member.NodeID == c.self.NodeID || c.HasReport(member.NodeID) }
	if slices.ContainsFunc(c.listDescriptors(), func(descriptor *meta.Descriptor) bool { return !descriptor.HasQuorum(isPresent) }) {
		return false
	}
	c.RaiseTerm(term)
	for _, certificate := range certificates {
		c.AddReport(certificate.Issuer, certificate.Report, log)
	}
	return true
}

// findCertificate skips a certificate whose descriptor may have voters that the check does not know.
func (c *Check) findCertificate(issuer meta.Replica) (Certificate, bool) {
	for _, end := range c.ends {
		for _, certificate := range end.status.Certificates {
			if certificate.Issuer == issuer.NodeID && certificate.ReplicaID == issuer.ID && certificate.DescriptorVersion <= c.applied.Version {
				return certificate, true
			}
		}
	}
	return Certificate{}, false
}
