package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The store's executor runs no task, so no invalidation finishes.
func TestSnapshotWaitsForABacklogOfCacheInvalidations(t *testing.T) {
	s := openEmptyStore(t)
	for index := range byte(100) {
		testkit.RequireNoError(t, s.storage.batch.ClearSpan(meta.NewPrefixSpan([]byte{index})))
		s.storage.commitBatch()
	}
	state := replica.NewState(meta.RangeInfo{Leaseholder: 2, Descriptor: &meta.Descriptor{RangeID: 1, Replicas: []meta.Replica{{NodeID: 1, ID: 1}, {NodeID: 2, ID: 2}}}})
	if verdict := s.destination.AcceptSnapshot(2, &snapshot.Offer{From: 2, To: 1, State: state}, &snapshot.Snapshot{State: state}); verdict != snapshot.VerdictPostponed {
		t.Errorf("the verdict is %d, expected %d", verdict, snapshot.VerdictPostponed)
	}
}
