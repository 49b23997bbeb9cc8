package store

import "github.com/tidemark-db/tidemark/internal/kv/nodelog"

// GetIncarnations returns the last argument of SaveIncarnations, which the caller must not modify. A Rebuild resets it to nil.
func (s *Store) GetIncarnations() []uint64 { return s.log.incarnations }

// SaveIncarnations takes ownership of the identifiers of the processes that have run on this disk. They are durable after the next sync.
func (s *Store) SaveIncarnations(incarnations []uint64) {
	s.log.incarnations = incarnations
	s.log.logIncarnations()
}

func (lw *logWriter) logIncarnations() {
	if len(lw.incarnations) > 0 {
		lw.AppendRecord(&nodelog.Record{Kind: nodelog.KindIncarnations, Incarnations: lw.incarnations})
	}
}
