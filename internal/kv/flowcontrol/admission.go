// Package flowcontrol limits the work that a node accepts. Admission bounds the requests in progress, and Window
// the writes that are proposed and not yet replicated (journal/overload.md). It does no I/O.
package flowcontrol

import (
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// RequestOverheadBytes is the memory of a pending request apart from its keys and values.
	RequestOverheadBytes = 512
	// limitHoldTime bridges the intervals in which an overloaded node reads no requests, and so rejects none.
	limitHoldTime = 2 * time.Second
	// minPendingLimitBytes keeps enough requests in progress for throughput to recover.
	minPendingLimitBytes = 2 << 20
	// A node that needs over maxDrainTime for those admits only the small requests that it acknowledges in that time, or minSlowLimitBytes.
	maxDrainTime      = 1500 * time.Millisecond
	minSlowLimitBytes = 256 << 10
	// Requests of up to maxSmallRequestBytes always get 1/smallRequestDivisor of the limit, however many larger ones are in progress.
	maxSmallRequestBytes = 16 << 10
	smallRequestDivisor  = 16
)

var (
	errDiskBusy     = meta.NewOverloadedError(meta.ReasonStorage, "the writes of this node exceed what its disk can sync")
	errTooManyReads = meta.NewOverloadedError(meta.ReasonReads, "too many reads wait for the leaseholder to close a timestamp")
)

// Admission bounds the requests in progress by memory and, under overload, by the time that they would wait.
// A limit on memory alone lets the queue grow until every write in it times out with an unknown outcome.
type Admission struct {
	pendingBytes, limitBytes atomic.Int64
	// smallLimitBytes also applies to small requests. It is below limitBytes only on a very slow node.
	smallLimitBytes atomic.Int64
	// largeBytes is the part of pendingBytes that is not in small requests.
	largeBytes atomic.Int64
	// readBytes is no part of pendingBytes.
	readBytes   atomic.Int64
	hasRejected atomic.Bool
	attempts    AttemptVerdicts
	// bytesPerSecond is the rate of acknowledgements. All rejections of one interval share refusal, which is nil before the first.
	bytesPerSecond atomic.Int64
	refusal        atomic.Pointer[meta.Error]

	// The writes acknowledged in this interval. Only the store's thread uses these.
	acknowledged  throughputMeter
	lowestLatency time.Duration
	// standingLatency is the lowestLatency of the last interval that had writes, if that exceeded maxStandingLatency, and otherwise zero.
	standingLatency time.Duration
	limitedUntil    hlc.Instant
	// drainedBytes is a moving sum of what was acknowledged in maxDrainTime.
	drainedBytes float64
	// standingBytes is the pendingBytes of the last interval that had writes.
	standingBytes int64
}

// SetLimit sets the limit until the next UpdateLimit. The zero Admission admits nothing.
func (a *Admission) SetLimit(limitBytes int64) {
	a.limitBytes.Store(limitBytes)
	a.smallLimitBytes.Store(limitBytes)
}

// GetPendingBytes returns the size of the requests in progress. It is safe for concurrent use.
func (a *Admission) GetPendingBytes() int64 { return a.pendingBytes.Load() + a.readBytes.Load() }

// ReserveBytes reserves memory for a request until ReleaseBytes. It is safe for concurrent use.
func (a *Admission) ReserveBytes(sizeBytes int64) bool {
	isLarge := sizeBytes > maxSmallRequestBytes
	if isLarge {
		a.largeBytes.Add(sizeBytes)
	}
	pendingBytes, limitBytes := a.pendingBytes.Add(sizeBytes), a.limitBytes.Load()
	smallPartBytes := limitBytes / smallRequestDivisor
	if !isLarge {
		limitBytes = min(limitBytes, a.smallLimitBytes.Load())
	}
	if pendingBytes <= limitBytes || !isLarge && pendingBytes-a.largeBytes.Load() <= smallPartBytes {
		return true
	}
	a.ReleaseBytes(sizeBytes)
	a.hasRejected.Store(true)
	return false
}

