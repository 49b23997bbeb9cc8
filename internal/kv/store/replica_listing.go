package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/coverage"
)

// ListReplicas returns what the first maxCount readable replicas that overlap span can serve now, in key order.
// It is safe for concurrent use.
func (s *Store) ListReplicas(span meta.Span, maxCount int) []coverage.Replica {
	var replicas []coverage.Replica
	s.replicas.visitFrom(span.Start, func(entry indexEntry) bool {
		if v, closed := entry.replica.loadView(); v != nil && v.info.Descriptor.Span.Overlaps(span) {
			replicas = append(replicas, coverage.Replica{NodeID: s.config.NodeID, Span: v.info.Descriptor.Span, Closed: closed, Threshold: v.threshold})
		}
		return len(replicas) < maxCount && span.EndsAfter(entry.start)
	})
	return replicas
}
