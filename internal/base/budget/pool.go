package budget

import (
	"sync"
	"sync/atomic"
)

// GuaranteedBytes is what the small requests of each connection may hold in each class, however full the pool
// or the connection is. A request is small while it holds no more than that.
const GuaranteedBytes = 32 << 10

// smallPoolDivisor gives the part of a pool's limit that small requests divide among themselves, whatever the large ones hold.
const smallPoolDivisor = 8

// oversizedDivisor gives the part of their free memory that each of several oversized requests may hold.
const oversizedDivisor = 4

// class separates the requests that wait for a leaseholder from the others. Each class has the pool's whole limit,
// so that an unreachable leaseholder cannot stop follower reads.
type class uint8

const (
	classImmediate class = iota
	classWaiting
	classCount
)

// getMaxBytes returns how much one connection may hold if that leaves freeBytes of the class.
// The client decides how long it holds an immediate request, so it gets less than it leaves to the others.
// The node ends a waiting request by itself.
func (c class) getMaxBytes(freeBytes int64) int64 {
	if c == classWaiting {
		return 4 * freeBytes
	}
	return freeBytes / 2
}

// Pool divides the memory of requests and replies among connections. It is safe for concurrent use.
//
// A connection's limit is proportional to the memory that is free (Choudhury and Hahne's dynamic threshold), so no number
// of connections fills the pool. A connection's main request may be oversized: it is outside these limits, so that a node
// with little memory serves the largest requests one after another, and they displace no small ones.
type Pool struct {
	limitBytes     atomic.Int64
	softLimitBytes atomic.Int64
	usedBytes      [classCount]atomic.Int64
	// largeBytes is the part of usedBytes that is not in small requests.
	largeBytes     [classCount]atomic.Int64
	oversizedBytes atomic.Int64
	// oversizedWaitingBytes is the part of oversizedBytes that is in classWaiting.
	oversizedWaitingBytes atomic.Int64
	// shortage is nil unless the heap is short of memory.
	shortage atomic.Pointer[Shortage]
	// oversizedMutex serializes the growth of oversizedBytes.
	oversizedMutex sync.Mutex
	hasOversized   atomic.Bool
	isContended    atomic.Bool
	// waitingShareCount is the number of shares that hold bytes of classWaiting.
	waitingShareCount atomic.Int64
	// scanCount is the number of scans between BeginRead and EndRead.
	scanCount atomic.Int64
	// firstRowSizes is from the latest replies that were the first of their connections.
	firstRowSizes rowSizes
	// released has a token after a large request has released memory.
	released chan struct{}
}

// NewPool returns a pool in which each class holds up to limitBytes, a connection up to a third of that,
// and the oversized requests up to three quarters, which holds the largest get in base64 at a --memory of 1 GiB.
func NewPool(limitBytes int) *Pool {
	p := &Pool{released: make(chan struct{}, 1)}
	p.SetLimit(limitBytes)
	return p
}

// SetLimit replaces the limitBytes of NewPool for later reservations, and resets the soft limit to it.
func (p *Pool) SetLimit(limitBytes int) {
	p.limitBytes.Store(int64(limitBytes))
	p.SetSoftLimit(limitBytes)
}

// SetSoftLimit lowers the limit of each class to byteCount. Only one oversized request that waits for a leaseholder may exceed it.
func (p *Pool) SetSoftLimit(byteCount int) {
	p.softLimitBytes.Store(min(int64(byteCount), p.limitBytes.Load()))
}

// Shortage bounds even the one waiting request that may exceed the soft limit, while the heap still holds the copies of earlier writes.
type Shortage struct {
	MaxRequestBytes int64
	// OnRefusal follows the refusal of a larger request. It must not block.
	OnRefusal func()
}

// SetShortage begins or changes a shortage, or ends it if shortage is nil.
func (p *Pool) SetShortage(shortage *Shortage) { p.shortage.Store(shortage) }

// GetUsedBytes returns the sum of all reservations.
func (p *Pool) GetUsedBytes() int {
	return int(p.usedBytes[classImmediate].Load() + p.usedBytes[classWaiting].Load() + p.oversizedBytes.Load())
}

// GetLimitedBytes returns GetUsedBytes, less the oversized requests that wait for a leaseholder, which may be beyond the soft limit.
func (p *Pool) GetLimitedBytes() int { return p.GetUsedBytes() - int(p.oversizedWaitingBytes.Load()) }

// TakeContention reports whether, since the previous call, a request was refused because of other connections.
func (p *Pool) TakeContention() bool { return p.isContended.Swap(false) }

// Share is one connection's part of a Pool. It is safe for concurrent use.
type Share struct {
	pool *Pool
	// usedBytes and largeBytes are parts of the pool's.
	usedBytes, largeBytes [classCount]atomic.Int64
	oversizedBytes        atomic.Int64
	rowSizes              rowSizes
}

// NewShare returns an empty share.
func (p *Pool) NewShare() *Share { return &Share{pool: p} }

// GetPool returns the pool of which s is a part.
func (s *Share) GetPool() *Pool { return s.pool }

// GetUsedBytes returns the sum of the connection's reservations.
func (s *Share) GetUsedBytes() int {
	return int(s.usedBytes[classImmediate].Load() + s.usedBytes[classWaiting].Load() + s.oversizedBytes.Load())
}

// reserveBytes checks before it adds, so that a refused large request never makes another fail.
func (s *Share) reserveBytes(c class, byteCount int64, isSmall bool) bool {
	for total := &s.pool.usedBytes[c]; ; {
		totalBytes, shareBytes := total.Load(), s.usedBytes[c].Load()+byteCount
		freeBytes := s.pool.softLimitBytes.Load() - totalBytes - byteCount
		if shareBytes > min(c.getMaxBytes(freeBytes), s.pool.limitBytes.Load()/3) && (!isSmall || !s.admitsSmallBytes(c, shareBytes, totalBytes+byteCount)) {
			return false
		}
		if total.CompareAndSwap(totalBytes, totalBytes+byteCount) {
			s.addBytes(c, byteCount)
			return true
		}
	}
}

// admitsSmallBytes ignores other connections' large requests, whose clients may have stalled.
func (s *Share) admitsSmallBytes(c class, shareBytes, totalBytes int64) bool {
	limitBytes := min(s.pool.limitBytes.Load()/smallPoolDivisor, s.pool.softLimitBytes.Load())
	freeBytes := limitBytes - (totalBytes - s.pool.largeBytes[c].Load())
	return shareBytes-s.largeBytes[c].Load() <= GuaranteedBytes || shareBytes <= c.getMaxBytes(freeBytes)
}
