package bulk

import (
	"sync/atomic"
	"time"
)

// maxHalvingCount leaves a request 32 KiB.
const maxHalvingCount = 5

// requestSize divides the batches of an import on a link that cannot carry a whole one within attemptTimeout.
// The zero value permits whole batches. It is safe for concurrent use.
type requestSize struct{ halvingCount atomic.Int32 }

// countRows returns how many of rows the next request takes, which is at least one.
func (s *requestSize) countRows(rows []Row) int {
	remainingBytes := maxBatchBytes >> s.halvingCount.Load()
	for i, row := range rows {
		if remainingBytes -= len(row.Key) + len(row.Value); remainingBytes <= 0 {
			return i + 1
		}
	}
	return len(rows)
}

// recordAttempt lowers the size to its minimum after a timeout, and doubles it after a prompt success.
func (s *requestSize) recordAttempt(duration time.Duration, err error) {
	if err == nil && duration < targetRequestDuration {
		s.halvingCount.Store(max(s.halvingCount.Load()-1, 0))
	} else if err != nil && duration >= attemptTimeout/2 {
		s.halvingCount.Store(maxHalvingCount)
	}
}
