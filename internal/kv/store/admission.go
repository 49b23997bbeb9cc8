package store

import (
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// requestOverheadBytes is the memory of a pending request apart from its keys and values.
	requestOverheadBytes = 512
	// limitHoldTime bridges the intervals in which an overloaded node reads no requests, and so refuses none.
	limitHoldTime = 2 * time.Second
	// minPendingLimitBytes keeps enough requests in progress for throughput to recover.
	minPendingLimitBytes = 2 << 20
	// Requests of up to maxSmallRequestBytes always get 1/smallRequestDivisor of the limit, however many larger ones are in progress.
	maxSmallRequestBytes = 16 << 10
	smallRequestDivisor  = 16
)

// admission bounds the requests in progress by memory and, under overload, by the time that they would wait.
// A limit on memory alone lets the queue grow until every write in it times out with an unknown outcome.
type admission struct {
	pendingBytes, limitBytes atomic.Int64
	// largeBytes is the part of pendingBytes that is not in small requests.
	largeBytes atomic.Int64
	hasRefused atomic.Bool

	// The writes acknowledged in this interval. Only the store's thread uses these.
	acknowledged  throughputMeter
	lowestLatency time.Duration
	// standingLatency is the lowestLatency of the last interval that had writes, if that exceeded maxStandingLatency, and otherwise zero.
	standingLatency time.Duration
	limitedUntil    hlc.Instant
}

// reserveBytes reserves memory for a request until releaseBytes. It is safe for concurrent use.
func (a *admission) reserveBytes(sizeBytes int64) bool {
	isLarge := sizeBytes > maxSmallRequestBytes
	if isLarge {
		a.largeBytes.Add(sizeBytes)
	}
	pendingBytes, limitBytes := a.pendingBytes.Add(sizeBytes), a.limitBytes.Load()
	if pendingBytes <= limitBytes || !isLarge && pendingBytes-a.largeBytes.Load() <= limitBytes/smallRequestDivisor {
		return true
	}
	a.releaseBytes(sizeBytes)
	a.hasRefused.Store(true)
	return false
}

// admittedBytes sums the sizes of requests.
type admittedBytes struct{ totalBytes, largeBytes int64 }

func (b *admittedBytes) addRequest(sizeBytes int64) {
	if b.totalBytes += sizeBytes; sizeBytes > maxSmallRequestBytes {
		b.largeBytes += sizeBytes
	}
}

func (a *admission) releaseBytes(sizeBytes int64) {
	var released admittedBytes
	released.addRequest(sizeBytes)
	a.releaseAll(released)
}

func (a *admission) releaseAll(released admittedBytes) {
	a.pendingBytes.Add(-released.totalBytes)
	if released.largeBytes > 0 {
		a.largeBytes.Add(-released.largeBytes)
	}
}

func (a *admission) recordAcknowledgement(sizeBytes int64, latency time.Duration) {
	if a.acknowledged.intervalBytes == 0 || latency < a.lowestLatency {
		a.lowestLatency = latency
	}
	a.acknowledged.intervalBytes += sizeBytes
}

// isLimiting reports whether the node is overloaded, and so admits less than its memory would hold.
func (a *admission) isLimiting(now hlc.Instant) bool { return now < a.limitedUntil }

// updateLimit runs once per interval. From the time that a queue grows until
// limitHoldTime after the last refusal, it admits only what the node has shown that it can acknowledge within maxStandingLatency.
// A queue that shrinks is what a pause has left, and needs no refusal.
func (a *admission) updateLimit(now hlc.Instant, maxBytes int64) {
	hasAcknowledged := a.acknowledged.intervalBytes > 0
	a.acknowledged.finishInterval(now)
	isRefusing := a.hasRefused.Swap(false) && a.isLimiting(now)
	isGrowing := hasAcknowledged && a.standingLatency > 0 && a.lowestLatency >= a.standingLatency
	if hasAcknowledged {
		if a.standingLatency = 0; a.lowestLatency > maxStandingLatency {
			a.standingLatency = a.lowestLatency
		}
	}
	if isRefusing || isGrowing {
		a.limitedUntil = now.Add(limitHoldTime)
	}
	limitBytes := maxBytes
	if a.isLimiting(now) {
		limitBytes = min(max(a.acknowledged.averageBytes, minPendingLimitBytes), maxBytes)
	}
	a.limitBytes.Store(limitBytes)
}

func (s *Store) newOverloadedError() *meta.Error {
	return meta.NewError(meta.CodeOverloaded, "node %d has reached its limit of %d bytes of requests in progress", s.config.NodeID, s.admission.limitBytes.Load())
}
