package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

func TestOnlyAReplicaWithoutACheckCertifies(t *testing.T) {
	s := openEmptyStore(t)
	r := s.lifecycle.addReplica(1, &replica.Machine{State: replica.NewState(meta.RangeInfo{Descriptor: &meta.Descriptor{
		RangeID: 1, Version: 1, Replicas: []meta.Replica{{NodeID: 1, ID: 1}, {NodeID: 2, ID: 2}},
	}})})
	s.views.publishView(r)
	s.outboxes.HasEpochs, s.deps.Versions = true, &clusterversion.Tracker{}
	s.certifier.held.AddCertificate(restartcheck.Subject{NodeID: 2, Epoch: 5}, 1, restartcheck.Certificate{Issuer: 3})
	countCertificates := func(to meta.ReplicaID, startEpoch meta.Epoch) int {
		status := s.checks.buildVerifierStatus(r, 2, &envelope{rangeID: 1, to: to, verifier: &restartCheckMessage{startEpoch: startEpoch}})
		if status.Phase != restartcheck.PhaseEnded {
			return -1
		}
		return len(status.Certificates)
	}
	actual := [4]int{countCertificates(1, 5), countCertificates(1, 6), countCertificates(4, 5)}
	r.check = &restartCheck{hasPassed: true}
	if actual[3] = countCertificates(1, 5); actual != [4]int{1, 0, -1, -1} {
		t.Errorf("the certificate counts for the subject, a later process, another replica and during a check are %v, expected [1 0 -1 -1]", actual)
	}
}
