package server

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
)

const (
	// minGarbageBytes is the least that the heap may grow between two collections.
	minGarbageBytes = 8 << 20
	// requestCopyCount is about how many times its charge a request takes, in buffers that no budget counts.
	requestCopyCount = 4
	// A large write takes up to writeCopyCount times its size on a node that is its gateway and its leaseholder.
	// In a shortage, that must fit into the headroom and 1/toleranceDivisor of the memory, by which a node may exceed --memory.
	writeCopyCount, toleranceDivisor = 10, 4
	// minRequestBytes of requests are admitted however short memory is.
	minRequestBytes = 4 << 20
	// requestRecordBytes bounds what a write with a nonce leaves on each replica for meta.MaxNonceLifetime, an index entry included.
	requestRecordBytes = 128
	// staleSampleAge is when a node that is short of memory collects, to learn whether it still is.
	staleSampleAge = 10 * time.Second
)

// heapLimiter keeps the Go runtime's memory within a budget. It is safe for concurrent use.
//
// After each collection it sets the runtime's soft limit, and lets requests in progress have a part of the headroom
// that is left. When little is left, it holds writes for a moment, and then limits their rate, since their records cannot be evicted.
// Nor can replicas and the directory. A limit below their size would make the collector run without pause,
// until the node misses its heartbeats, so they may exceed the budget.
type heapLimiter struct {
	logger  *slog.Logger
	isShort atomic.Bool
	// writeAllowance is the number of writes left for this second, while isShort.
	writeAllowance atomic.Int64
	held           heldWrites

	mutex        sync.Mutex
	budgetBytes  int64
	requestPools []*budget.Pool
	loan         cacheLoan
	// residentBytes is that of the memoryPlan, or zero.
	residentBytes int64
	// nativeBytes is the decaying peak of measureNativeBytes, less the cache's loan. Single samples vary by 20 MiB.
	nativeBytes int64
	// neededBytes and adjustedAt are those of the last collection.
	neededBytes int64
	adjustedAt  time.Time
	hasWarned   bool
	isStopped   bool
}

// startHeapLimiter adjusts the limits after every collection, until stopAdjusting. With GOMEMLIMIT it does nothing.
func startHeapLimiter(plan memoryPlan, logger *slog.Logger) *heapLimiter {
	limiter := &heapLimiter{budgetBytes: plan.goHeapBytes, residentBytes: plan.residentBytes, logger: logger, isStopped: os.Getenv("GOMEMLIMIT") != ""}
	limiter.held.collectGarbage = runtime.GC
	limiter.handleCollection()
	return limiter
}

func (l *heapLimiter) stopAdjusting() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isStopped = true
}

// addRequestPool makes the soft limit of pool follow the heap's headroom. It starts at that of an empty heap.
func (l *heapLimiter) addRequestPool(pool *budget.Pool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isStopped {
		pool.SetSoftLimit(int(l.budgetBytes) / requestCopyCount)
	}
	l.requestPools = append(l.requestPools, pool)
}

func (l *heapLimiter) handleCollection() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopped {
		return
	}
	l.nativeBytes = max(measureNativeBytes()-l.loan.lentBytes, l.nativeBytes-l.nativeBytes/1024)
	l.neededBytes, l.adjustedAt = measureNeededBytes(), time.Now()
	l.applyLimitsLocked()
	l.held.setShort(l.isShort.Load())
	// The next collection finds this object unreachable. A pointer keeps it out of the allocator's shared tiny blocks.
	runtime.AddCleanup(new(*heapLimiter), (*heapLimiter).handleCollection, l)
}

func (l *heapLimiter) applyLimitsLocked() {
	l.loan.adjustLoan(l.budgetBytes, l.neededBytes)
	debug.SetMemoryLimit(max(getGarbageLimit(l.budgetBytes-l.loan.lentBytes, l.residentBytes, l.nativeBytes+l.loan.lentBytes), l.neededBytes))
	l.limitRequestsLocked(l.neededBytes)
}

// setCacheLoan replaces the cache that may borrow from the budget.
func (l *heapLimiter) setCacheLoan(loan cacheLoan) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.loan = loan
	loan.cache.SetLimit(loan.ownBytes)
}

// applyPlan changes the budget and the size of the cache.
func (l *heapLimiter) applyPlan(plan memoryPlan) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.budgetBytes, l.residentBytes, l.nativeBytes, l.hasWarned = plan.goHeapBytes, plan.residentBytes, 0, false
	if cache := l.loan.cache; cache != nil {
		l.loan = plan.newCacheLoan(cache)
		if l.isStopped {
			cache.SetLimit(l.loan.ownBytes)
		}
	}
	if !l.isStopped {
		l.applyLimitsLocked()
	}
}

func (l *heapLimiter) limitRequestsLocked(neededBytes int64) {
	capacityBytes := l.budgetBytes - neededBytes
	l.isShort.Store(capacityBytes < l.getRecordReserveBytes())
	var shortage *budget.Shortage
	if l.isShort.Load() {
		shortage = &budget.Shortage{MaxRequestBytes: (capacityBytes + l.residentBytes/toleranceDivisor) / writeCopyCount, OnRefusal: l.held.recheckShortage}
	}
	// The requests in progress are part of neededBytes, with their copies.
	for _, pool := range l.requestPools {
		pool.SetShortage(shortage)
		pool.SetSoftLimit(max(int(capacityBytes-l.loan.lentBytes)/requestCopyCount+pool.GetLimitedBytes(), minRequestBytes))
	}
	if capacityBytes < 0 && !l.hasWarned {
		l.hasWarned = true
		l.logger.Warn("the node uses more than --memory; raise it", "needed_heap_bytes", neededBytes, "heap_budget_bytes", l.budgetBytes)
	}
}

