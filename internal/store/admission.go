package store

import (
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/meta"
)

const (
	// requestOverheadBytes is the memory of a pending request apart from its keys and values.
	requestOverheadBytes = 512
	// maxStandingLatency is the write latency that counts as a queue if even the fastest write of an interval has it.
	// It is well above the longest round trip between regions.
	maxStandingLatency = 400 * time.Millisecond
	// minPendingLimitBytes keeps enough requests in progress for throughput to recover.
	minPendingLimitBytes = 2 << 20
)

// admission bounds the requests in progress by memory and, under overload, by the time that they would wait.
// A limit on memory alone lets the queue grow until every write in it times out with an unknown outcome.
type admission struct {
	pendingBytes, limitBytes atomic.Int64
	hasRefused               atomic.Bool

	// The writes acknowledged in this interval. Only the store's thread uses these.
	acknowledgedBytes int64
	lowestLatency     time.Duration
}

// admit reserves memory for a request until release. It is safe for concurrent use.
func (a *admission) admit(sizeBytes int64) bool {
	if a.pendingBytes.Add(sizeBytes) <= a.limitBytes.Load() {
		return true
	}
	a.release(sizeBytes)
	a.hasRefused.Store(true)
	return false
}

func (a *admission) release(sizeBytes int64) { a.pendingBytes.Add(-sizeBytes) }

func (a *admission) noteAcknowledgement(sizeBytes int64, latency time.Duration) {
	if a.acknowledgedBytes == 0 || latency < a.lowestLatency {
		a.lowestLatency = latency
	}
	a.acknowledgedBytes += sizeBytes
}

// updateLimit runs once per interval. From the first standing queue until nothing is refused any more,
// it admits only what the node has shown that it can acknowledge within maxStandingLatency.
func (a *admission) updateLimit(interval time.Duration, maxBytes int64) {
	isLimited := a.hasRefused.Swap(false) && a.limitBytes.Load() < maxBytes
	limitBytes := maxBytes
	if isLimited || a.acknowledgedBytes > 0 && a.lowestLatency > maxStandingLatency {
		limitBytes = min(max(a.acknowledgedBytes*int64(maxStandingLatency/time.Millisecond)/interval.Milliseconds(), minPendingLimitBytes), maxBytes)
	}
	a.limitBytes.Store(limitBytes)
	a.acknowledgedBytes = 0
}

func (s *Store) newOverloadedError() *meta.Error {
	return meta.NewError(meta.CodeOverloaded, "node %d has reached its limit of %d bytes of requests in progress", s.config.NodeID, s.admission.limitBytes.Load())
}