// AdmitRequest is ReserveBytes, but never refuses the request of a connection that is below its fair share. It is safe for concurrent use.
func (a *Admission) AdmitRequest(sizeBytes int64, isBelowFairShare bool) bool {
	if !isBelowFairShare {
		return a.ReserveBytes(sizeBytes)
	}
	if sizeBytes > maxSmallRequestBytes {
		a.largeBytes.Add(sizeBytes)
	}
	a.pendingBytes.Add(sizeBytes)
	return true
}

// AdmitRead reserves sizeBytes for a read that waits for its leaseholder, until ReleaseRead, or returns a refusal.
// Reads have a limit as large as that of writes, and apart from it. When followers lag, far more reads than writes arrive.
// It is safe for concurrent use.
func (a *Admission) AdmitRead(sizeBytes int64, isBelowFairShare bool) *meta.Error {
	if a.readBytes.Add(sizeBytes) <= a.limitBytes.Load() || isBelowFairShare {
		return nil
	}
	a.ReleaseRead(sizeBytes)
	return errTooManyReads
}

// ReleaseRead is safe for concurrent use.
func (a *Admission) ReleaseRead(sizeBytes int64) { a.readBytes.Add(-sizeBytes) }

// IsHalfFull reports whether the reads or the writes hold half of their limit. It is safe for concurrent use.
func (a *Admission) IsHalfFull(isRead bool) bool {
	if isRead {
		return 2*a.readBytes.Load() > a.limitBytes.Load()
	}
	return 2*a.pendingBytes.Load() > min(a.limitBytes.Load(), a.smallLimitBytes.Load())
}

// AdmitPart is AdmitRequest for a step of a transaction. It is safe for concurrent use.
func (a *Admission) AdmitPart(step *meta.Step, sizeBytes int64, isExempt bool, now hlc.Instant) bool {
	if !IsWide(step) {
		return a.AdmitRequest(sizeBytes, isExempt)
	}
	// A part of any size is admitted while the node is idle, and the attempt's further parts follow it.
	if !a.attempts.JudgePart(step, isExempt || a.pendingBytes.Load() < a.limitBytes.Load(), now) && !isExempt {
		a.hasRejected.Store(true)
		return false
	}
	return a.AdmitRequest(sizeBytes, true)
}

// HasRepeatCapacity reports whether a write of unknown outcome is exempt from the limit, which such writes may double.
// A refusal settles a first attempt, but not a repeat. It is safe for concurrent use.
func (a *Admission) HasRepeatCapacity(sizeBytes int64) bool {
	limitBytes := a.limitBytes.Load()
	if sizeBytes <= maxSmallRequestBytes {
		limitBytes = min(limitBytes, a.smallLimitBytes.Load())
	}
	return a.pendingBytes.Load()+sizeBytes <= 2*limitBytes
}

// Reservations sums the sizes of requests.
type Reservations struct{ totalBytes, largeBytes int64 }

// AddRequest adds the size of one request.
func (b *Reservations) AddRequest(sizeBytes int64) {
	if b.totalBytes += sizeBytes; sizeBytes > maxSmallRequestBytes {
		b.largeBytes += sizeBytes
	}
}

// ReleaseBytes ends one reservation. It is safe for concurrent use.
func (a *Admission) ReleaseBytes(sizeBytes int64) {
	var released Reservations
	released.AddRequest(sizeBytes)
	a.ReleaseAll(released)
}

// ReleaseAll ends many reservations at the cost of one. It is safe for concurrent use.
func (a *Admission) ReleaseAll(released Reservations) {
	a.pendingBytes.Add(-released.totalBytes)
	if released.largeBytes > 0 {
		a.largeBytes.Add(-released.largeBytes)
	}
}

