package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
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

// The store's executor runs no merge, and each flush adds a sorted run.
func TestSnapshotWaitsForMergesBeforeTheWritesOfALeaseholderDo(t *testing.T) {
	s := openEmptyStore(t)
	state := replica.NewState(meta.RangeInfo{Leaseholder: 2, Descriptor: &meta.Descriptor{RangeID: 1, Replicas: []meta.Replica{{NodeID: 1, ID: 1}, {NodeID: 2, ID: 2}}}})
	offer := &snapshot.Offer{From: 2, To: 1, State: state}
	isOfferTaken := func() bool {
		_, isNeeded := s.destination.ReviewOffer(offer)
		return isNeeded
	}
	s.counts.LeaseCount, s.deps.Versions = 1, clusterversion.NewVolatileTracker()
	testkit.RequireNoError(t, s.storage.versions.GetStager().SealStages().Commit())
	for timestamp := hlc.Timestamp(1); isOfferTaken(); timestamp++ {
		if s.storage.versions.IsOverloaded() {
			t.Fatalf("a snapshot is taken at %d sorted runs, at which writes wait", s.storage.versions.GetStats().SortedRunCount)
		}
		s.storage.batch.WriteVersion(&replica.StampedWrite{Write: meta.Write{Key: []byte("a"), Value: []byte("b")}, Timestamp: timestamp})
		s.storage.commitBatch()
		testkit.RequireNoError(t, s.storage.versions.FlushNow())
	}
	if count := s.storage.versions.GetStats().SortedRunCount; count <= s.config.MaxSortedRunCount {
		t.Errorf("a snapshot is refused at %d sorted runs, which no join reduces", count)
	}
	if verdict := s.destination.AcceptSnapshot(2, offer, &snapshot.Snapshot{State: state, IsStaged: true}); verdict != snapshot.VerdictPostponed {
		t.Errorf("the verdict is %d, expected %d", verdict, snapshot.VerdictPostponed)
	}
	if offer.IsNeededForQuorum = true; !isOfferTaken() {
		t.Error("a snapshot that its range needs for a quorum is refused")
	}
	if offer.IsNeededForQuorum, s.counts.LeaseCount = false, 0; !isOfferTaken() {
		t.Error("a node without leases refuses the snapshot")
	}
}
