package directory

import (
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// backgroundTask permits one run at a time. While runs are requested continuously, as in an outage, the interval between
// them grows to a quarter of that time. Thousands of clients would otherwise overload the nodes that are recovering.
type backgroundTask struct {
	minInterval, maxInterval time.Duration

	isRunning atomic.Bool
	// nextRunAt is an hlc.Instant.
	nextRunAt atomic.Int64
	// requestedSince belongs to the caller that has set isRunning.
	requestedSince hlc.Instant
}

func (t *backgroundTask) tryStart(now hlc.Instant) bool {
	dueAt := hlc.Instant(t.nextRunAt.Load())
	if now < dueAt || t.isRunning.Load() || !t.isRunning.CompareAndSwap(false, true) {
		return false
	}
	if now.Sub(dueAt) > requestTimeout {
		t.requestedSince = now
	}
	t.nextRunAt.Store(int64(now.Add(min(max(now.Sub(t.requestedSince)/4, t.minInterval), t.maxInterval))))
	return true
}

func (t *backgroundTask) markFinished() { t.isRunning.Store(false) }
