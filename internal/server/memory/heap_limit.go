package memory

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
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
	// bytesPerWriteRate is the memory for one write a second. A node also follows the writes that its peers admit.
	bytesPerWriteRate = placement.VoterCount * requestRecordBytes * int64(meta.MaxNonceLifetime/time.Second)
	// staleSampleAge is when a node that is short of memory collects, to learn whether it still is.
	staleSampleAge = 10 * time.Second
)

// Limiter keeps the Go runtime's memory within a budget. It is safe for concurrent use.
//
// After each collection it sets the runtime's soft limit, and lets requests in progress have a part of the headroom
// that is left. When little is left, the store limits the rate of writes, since their records cannot be evicted.
// Nor can replicas and the directory. A limit below their size would make the collector run without pause,
// until the node misses its heartbeats, so they may exceed the budget.
type Limiter struct {
	logger  *slog.Logger
	checker shortageChecker

	mutex   sync.Mutex
	isShort bool
	// observeShortage may be nil.
	observeShortage func(*flowcontrol.Shortage)
	budgetBytes     int64
	requestPools    []*budget.Pool
	loan            cacheLoan
	// residentBytes is that of the Plan, or zero.
	residentBytes int64
	// nativeBytes is the decaying peak of measureNativeBytes, less the cache's loan. Single samples vary by 20 MiB.
	nativeBytes int64
	// neededBytes and adjustedAt are those of the last collection.
	neededBytes int64
	adjustedAt  time.Time
	hasWarned   bool
	isStopped   bool
}

// StartLimiter adjusts the limits after every collection, until StopAdjusting. With GOMEMLIMIT it does nothing.
func StartLimiter(plan Plan, logger *slog.Logger) *Limiter {
	limiter := &Limiter{budgetBytes: plan.goHeapBytes, residentBytes: plan.residentBytes, logger: logger, isStopped: os.Getenv("GOMEMLIMIT") != ""}
	limiter.checker.collectGarbage = runtime.GC
	limiter.handleCollection()
	return limiter
}

// StopAdjusting leaves the limits at their current values.
func (l *Limiter) StopAdjusting() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isStopped = true
}

// AddRequestPool makes the soft limit of pool follow the heap's headroom. It starts at that of an empty heap.
func (l *Limiter) AddRequestPool(pool *budget.Pool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isStopped {
		pool.SetSoftLimit(int(l.budgetBytes) / requestCopyCount)
	}
	l.requestPools = append(l.requestPools, pool)
}

// ObserveShortage replaces the function that is told of a shortage, or with nil of its absence, after each collection.
func (l *Limiter) ObserveShortage(observe func(*flowcontrol.Shortage)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.observeShortage = observe
}

func (l *Limiter) handleCollection() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopped {
		return
	}
	l.nativeBytes = max(measureNativeBytes()-l.loan.lentBytes, l.nativeBytes-l.nativeBytes/1024)
	l.neededBytes, l.adjustedAt = measureNeededBytes(), time.Now()
	l.applyLimitsLocked()
	// The next collection finds this object unreachable. A pointer keeps it out of the allocator's shared tiny blocks.
	runtime.AddCleanup(new(*Limiter), (*Limiter).handleCollection, l)
}

func (l *Limiter) applyLimitsLocked() {
	l.loan.adjustLoan(l.budgetBytes, l.neededBytes)
	debug.SetMemoryLimit(max(getGarbageLimit(l.budgetBytes-l.loan.lentBytes, l.residentBytes, l.nativeBytes+l.loan.lentBytes), l.neededBytes))
	l.limitRequestsLocked(l.neededBytes)
}

// SetCache replaces the cache that may borrow from the budget, and gives it its share of plan.
func (l *Limiter) SetCache(cache ResizableCache, plan Plan) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.loan = plan.newCacheLoan(cache)
	cache.SetLimit(l.loan.ownBytes)
}

// ApplyPlan changes the budget and the size of the cache.
func (l *Limiter) ApplyPlan(plan Plan) {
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

func (l *Limiter) limitRequestsLocked(neededBytes int64) {
	capacityBytes := l.budgetBytes - neededBytes
	l.isShort = capacityBytes < l.getRecordReserveBytes()
	l.checker.setShort(l.isShort)
	var shortage *budget.Shortage
	var writeShortage *flowcontrol.Shortage
	if l.isShort {
		writeShortage = &flowcontrol.Shortage{RecordsPerSecond: l.getRecordReserveBytes() / bytesPerWriteRate, Recheck: l.checker.recheckShortage}
		shortage = &budget.Shortage{MaxRequestBytes: (capacityBytes + l.residentBytes/toleranceDivisor) / writeCopyCount, OnRefusal: l.checker.recheckShortage}
	}
	if l.observeShortage != nil {
		l.observeShortage(writeShortage)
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
func (l *Limiter) getRecordReserveBytes() int64 { return l.budgetBytes / 8 }

// StartSecond is called about once a second.
func (l *Limiter) StartSecond() {
	l.mutex.Lock()
	l.loan.decayPeak()
	isStale := l.isShort && time.Since(l.adjustedAt) > staleSampleAge
	l.mutex.Unlock()
	if l.ExtendCacheLoan(); isStale {
		runtime.GC()
	}
}

// ExtendCacheLoan follows the cache, which grows without any collection.
func (l *Limiter) ExtendCacheLoan() {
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