// getRecordReserveBytes returns the headroom that the records of the writes admitted while isShort can fill.
func (l *heapLimiter) getRecordReserveBytes() int64 { return l.budgetBytes / 8 }

// codesWithoutRecord are the errors that do not count towards the rate of writes. During a failover, each waiting
// write gets several a second.
var codesWithoutRecord = []meta.Code{
	meta.CodeNotLeaseholder, meta.CodeNoLocalReplica, meta.CodeRangeMismatch, meta.CodeUnavailable, meta.CodeOverloaded,
}

// limitedStore asks a heapLimiter about the writes that leave a request record.
type limitedStore struct {
	dataservice.Store
	limiter *heapLimiter
}

func (l *heapLimiter) wrapStore(store dataservice.Store) dataservice.Store {
	return &limitedStore{Store: store, limiter: l}
}

func (s *limitedStore) StartWrites(calls []meta.WriteCall) {
	if !s.limiter.isShort.Load() {
		s.Store.StartWrites(calls)
		return
	}
	for i, call := range calls {
		if call.Nonce == 0 {
			s.Store.StartWrites(calls[i : i+1])
			continue
		}
		// The limiter may hold the write, but only its key must outlast its start.
		write, key, original := call.Clone(), slices.Clone(call.Key), call.Callback
		deliver := func(result meta.WriteResult, err *meta.Error) {
			result.Callback, result.Err, result.Key = original, err, key
			result.Deliver()
		}
		limitWrite(s.limiter, deliver, func(finish func(meta.WriteResult, *meta.Error)) {
			callback := meta.NewWriteCallback(func(result meta.WriteResult) { finish(result, result.Err) })
			s.Store.StartWrites([]meta.WriteCall{{RangeID: call.RangeID, Write: *write, Callback: callback}})
		})
	}
}

// ExecuteStep never delays a query or a decision, which frees memory.
func (s *limitedStore) ExecuteStep(rangeID meta.RangeID, request *meta.StepRequest, done func(meta.Vote, *meta.Error)) {
	if !s.limiter.isShort.Load() || !request.HasPart() {
		s.Store.ExecuteStep(rangeID, request, done)
		return
	}
	limitWrite(s.limiter, done, func(finish func(meta.Vote, *meta.Error)) { s.Store.ExecuteStep(rangeID, request, finish) })
}

// limitWrite starts, holds or refuses a write whose result stays in memory.
func limitWrite[Result any](l *heapLimiter, done func(Result, *meta.Error), start func(finish func(Result, *meta.Error))) {
	if !l.isShort.Load() {
		start(done)
		return
	}
	if l.held.tryHold(func() { limitWrite(l, done, start) }) {
		return
	}
	finish := func(result Result, err *meta.Error) {
		if err != nil && slices.Contains(codesWithoutRecord, err.Code) {
			l.writeAllowance.Add(1)
		}
		done(result, err)
	}
	if l.writeAllowance.Add(-1) < 0 {
		l.held.recheckShortage()
		var none Result
		finish(none, meta.NewOverloadedError(meta.ReasonMemory, "the node limits its rate of writes, because it has nearly reached --memory"))
		return
	}
	start(finish)
}

// startSecond is called about once a second.
func (l *heapLimiter) startSecond() {
	// A node also follows the writes that its peers admit.
	const bytesPerWriteRate = placement.VoterCount * requestRecordBytes * int64(meta.MaxNonceLifetime/time.Second)
	l.mutex.Lock()
	l.writeAllowance.Store(l.getRecordReserveBytes() / bytesPerWriteRate)
	l.loan.decayPeak()
	isStale := l.isShort.Load() && time.Since(l.adjustedAt) > staleSampleAge
	l.mutex.Unlock()
	if l.extendCacheLoan(); isStale {
		runtime.GC()
	}
}

// extendCacheLoan follows the cache, which grows without any collection.
func (l *heapLimiter) extendCacheLoan() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.loan.maxBytes > 0 && !l.isStopped {
		l.applyLimitsLocked()
	}
}

// measureNeededBytes returns the lowest soft limit at which the collector takes a bounded share of the CPU time.
// A collection costs as much as it scans, so the headroom for garbage follows that, not the live heap.
func measureNeededBytes() int64 {
	liveBytes, scannedBytes := readMetrics("/gc/heap/live:bytes"), readMetrics("/gc/scan/total:bytes")
	// Stacks, the runtime's own structures and fragmentation count towards the limit too.
	overheadBytes := readMetrics("/memory/classes/total:bytes",
		"/memory/classes/heap/released:bytes", "/memory/classes/heap/free:bytes", "/memory/classes/heap/objects:bytes")
	return liveBytes + overheadBytes + max(min(scannedBytes, liveBytes)*3/4, liveBytes/8, minGarbageBytes)
}

// readMetrics returns a metric of the runtime, less the others, all of one instant.
func readMetrics(name string, subtractedNames ...string) int64 {
	samples := []metrics.Sample{{Name: name}}
	for _, subtracted := range subtractedNames {
		samples = append(samples, metrics.Sample{Name: subtracted})
	}
	metrics.Read(samples)
	value := samples[0].Value.Uint64()
	for _, sample := range samples[1:] {
		value -= sample.Value.Uint64()
	}
	return int64(value)
}
