package sim

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// drawTTL returns zero, or a TTL that ends during a transaction, within the retention, in the base, or after the run.
func (s *simulation) drawTTL() time.Duration {
	if r := s.random; s.parameters.hasExpiryAndRangeDeletes && r.drawChance(40) {
		ttl := time.Nanosecond + r.drawDuration(0, drawElement(r, 300*time.Millisecond, 2*time.Second, 15*time.Second))
		if ttl > 12*time.Second {
			return 100 * ttl
		}
		return ttl
	}
	return 0
}

// drawDeletion may give a put a TTL, or extend a delete of key to an interval, which a range may divide.
func (s *simulation) drawDeletion(key oracle.KeyIndex, write *meta.Write) {
	switch r := s.random; {
	case !write.IsDelete && !write.IsIncrement:
		write.TTL = s.drawTTL()
	case write.IsDelete && !write.HasCondition && !write.HasRequestID() && s.parameters.hasExpiryAndRangeDeletes:
		end := (key + 1 + oracle.KeyIndex(r.IntN(4))).GetKey()
		if end = drawElement(r, end, end, end, nil); s.model.CanDeleteSpan(meta.Span{Start: write.Key, End: end}) {
			write.IsRangeDelete, write.EndKey = true, end
		}
	}
}

// countDeletion follows the acknowledgement of write.
func (s *simulation) countDeletion(write *meta.Write) {
	if write.IsRangeDelete {
		s.counts[CounterRangeDelete]++
	} else if write.TTL != 0 {
		s.counts[CounterExpiringPut]++
	}
}
