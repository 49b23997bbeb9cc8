package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// PrefetchReads loads into the processor's cache what reads of keys in the ranges rangeIDs will need.
// It has no other effect, and is safe for concurrent use.
func (s *Store) PrefetchReads(rangeIDs []meta.RangeID, keys [][]byte) {
	for group := range slices.Chunk(rangeIDs, prefetch.GroupSize) {
		s.prefetchReplicas(group)
	}
	s.data.PrefetchKeys(keys)
}

// prefetchReplicas follows a read's chain of five pointers. Each loop takes one step for all ranges,
// so that their cache misses overlap.
func (s *Store) prefetchReplicas(rangeIDs []meta.RangeID) {
	replicas := make([]*localReplica, 0, prefetch.GroupSize)
	for _, rangeID := range rangeIDs {
		if r := s.replicas.getReplica(rangeID); r != nil {
			prefetch.LoadObject(&r.view)
			replicas = append(replicas, r)
		}
	}
	views := make([]*view, 0, prefetch.GroupSize)
	for _, r := range replicas {
		if v := r.view.Load(); v != nil {
			prefetch.LoadObject(v)
			views = append(views, v)
		}
	}
	for _, v := range views {
		prefetch.LoadObject(&v.info.Descriptor.Span)
	}
	for _, v := range views {
		prefetch.LoadSlice(v.info.Descriptor.Span.Start)
		prefetch.LoadSlice(v.info.Descriptor.Span.End)
	}
}
