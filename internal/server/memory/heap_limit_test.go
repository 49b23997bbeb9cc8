package memory

import (
	"log/slog"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
)

// testTimeout bounds every wait. Only a failing test reaches it.
const testTimeout = 3 * time.Minute

func TestHeapLimitStaysAboveLiveHeap(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(math.MaxInt64)
	defer StartLimiter(Plan{goHeapBytes: 32 << 20}, slog.New(slog.DiscardHandler)).StopAdjusting()
	live := make([]byte, 128<<20)
	for deadline := time.Now().Add(testTimeout); debug.SetMemoryLimit(-1) < int64(len(live))*9/8; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatalf("the limit is %d bytes with %d live bytes", debug.SetMemoryLimit(-1), len(live))
		}
	}
	runtime.KeepAlive(live)
}

func TestShortMemoryLimitsRequestsAndWrites(t *testing.T) {
	const budgetBytes = 100 << 20
	limiter := &Limiter{budgetBytes: budgetBytes, logger: slog.New(slog.DiscardHandler)}
	pool := budget.NewPool(budgetBytes)
	limiter.AddRequestPool(pool)
	var writeRate int
	limiter.ObserveShortage(func(shortage *flowcontrol.Shortage) {
		if writeRate = 0; shortage != nil {
			writeRate = int(shortage.RecordsPerSecond)
		}
	})
	for _, test := range []struct {
		neededBytes                                 int64
		expectedRequestMebibytes, expectedWriteRate int
	}{
		{20 << 20, 6, 0},
		{95 << 20, 1, 568},
		{500 << 20, 1, 568},
		{60 << 20, 3, 0},
	} {
		limiter.limitRequestsLocked(test.neededBytes)
		// A connection gets a third of the pool's limit.
		share, requests := pool.NewShare(), []*budget.Reservation{}
		for request := new(share.NewReservation()); request.Reserve(1 << 20); request = new(share.NewReservation()) {
			requests = append(requests, request)
		}
		for _, request := range requests {
			request.Close()
		}
		requestMebibytes := len(requests)
		if requestMebibytes != test.expectedRequestMebibytes || writeRate != test.expectedWriteRate {
			t.Errorf("%d MiB of requests and %d writes a second (0 for any) are admitted, expected %+v", requestMebibytes, writeRate, test)
		}
	}
}

func TestMemoryPlanIncludesTheProgram(t *testing.T) {
	for totalBytes := int64(MinBudgetBytes); totalBytes < 1<<40; totalBytes += totalBytes / 8 {
		plan := NewPlan(totalBytes)
		plannedBytes := plan.goHeapBytes + plan.CacheBytes - plan.maxLoanBytes + textBytes
		if !pebbleengine.UsesGoHeap {
			plannedBytes += plan.EngineBytes
		}
		if plannedBytes > totalBytes || plan.goHeapBytes < totalBytes/4 {
			t.Fatalf("%+v takes %d of %d bytes", plan, plannedBytes, totalBytes)
		}
	}
}
