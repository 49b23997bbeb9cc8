package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// The split by size gives half of the estimate to a range with one small row, whose expiry subtracts only its own size.
func TestRangesMergeAfterTheRowsOfAnUnevenSplitExpire(t *testing.T) {
	t.Parallel()
	const ttl = 4 * time.Minute
	p := newAutomaticMergeParameters()
	p.node.Store.SplitBytes = 10_000
	runScenario(t, p, func(s *scenario) {
		for key, valueBytes := range []int{1, 12_000} {
			write := s.makePut(oracle.KeyIndex(key))
			write.Value, write.TTL = append(write.Value, make([]byte, valueBytes)...), ttl
			s.requireAcknowledgement(s.newWriter(oracle.KeyIndex(key), write))
		}
		s.requireRangeCount(time.Minute, 2)
		s.runFor(ttl)
		s.requireRangeCount(5*time.Minute, 1)
	})
}
