package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestLowDiskCountsTheSpaceOfDestroyedReplicas(t *testing.T) {
	const replicaCount, replicaBytes = 16, 1 << 20
	s := openEmptyStore(t)
	for rangeID := range meta.RangeID(replicaCount) {
		addNumberedReplica(s, rangeID+1).state.SizeBytes = replicaBytes
	}
	requireKeptCount := func(missingBytes int64, expected int) {
		t.Helper()
		if s.SetMissingBytes(missingBytes); s.health.relief.keptReplicaCount != expected {
			t.Fatalf("a disk that lacks %d bytes keeps %d replicas, expected %d", missingBytes, s.health.relief.keptReplicaCount, expected)
		}
	}
	s.SetDiskLow(true)
	requireKeptCount(2*replicaBytes, replicaCount-2)
	for rangeID := range meta.RangeID(2) {
		s.lifecycle.destroyReplica(s.replicas.GetReplica(rangeID + 1))
		requireKeptCount(2*replicaBytes, replicaCount-2)
	}
	s.health.relief.sumPendingBytes(s.now.Add(reclaimDuration))
	requireKeptCount(replicaBytes/2, replicaCount-3)
	requireKeptCount(replicaCount*replicaBytes, 0)
}
