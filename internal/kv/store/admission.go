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
	*environment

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
func (ad *admission) reserveBytes(sizeBytes int64) bool {
	isLarge := sizeBytes > maxSmallRequestBytes
	if isLarge {
		ad.largeBytes.Add(sizeBytes)
	}
	pendingBytes, limitBytes := ad.pendingBytes.Add(sizeBytes), ad.limitBytes.Load()
	if pendingBytes <= limitBytes || !isLarge && pendingBytes-ad.largeBytes.Load() <= limitBytes/smallRequestDivisor {
		return true
	}
	ad.releaseBytes(sizeBytes)
	ad.hasRefused.Store(true)
	return false
}

// admittedBytes sums the sizes of requests.
type admittedBytes struct{ totalBytes, largeBytes int64 }

func (b *admittedBytes) addRequest(sizeBytes int64) {
	if b.totalBytes += sizeBytes; sizeBytes > maxSmallRequestBytes {
		b.largeBytes += sizeBytes
	}
}

func (ad *admission) releaseBytes(sizeBytes int64) {
	var released admittedBytes
	released.addRequest(sizeBytes)
	ad.releaseAll(released)
}

func (ad *admission) releaseAll(released admittedBytes) {
	ad.pendingBytes.Add(-released.totalBytes)
	if released.largeBytes > 0 {
		ad.largeBytes.Add(-released.largeBytes)
	}
}

func (ad *admission) recordAcknowledgement(sizeBytes int64, latency time.Duration) {
	if ad.acknowledged.intervalBytes == 0 || latency < ad.lowestLatency {
		ad.lowestLatency = latency
	}
	ad.acknowledged.intervalBytes += sizeBytes
}

// isLimiting reports whether the node is overloaded, and so admits less than its memory would hold.
func (ad *admission) isLimiting(now hlc.Instant) bool { return now < ad.limitedUntil }

// updateLimit runs once per interval. From the time that a queue grows until
// limitHoldTime after the last rejection, it admits only what the node has shown that it can acknowledge within maxStandingLatency.
// A queue that shrinks is what a pause has left, and needs no rejection.
func (ad *admission) updateLimit(now hlc.Instant, maxBytes int64) {
	hasAcknowledged := ad.acknowledged.intervalBytes > 0
	ad.acknowledged.finishInterval(now)
	isRefusing := ad.hasRefused.Swap(false) && ad.isLimiting(now)
	isGrowing := hasAcknowledged && ad.standingLatency > 0 && ad.lowestLatency >= ad.standingLatency
	if hasAcknowledged {
		if ad.standingLatency = 0; ad.lowestLatency > maxStandingLatency {
			ad.standingLatency = ad.lowestLatency
		}
	}
	if isRefusing || isGrowing {
		ad.limitedUntil = now.Add(limitHoldTime)
	}
	limitBytes := maxBytes
	if ad.isLimiting(now) {
		limitBytes = min(max(ad.acknowledged.averageBytes, minPendingLimitBytes), maxBytes)
	}
	ad.limitBytes.Store(limitBytes)
}

func (ad *admission) newOverloadedError() *meta.Error {
	return meta.NewError(meta.CodeOverloaded, "node %d has reached its limit of %d bytes of requests in progress", ad.config.NodeID, ad.limitBytes.Load())
}
