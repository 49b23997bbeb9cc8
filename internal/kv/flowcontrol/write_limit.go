package flowcontrol

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// limitHoldTime bridges the intervals in which an overloaded node reads no requests, and so refuses none.
	limitHoldTime = 2 * time.Second
	// minPendingLimitBytes keeps enough requests in progress for throughput to recover.
	minPendingLimitBytes = 2 << 20
	// A node that needs over maxDrainTime for those admits only the small requests that it acknowledges in that time, or minSlowLimitBytes.
	maxDrainTime      = 1500 * time.Millisecond
	minSlowLimitBytes = 256 << 10
)

// writeLimit computes the limit of ClassWrite.
type writeLimit struct {
	// The writes acknowledged in this interval.
	acknowledged  throughputMeter
	lowestLatency time.Duration
	// standingLatency is the lowestLatency of the last interval that had writes, if that exceeded maxStandingLatency, and otherwise zero.
	standingLatency time.Duration
	limitedUntil    hlc.Instant
	// drainedBytes is a moving sum of what was acknowledged in maxDrainTime.
	drainedBytes float64
	// standingBytes is the usedBytes of the last interval that had writes.
	standingBytes int64
}

// RecordAcknowledgement counts a write that is answered after latency.
func (c *Controller) RecordAcknowledgement(sizeBytes int64, latency time.Duration) {
	l := &c.writes
	if l.acknowledged.intervalBytes == 0 || latency < l.lowestLatency {
		l.lowestLatency = latency
	}
	l.acknowledged.intervalBytes += sizeBytes
}

// IsLimiting reports whether the node is overloaded, and so admits fewer writes than its memory would hold.
func (c *Controller) IsLimiting(now hlc.Instant) bool { return now < c.writes.limitedUntil }

// updateLimit admits only what the node has shown that it can acknowledge within maxStandingLatency, from the time that a queue grows
// until limitHoldTime after the last refusal. A queue that shrinks is what a pause or one batch has left, and needs no refusal.
func (l *writeLimit) updateLimit(class *classState, now hlc.Instant, maxBytes int64) {
	hasAcknowledged := l.acknowledged.intervalBytes > 0
	pendingBytes, hasRefused := class.usedBytes.Load(), class.hasRefused.Swap(false)
	isDraining := !hasRefused && l.standingBytes-pendingBytes > l.acknowledged.intervalBytes/2
	elapsed := now.Sub(l.acknowledged.updatedAt)
	l.drainedBytes = (l.drainedBytes + float64(l.acknowledged.intervalBytes)) * maxDrainTime.Seconds() / (maxDrainTime + elapsed).Seconds()
	l.acknowledged.finishInterval(now)
	isGrowing := hasAcknowledged && !isDraining && l.standingLatency > 0 && l.lowestLatency >= l.standingLatency
	if hasAcknowledged {
		l.standingBytes = pendingBytes
		if l.standingLatency = 0; l.lowestLatency > maxStandingLatency {
			l.standingLatency = l.lowestLatency
		}
	}
	if hasRefused && now < l.limitedUntil || isGrowing {
		l.limitedUntil = now.Add(limitHoldTime)
	}
	limitBytes, smallLimitBytes := maxBytes, maxBytes
	if now < l.limitedUntil {
		limitBytes = min(max(l.acknowledged.averageBytes, minPendingLimitBytes), maxBytes)
		smallLimitBytes = max(l.acknowledged.averageBytes, int64(l.drainedBytes), minSlowLimitBytes)
	}
	bytesPerSecond := max(float64(l.acknowledged.averageBytes)/maxStandingLatency.Seconds(), l.drainedBytes/maxDrainTime.Seconds())
	class.setLimits(limitBytes, smallLimitBytes, int64(bytesPerSecond))
}
