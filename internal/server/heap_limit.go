package server

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

// heapLimiter maintains the Go runtime's soft memory limit. Replicas and the directory cannot be evicted, and a
// limit below their size would make the collector run without pause, until the node misses its heartbeats.
// So the limit is the budget only while that leaves room for garbage.
type heapLimiter struct {
	budgetBytes int64
	logger      *slog.Logger
	warnOnce    sync.Once
	isStopped   atomic.Bool
}

// limitHeap adjusts the limit after every collection, until stop is called. GOMEMLIMIT overrides it.
func limitHeap(budgetBytes int64, logger *slog.Logger) (stop func()) {
	limiter := &heapLimiter{budgetBytes: budgetBytes, logger: logger}
	limiter.isStopped.Store(os.Getenv("GOMEMLIMIT") != "")
	limiter.adjustLimit()
	return func() { limiter.isStopped.Store(true) }
}

func (l *heapLimiter) adjustLimit() {
	if l.isStopped.Load() {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	liveBytes := int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
	// The runtime's own structures and fragmentation count towards the limit too.
	debug.SetMemoryLimit(max(l.budgetBytes, liveBytes+liveBytes*3/4))
	if liveBytes > l.budgetBytes {
		l.warnOnce.Do(func() {
			l.logger.Warn("the node uses more than --memory; raise it", "live_heap_bytes", liveBytes, "heap_budget_bytes", l.budgetBytes)
		})
	}
	// The next collection finds this object unreachable. A pointer keeps it out of the allocator's shared tiny blocks.
	runtime.AddCleanup(new(*heapLimiter), (*heapLimiter).adjustLimit, l)
}