// RecordAcknowledgement counts a write that is answered after latency.
func (a *Admission) RecordAcknowledgement(sizeBytes int64, latency time.Duration) {
	if a.acknowledged.intervalBytes == 0 || latency < a.lowestLatency {
		a.lowestLatency = latency
	}
	a.acknowledged.intervalBytes += sizeBytes
}

// IsLimiting reports whether the node is overloaded, and so admits less than its memory would hold.
func (a *Admission) IsLimiting(now hlc.Instant) bool { return now < a.limitedUntil }

// UpdateLimit runs once per interval. From the time that a queue grows until
// limitHoldTime after the last rejection, it admits only what the node has shown that it can acknowledge within maxStandingLatency.
// A queue that shrinks is what a pause or one batch has left, and needs no rejection.
func (a *Admission) UpdateLimit(now hlc.Instant, maxBytes int64) {
	hasAcknowledged := a.acknowledged.intervalBytes > 0
	pendingBytes, hasRejected := a.pendingBytes.Load(), a.hasRejected.Swap(false)
	isDraining := !hasRejected && a.standingBytes-pendingBytes > a.acknowledged.intervalBytes/2
	elapsed := now.Sub(a.acknowledged.updatedAt)
	a.drainedBytes = (a.drainedBytes + float64(a.acknowledged.intervalBytes)) * maxDrainTime.Seconds() / (maxDrainTime + elapsed).Seconds()
	a.acknowledged.finishInterval(now)
	isRejecting := hasRejected && a.IsLimiting(now)
	isGrowing := hasAcknowledged && !isDraining && a.standingLatency > 0 && a.lowestLatency >= a.standingLatency
	if hasAcknowledged {
		a.standingBytes = pendingBytes
		if a.standingLatency = 0; a.lowestLatency > maxStandingLatency {
			a.standingLatency = a.lowestLatency
		}
	}
	if isRejecting || isGrowing {
		a.limitedUntil = now.Add(limitHoldTime)
	}
	limitBytes, smallLimitBytes := maxBytes, maxBytes
	if a.IsLimiting(now) {
		limitBytes = min(max(a.acknowledged.averageBytes, minPendingLimitBytes), maxBytes)
		smallLimitBytes = max(a.acknowledged.averageBytes, int64(a.drainedBytes), minSlowLimitBytes)
	}
	a.limitBytes.Store(limitBytes)
	a.smallLimitBytes.Store(smallLimitBytes)
	a.bytesPerSecond.Store(int64(max(float64(a.acknowledged.averageBytes)/maxStandingLatency.Seconds(), a.drainedBytes/maxDrainTime.Seconds())))
	a.refusal.Store(nil)
}

// NewOverloadedError returns the answer to a request that ReserveBytes has rejected. It is safe for concurrent use.
func (a *Admission) NewOverloadedError(nodeID meta.NodeID) *meta.Error {
	refusal := a.refusal.Load()
	if refusal == nil {
		limitBytes := min(a.limitBytes.Load(), a.smallLimitBytes.Load())
		refusal = a.addRetryAfter(meta.NewOverloadedError(meta.ReasonWrites, "node %d has reached its limit of %d bytes of requests in progress", nodeID, limitBytes))
		a.refusal.Store(refusal)
	}
	return refusal
}

// GetDiskRefusal returns the answer to a write that has waited too long for a Window that IsLimitedByDisk.
// It counts as a rejection, so that further writes are refused on arrival.
func (a *Admission) GetDiskRefusal() *meta.Error {
	a.hasRejected.Store(true)
	return a.addRetryAfter(errDiskBusy)
}

// addRetryAfter keeps the reason's default while the node has acknowledged nothing.
func (a *Admission) addRetryAfter(refusal *meta.Error) *meta.Error {
	bytesPerSecond := a.bytesPerSecond.Load()
	if bytesPerSecond == 0 {
		return refusal
	}
	return refusal.WithRetryAfter(time.Duration(a.pendingBytes.Load()*1000/bytesPerSecond) * time.Millisecond)
}
