// Package flowcontrol limits the work that a node accepts. Controller admits or refuses the requests that wait in the store,
// Window paces the admitted writes, and Scheduler divides the processors among large reads (journal/node-admission.md). It does no I/O.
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
	// Requests of up to maxSmallRequestBytes always get 1/smallRequestDivisor of the limit, however many larger ones are in progress.
	maxSmallRequestBytes = 16 << 10
	smallRequestDivisor  = 16
	// A transaction with up to maxNarrowPartCount parts seldom has several on one node.
	maxNarrowPartCount = 6
)

// Class is a resource with a limit of its own.
type Class uint8

// The classes.
const (
	// ClassWrite holds a write or a step of a transaction until its answer.
	ClassWrite Class = iota
	// ClassLeaseRead holds a read that waits for its leaseholder. When followers lag, far more of those than writes arrive.
	ClassLeaseRead
	// ClassPart holds a part of a transaction from HoldPart until its decision. A Request of size zero precedes HoldPart.
	ClassPart
	// ClassRecord counts the records of writes while IsShortOfMemory. Each has size 1, and time releases it.
	ClassRecord
	classCount
)

var refusals = [classCount]*meta.Error{
	ClassWrite:     meta.NewOverloadedError(meta.ReasonWrites, "the leaseholder has reached its limit of requests in progress"),
	ClassLeaseRead: meta.NewOverloadedError(meta.ReasonReads, "too many reads wait for the leaseholder to close a timestamp"),
	ClassPart:      meta.NewOverloadedError(meta.ReasonTransactions, "the leaseholder has reached its limit of undecided parts of transactions"),
	ClassRecord:    meta.NewOverloadedError(meta.ReasonMemory, "the node limits its rate of writes, because it has nearly reached --memory"),
}

var errDiskBusy = meta.NewOverloadedError(meta.ReasonStorage, "the writes of this node exceed what its disk can sync")

// Controller decides which requests a node's store takes. Each Class admits what the node has shown that it can finish in time.
// A limit on memory alone lets a queue grow until every request in it times out. The zero value admits nothing before SetLimit.
//
// Admit, Release, ReleaseAll, SetShortage and GetPendingBytes are safe for concurrent use. The rest is for the store's thread.
type Controller struct {
	classes [classCount]classState
	writes  writeLimit
	parts   partLimit
	records recordLimit
}

type classState struct {
	// largeBytes is the part of usedBytes that is not in small requests.
	usedBytes, largeBytes atomic.Int64
	// smallLimitBytes applies to small requests. It is below limitBytes only on a very slow node.
	limitBytes, smallLimitBytes atomic.Int64
	// newestPriority is the highest Request.Priority that has been admitted.
	newestPriority atomic.Int64
	hasRefused     atomic.Bool
	// bytesPerSecond is the rate of releases, or zero. All refusals of one interval share refusal, which is nil before the first.
	bytesPerSecond atomic.Int64
	refusal        atomic.Pointer[meta.Error]
}

// Request describes what Admit judges.
type Request struct {
	Class     Class
	SizeBytes int64
	// IsExempt is true if the request releases locks, or its connection is below its fair share.
	IsExempt bool
	// IsRepeat is true for a write of unknown outcome, which a refusal would not settle. Those may double the limit.
	IsRepeat bool
	// Priority is the result of GetPriority for a step, and otherwise zero.
	Priority hlc.Timestamp
}

// GetPriority returns zero unless step is one of many parts. A coordinator whose clock was ahead keeps its first attempt's priority,
// which would make all later transactions count as begun. The attempt's expiration, which the store has checked, bounds it.
func GetPriority(step *meta.Step) hlc.Timestamp {
	if len(step.Participants) <= maxNarrowPartCount {
		return 0
	}
	return min(step.Priority, step.ID.Attempt.Expiration)
}

// Admit reserves the size of request until Release, or returns a refusal with the time in which its class drains.
func (c *Controller) Admit(request Request) *meta.Error {
	class := &c.classes[request.Class]
	usedBytes := class.addBytes(request.SizeBytes, 1)
	if request.IsExempt || class.hasCapacity(&request, usedBytes) {
		return nil
	}
	class.addBytes(request.SizeBytes, -1)
	class.hasRefused.Store(true)
	refusal := class.refusal.Load()
	if refusal == nil {
		refusal = class.addRetryAfter(refusals[request.Class])
		class.refusal.Store(refusal)
	}
	return refusal
}

func (s *classState) addBytes(sizeBytes, sign int64) (usedBytes int64) {
	if sizeBytes > maxSmallRequestBytes {
		s.largeBytes.Add(sign * sizeBytes)
	}
	return s.usedBytes.Add(sign * sizeBytes)
}

