package server

import (
	"bytes"
	"fmt"
	"log/slog"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestMemoryBudgetFitsTheLimit(t *testing.T) {
	for limitMiB, expectedMiB := range map[int64]int64{0: 2048, 8192: 2048, 2560: 2048, 1280: 1024, 384: 256, 100: 128} {
		var log bytes.Buffer
		budget := memoryBudget{configuredBytes: 2 << 30, readLimitBytes: func() int64 { return limitMiB << 20 }, logger: slog.New(slog.NewTextHandler(&log, nil))}
		if budgetMiB := budget.updateBytes() >> 20; budgetMiB != expectedMiB || strings.Contains(log.String(), "--memory") != (expectedMiB < 2048) {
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
		plan, logger := planMemory(initialBytes), slog.New(slog.DiscardHandler)
		limiter := &heapLimiter{budgetBytes: plan.goHeapBytes, logger: logger}
		limiter.setCacheLoan(plan.newCacheLoan(&cache))
		budget := memoryBudget{configuredBytes: initialBytes, readLimitBytes: limitBytes.Load, logger: logger}
		go budget.followLimit(t.Context(), initialBytes, limiter.applyPlan)
		for _, expectedBytes := range []int64{512 << 20, initialBytes} {
			limitBytes.Store(expectedBytes / 4 * 5)
			time.Sleep(2 * memoryLimitCheckInterval)
			limiter.mutex.Lock()
			totalBytes := limiter.budgetBytes - limiter.loan.lentBytes + cache.limitBytes.Load()
			limiter.mutex.Unlock()
			if !pebbleengine.UsesGoHeap {
				totalBytes += planMemory(expectedBytes).engineBytes
			}
			if totalBytes > expectedBytes || totalBytes < expectedBytes*3/4 {
				t.Errorf("the heap and the caches may take %d bytes, expected nearly %d", totalBytes, expectedBytes)
			}
		}
	})
}

func TestPoolsAndBlockCacheFollowAChangedLimit(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Setenv("GOMEMLIMIT", "off") // As in TestClientLimits.
	const initialBytes, descriptorCount, messageBytes = 2 << 30, 1 << 20, 1 << 20
	var limitBytes atomic.Int64
	var front *frontend
	applied := make(chan *storage, 1)
	n := limitedNode{testNode: newTestNode(t, func(config *Config) {
		config.MemoryBytes, config.descriptorCount, config.readMemoryLimit = initialBytes, descriptorCount, limitBytes.Load
		config.onMemoryPlan = func(resized *frontend, disks *storage) {
			front = resized
			applied <- disks
		}
	}).startNode()}
	requireValue(n.getAdmin().Init(newContext(t), &v1.InitRequest{ExpectedNodeCount: 1}))
	for _, expectedBytes := range []int64{512 << 20, initialBytes} {
		limitBytes.Store(expectedBytes / 4 * 5)
		disks, plan := <-applied, planMemory(expectedBytes)
		if cacheBytes := disks.engine.GetCacheLimitBytes(); cacheBytes != plan.engineBytes {
			t.Errorf("the block cache may take %d bytes, expected %d", cacheBytes, plan.engineBytes)
		}
		var messages []*budget.StreamReservation
		for stream := front.watchMemory.NewStream(budget.Consumer{GetProgress: limitBytes.Load}); ; {
			message := stream.NewSnapshotReservation()
			if !message.TryReserve(messageBytes) {
				break
			}
			messages = append(messages, message)
		}
		if expectedCount := plan.watchBytes / 2 / messageBytes; len(messages) != expectedCount {
			t.Errorf("the pool of watches holds %d snapshot pages, expected %d", len(messages), expectedCount)
		}
		for _, message := range messages {
			message.ReleaseBytes()
		}
		for _, pool := range []*budget.Pool{front.gatewayMemory, front.running.Load().data.GetMemory()} {
			for sizeBytes, isExpected := range map[int]bool{plan.clientBytes / 2: true, plan.clientBytes: false} {
				request := pool.NewShare().NewReservation()
				if isReserved := request.Reserve(sizeBytes); isReserved != isExpected {
					t.Errorf("Reserve(%d) has returned %t at a budget of %d bytes, expected %t", sizeBytes, isReserved, expectedBytes, isExpected)
				}
				request.Close()
			}
		}
		n.waitForMetric(fmt.Sprintf("\ntidemark_client_connection_limit %d\n", expectedBytes/memoryBytesPerConnection))
	}
}
