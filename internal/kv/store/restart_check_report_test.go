package store

import (
	"bytes"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

func newLatestVersions() *clusterversion.Tracker {
	return clusterversion.NewTracker(clusterversion.Range{Min: clusterversion.Latest, Max: clusterversion.Latest}, nil)
}

func TestVerifierReportOmitsUnusedKeys(t *testing.T) {
	const keyBytes = 4000
	// DescriptorVersion 0 is that of a request for a replica that the node does not have yet.
	for generation, expectedKeyCount := range map[meta.DescriptorVersion]int{0: 0, 1: 1, 2: 0} {
		s, requester := openEmptyStore(t), meta.Replica{NodeID: 2, ID: 2}
		s.health.verifiedAt, s.deps.Versions = 1, newLatestVersions()
		r := s.lifecycle.addReplica(1, &replica.Machine{State: replica.NewState(meta.RangeInfo{Descriptor: &meta.Descriptor{
			RangeID: 1, Version: 2, Span: meta.Span{Start: bytes.Repeat([]byte("a"), keyBytes), End: bytes.Repeat([]byte("b"), keyBytes)},
			Replicas: []meta.Replica{{NodeID: 1, ID: 1}, requester},
		}})})
		s.views.publishView(r)
		s.checks.answerRestartCheckRequest(requester, r, &envelope{rangeID: 1, from: 2, to: 1, verifier: &restartCheckMessage{descriptorVersion: generation}})
		if sizeBytes := len(*s.outboxes.ReserveItem(s.peers.GetPeer(2), peers.UrgencyDeferred, 0)); sizeBytes < 10 || sizeBytes/keyBytes != expectedKeyCount {
			t.Errorf("the report for generation %d has %d bytes, expected %d keys of %d bytes", generation, sizeBytes, expectedKeyCount, keyBytes)
		}
		if span := r.state.Descriptor.Span; len(span.Start) != keyBytes || len(span.End) != keyBytes {
			t.Errorf("the report for generation %d has changed the replica's span", generation)
		}
	}
}