// hasCapacity takes the usedBytes that include request.
func (s *classState) hasCapacity(request *Request, usedBytes int64) bool {
	limitBytes := s.limitBytes.Load()
	if request.Priority != 0 {
		return s.admitsWidePart(request.Priority, usedBytes-request.SizeBytes, limitBytes)
	}
	isSmall, smallPartBytes := request.SizeBytes <= maxSmallRequestBytes, limitBytes/smallRequestDivisor
	if isSmall {
		limitBytes = s.smallLimitBytes.Load()
	}
	if request.IsRepeat {
		limitBytes *= 2
	}
	return usedBytes <= limitBytes || isSmall && usedBytes-s.largeBytes.Load() <= smallPartBytes
}

// admitsWidePart lets a node finish the transactions that it has begun, because one refused part aborts all others.
// The limit applies to one that is newer than all those. Older ones may exceed it, so nodes that have begun different ones agree on the oldest.
func (s *classState) admitsWidePart(priority hlc.Timestamp, otherBytes, limitBytes int64) bool {
	if limitBytes = max(limitBytes, meta.MaxTransactionBytes); int64(priority) <= s.newestPriority.Load() {
		return otherBytes < limitBytes+meta.MaxTransactionBytes
	}
	if otherBytes >= limitBytes {
		return false
	}
	s.newestPriority.Store(int64(priority))
	return true
}

// addRetryAfter keeps the reason's default while the class has released nothing.
func (s *classState) addRetryAfter(refusal *meta.Error) *meta.Error {
	bytesPerSecond := s.bytesPerSecond.Load()
	if bytesPerSecond == 0 {
		return refusal
	}
	return refusal.WithRetryAfter(time.Duration(s.usedBytes.Load()*1000/bytesPerSecond) * time.Millisecond)
}

func (s *classState) setLimits(limitBytes, smallLimitBytes, bytesPerSecond int64) {
	s.limitBytes.Store(limitBytes)
	s.smallLimitBytes.Store(min(smallLimitBytes, limitBytes))
	s.bytesPerSecond.Store(bytesPerSecond)
	s.refusal.Store(nil)
}

// Release ends one reservation.
func (c *Controller) Release(class Class, sizeBytes int64) { c.classes[class].addBytes(sizeBytes, -1) }

// Reservations sums the sizes of requests of ClassWrite.
type Reservations struct{ totalBytes, largeBytes int64 }

// AddRequest adds the size of one request.
func (b *Reservations) AddRequest(sizeBytes int64) {
	if b.totalBytes += sizeBytes; sizeBytes > maxSmallRequestBytes {
		b.largeBytes += sizeBytes
	}
}

// ReleaseAll ends many reservations at the cost of one.
func (c *Controller) ReleaseAll(released Reservations) {
	c.classes[ClassWrite].usedBytes.Add(-released.totalBytes)
	if released.largeBytes > 0 {
		c.classes[ClassWrite].largeBytes.Add(-released.largeBytes)
	}
}

// GetPendingBytes returns the size of the requests that have no answer yet.
func (c *Controller) GetPendingBytes() int64 {
	return c.classes[ClassWrite].usedBytes.Load() + c.classes[ClassLeaseRead].usedBytes.Load()
}

// IsHalfFull reports whether class holds over half of its limit.
func (c *Controller) IsHalfFull(class Class) bool {
	return 2*c.classes[class].usedBytes.Load() > c.classes[class].smallLimitBytes.Load()
}

// GetDiskRefusal returns the answer to a write that has waited too long for a Window that IsLimitedByDisk.
// It counts as a refusal of ClassWrite, so that further writes are refused on arrival.
func (c *Controller) GetDiskRefusal() *meta.Error {
	c.classes[ClassWrite].hasRefused.Store(true)
	return c.classes[ClassWrite].addRetryAfter(errDiskBusy)
}

// SetLimit sets the limits of an idle node with maxBytes for the requests in progress, until the next UpdateLimits.
func (c *Controller) SetLimit(maxBytes int64) {
	c.classes[ClassWrite].setLimits(maxBytes, maxBytes, 0)
	c.classes[ClassLeaseRead].setLimits(maxBytes, maxBytes, 0)
	c.classes[ClassPart].setLimits(minPartLimitBytes, minPartLimitBytes, 0)
}

// UpdateLimits runs once per interval. roundTrip is that of the nearest peer.
func (c *Controller) UpdateLimits(now hlc.Instant, maxBytes int64, roundTrip time.Duration) {
	writes := &c.classes[ClassWrite]
	c.writes.updateLimit(writes, now, maxBytes)
	// The reads wait for the same syncs and round trips as the writes, but not behind them.
	c.classes[ClassLeaseRead].setLimits(writes.limitBytes.Load(), writes.limitBytes.Load(), 0)
	c.parts.updateLimit(&c.classes[ClassPart], now, roundTrip)
	c.records.updateLimit(&c.classes[ClassRecord], now)
}
