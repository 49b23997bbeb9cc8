package restartcheck

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func newCertificate(issuer meta.NodeID, version meta.DescriptorVersion) Certificate {
	return Certificate{Issuer: issuer, ReplicaID: meta.ReplicaID(issuer), DescriptorVersion: version, Report: Report{Term: 3, Last: Position{Term: 3, Index: 9}}}
}

// Node 1 of five voters has restarted, and node 2 holds the certificates.
func TestUseOfCertificates(t *testing.T) {
	otherReplica := newCertificate(5, 2)
	otherReplica.ReplicaID++
	for name, test := range map[string]struct {
		checked, unchecked []meta.NodeID
		certificates       []Certificate
		isExpectedToPass   bool
	}{
		"two of five absent":         {[]meta.NodeID{3}, nil, []Certificate{newCertificate(4, 1), newCertificate(5, 2)}, true},
		"one certificate is missing": {[]meta.NodeID{3}, nil, []Certificate{newCertificate(4, 2)}, false},
		"a reporter has a check":     {[]meta.NodeID{3}, []meta.NodeID{4}, []Certificate{newCertificate(5, 2)}, false},
		"an unknown descriptor":      {[]meta.NodeID{3, 4}, nil, []Certificate{newCertificate(5, 3)}, false},
		"another replica":            {[]meta.NodeID{3, 4}, nil, []Certificate{otherReplica}, false},
		"the issuers are a quorum":   {nil, nil, []Certificate{newCertificate(3, 2), newCertificate(4, 2), newCertificate(5, 2)}, false},
	} {
		c, log := NewCheck(meta.Replica{NodeID: 1, ID: 1}, 1, newDescriptor(2, 1, 2, 3, 4, 5)), testLog{1}
		for _, nodeID := range slices.Concat([]meta.NodeID{2}, test.checked, test.unchecked) {
			if c.AddAnswer(nodeID, Report{Term: 1}, VerifierStatus{Phase: PhaseEnded}, log); slices.Contains(test.unchecked, nodeID) {
				c.AddAnswer(nodeID, Report{Term: 1}, VerifierStatus{Phase: PhaseCollected}, log)
			}
		}
		c.AddAnswer(2, Report{Term: 1}, VerifierStatus{Phase: PhaseEnded, Certificates: test.certificates}, log)
		hasPassed := c.UseCertificates(c.ListVerifiers(getNodeOfFive, func(meta.NodeID) bool { return false }), log)
		isBound := slices.Contains(c.ListAhead(log.GetLastPosition()), 5)
		if expected := test.isExpectedToPass; hasPassed != expected || isBound != expected || (c.GetTerm() == 3) != expected {
			t.Errorf("%s: hasPassed is %t, isBound is %t and the term is %d; expected the certificates to count: %t", name, hasPassed, isBound, c.GetTerm(), expected)
		}
	}
}

func TestCertificatesRaiseTheTermToThatOfTheLastAnswer(t *testing.T) {
	c, log := NewCheck(meta.Replica{NodeID: 1, ID: 1}, 1, newDescriptor(1, 1, 2, 3)), testLog{1}
	c.AddReport(2, Report{Term: 1}, log)
	c.AddAnswer(2, Report{Term: 7}, VerifierStatus{Phase: PhaseEnded, Certificates: []Certificate{newCertificate(3, 1)}}, log)
	if !c.UseCertificates(c.ListVerifiers(getNodeOfFive, func(meta.NodeID) bool { return false }), log) || c.GetTerm() != 7 {
		t.Errorf("the term is %d, expected 7", c.GetTerm())
	}
}

func TestHeldCertificatesExpire(t *testing.T) {
	var held HeldCertificates
	now, record := hlc.Instant(1), meta.NodeRecord{ID: 2, Epoch: 4}
	ended, next := Subject{NodeID: 2, Epoch: 3}, Subject{NodeID: 2, Epoch: 4}
	requireCount := func(subject Subject, expected int) {
		t.Helper()
		held.RemoveExpired(now, func(meta.NodeID) (meta.NodeRecord, bool) { return record, true })
		if actual := len(held.ListCertificates(subject, 1)); actual != expected {
			t.Fatalf("%d certificates for %+v at %v, expected %d", actual, subject, now, expected)
		}
	}
	for _, subject := range []Subject{ended, next, next} {
		held.AddCertificate(subject, 1, newCertificate(3, 1))
	}
	requireCount(ended, 0)
	now = now.Add(2 * certificateRetention)
	requireCount(next, 1)
	record.IsLive = true
	requireCount(next, 1)
	now = now.Add(2 * certificateRetention)
	requireCount(next, 0)
}
