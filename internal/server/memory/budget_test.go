package memory

import (
	"bytes"
	"log/slog"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache"
)

func TestMemoryBudgetFitsTheLimit(t *testing.T) {
	for limitMiB, expectedMiB := range map[int64]int64{0: 2048, 8192: 2048, 2560: 2048, 1280: 1024, 384: 256, 100: 128} {
		var log bytes.Buffer
		budget := Budget{configuredBytes: 2 << 30, readLimitBytes: func() int64 { return limitMiB << 20 }, logger: slog.New(slog.NewTextHandler(&log, nil))}
		if budgetMiB := budget.UpdateBytes() >> 20; budgetMiB != expectedMiB || strings.Contains(log.String(), "--memory") != (expectedMiB < 2048) {
			t.Errorf("under %d MiB the budget is %d MiB, expected %d; log %q", limitMiB, budgetMiB, expectedMiB, &log)
		}
	}
}

// filledCache is always as large as its limit.
type filledCache struct{ limitBytes atomic.Int64 }

func (c *filledCache) GetStats() rowcache.Stats {
	return rowcache.Stats{ResidentBytes: c.limitBytes.Load()}
}

func (c *filledCache) SetLimit(limitBytes int64) { c.limitBytes.Store(limitBytes) }

func TestHeapAndCacheFollowAChangedLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	synctest.Test(t, func(t *testing.T) {
		const initialBytes = 2 << 30
		var limitBytes atomic.Int64
		var cache filledCache
		plan, logger := NewPlan(initialBytes), slog.New(slog.DiscardHandler)
		limiter := &Limiter{budgetBytes: plan.goHeapBytes, logger: logger}
		limiter.SetCache(&cache, plan)
		budget := Budget{configuredBytes: initialBytes, readLimitBytes: limitBytes.Load, logger: logger}
		go budget.FollowLimit(t.Context(), initialBytes, limiter.ApplyPlan)
		for _, expectedBytes := range []int64{512 << 20, initialBytes} {
			limitBytes.Store(expectedBytes / 4 * 5)
			time.Sleep(2 * memoryLimitCheckInterval)
			limiter.mutex.Lock()
			totalBytes := limiter.budgetBytes - limiter.loan.lentBytes + cache.limitBytes.Load()
			limiter.mutex.Unlock()
			if !pebbleengine.UsesGoHeap {
				totalBytes += NewPlan(expectedBytes).EngineBytes
			}
			if totalBytes > expectedBytes || totalBytes < expectedBytes*3/4 {
				t.Errorf("the heap and the caches may take %d bytes, expected nearly %d", totalBytes, expectedBytes)
			}
		}
	})
}
