package memory

import (
	"log/slog"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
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

// fixedResultStore ends every write with result.
type fixedResultStore struct {
	dataservice.Store
	result     *meta.Error
	writeCount int
}

func (s *fixedResultStore) StartWrites(calls []meta.WriteCall) {
	for _, call := range calls {
		s.writeCount++
		call.Fail(s.result)
	}
}

// countAdmittedWrites returns how many of 1,000 writes with a request ID reach a store that ends them with result.
func countAdmittedWrites(limiter *Limiter, result *meta.Error) int {
	store := &fixedResultStore{result: result}
	for range 1000 {
		limiter.WrapStore(store).StartWrites([]meta.WriteCall{{Write: meta.Write{Nonce: 1}, Callback: meta.NewWriteCallback(func(meta.WriteResult) {})}})
	}
	return store.writeCount
}

func TestOnlyWritesThatLeaveARecordCountTowardsTheRate(t *testing.T) {
	limiter := &Limiter{budgetBytes: 100 << 20}
	limiter.limitRequestsLocked(95 << 20)
	for code, expectedCount := range map[meta.Code]int{
		meta.CodeNotLeaseholder: 1000, meta.CodeUnavailable: 1000, meta.CodeConditionFailed: 568, meta.CodeOutcomeUnknown: 568,
	} {
		limiter.StartSecond()
		if writeCount := countAdmittedWrites(limiter, &meta.Error{Code: code}); writeCount != expectedCount {
			t.Errorf("%d writes that end with %s are admitted, expected %d", writeCount, code, expectedCount)
		}
	}
}

func TestShortMemoryLimitsRequestsAndWrites(t *testing.T) {
	const budgetBytes = 100 << 20
	limiter := &Limiter{budgetBytes: budgetBytes, logger: slog.New(slog.DiscardHandler)}
	pool := budget.NewPool(budgetBytes)
	limiter.AddRequestPool(pool)
	for _, test := range []struct {
		neededBytes                                  int64
		expectedRequestMebibytes, expectedWriteCount int
	}{
		{20 << 20, 6, 1000},
		{95 << 20, 1, 568},
		{500 << 20, 1, 568},
		{60 << 20, 3, 1000},
	} {
		limiter.limitRequestsLocked(test.neededBytes)
		limiter.StartSecond()
		// A connection gets a third of the pool's limit.
		share, requests := pool.NewShare(), []*budget.Reservation{}
		for request := new(share.NewReservation()); request.Reserve(1 << 20); request = new(share.NewReservation()) {
			requests = append(requests, request)
		}
		for _, request := range requests {
			request.Close()
		}
		requestMebibytes := len(requests)
		writeCount := countAdmittedWrites(limiter, nil)
		if requestMebibytes != test.expectedRequestMebibytes || writeCount != test.expectedWriteCount {
			t.Errorf("%d MiB of requests and %d writes are admitted, expected %+v", requestMebibytes, writeCount, test)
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
