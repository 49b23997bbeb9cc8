package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
)

// GetAcknowledgedCounter returns the highest argument of SaveAcknowledgedCounter. A Rebuild resets it to zero.
func (s *Store) GetAcknowledgedCounter() meta.DiskCounter { return s.log.acknowledgedCounter }

// SaveAcknowledgedCounter takes the disk counter of a heartbeat that has committed. It is durable after the next sync.
func (s *Store) SaveAcknowledgedCounter(counter meta.DiskCounter) {
	if counter > s.log.acknowledgedCounter {
		s.log.acknowledgedCounter = counter
		s.log.logAcknowledgedCounter()
	}
}

func (lw *logWriter) logAcknowledgedCounter() {
	lw.AppendRecord(&nodelog.Record{Kind: nodelog.KindAcknowledgedCounter, Counter: lw.acknowledgedCounter})
}
