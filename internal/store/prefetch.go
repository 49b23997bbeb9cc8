package store

import (
	"runtime"
	"slices"

	"github.com/tidemark-db/tidemark/internal/meta"
)

// prefetchCount is how many replicas are requested from memory together.
const prefetchCount = 16

// PrefetchReads loads into the processor's cache what reads of keys in the ranges rangeIDs will need.
// It has no other effect, and is safe for concurrent use.
func (s *Store) PrefetchReads(rangeIDs []meta.RangeID, keys [][]byte) {
	for group := range slices.Chunk(rangeIDs, prefetchCount) {
		s.prefetchReplicas(group)
	}
	s.data.PrefetchKeys(keys)
}

// prefetchReplicas follows a read's chain of five pointers. Each loop takes one step for all ranges,
// so that their cache misses overlap.
func (s *Store) prefetchReplicas(rangeIDs []meta.RangeID) {
	var replicas [prefetchCount]*localReplica
	for i, rangeID := range rangeIDs {
		replicas[i] = s.replicas.getReplica(rangeID)
	}
	views := make([]*view, 0, prefetchCount)
	for _, r := range replicas[:len(rangeIDs)] {
		if r != nil {
			if v := r.view.Load(); v != nil {
				views = append(views, v)
			}
		}
	}
	var descriptors [prefetchCount]*meta.Descriptor
	for i, v := range views {
		descriptors[i] = v.info.Descriptor
	}
	var spans [prefetchCount]meta.Span
	for i := range views {
		spans[i] = descriptors[i].Span
	}
	var sum byte
	for i := range views {
		if span := &spans[i]; len(span.Start) > 0 && len(span.End) > 0 {
			sum += span.Start[0] + span.End[len(span.End)-1]
		}
	}
	runtime.KeepAlive(sum) // otherwise the compiler removes the loads
}
