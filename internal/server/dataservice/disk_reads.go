package dataservice

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// A small read that the cache cannot answer is repeated with a blockio.Set. That attempt never waits, so the connection's
// goroutine makes it. If the page cache lacks a block too, the service's blockio.Queue loads it, and the read is repeated again.
// While that queue is full, reads wait in the missQueue. Only what it cannot load takes a thread.

const (
	// maxInlineKeyCount bounds the uncached keys that one batch of requests looks up on the connection's goroutine.
	// Workers take the others, so that they neither delay cached reads nor are limited to one processor.
	maxInlineKeyCount = 32
	// A goroutine that has not been idle for minIdleDuration is what its callers wait for, so it looks up keys only for a lone request.
	minIdleDuration = 300 * time.Microsecond
	// Many callers can send lone requests too, as through a gateway. So those get one key per inlineKeyInterval, which is about a tenth of the time.
	inlineKeyInterval = 100 * time.Microsecond
	// After an attempt of maxPolledScanDuration in a loop, workers take the connection's scans for slowScanPenaltyFactor times as long.
	maxPolledScanDuration, slowScanPenaltyFactor, maxScanPenalty = time.Millisecond, 200, 10 * time.Second
)

// attemptLimiter bounds the uncached keys that a busy connection's goroutine looks up.
type attemptLimiter struct{ claimedAt hlc.Instant }

// tryClaim returns false if a worker should look up the keyCount keys.
func (l *attemptLimiter) tryClaim(now hlc.Instant, keyCount int) bool {
	if keyCount > maxInlineKeyCount || now.Sub(l.claimedAt) < time.Duration(keyCount)*inlineKeyInterval {
		return false
	}
	l.claimedAt = now
	return true
}

// batchState describes a connection's current batch of requests so far.
type batchState struct {
	frameCount, writeCount, missedKeyCount int
	// needsSubmit is true if the batch has added a load that no loop will submit.
	needsSubmit bool
	// previousEnd is when the batch before it ended. wasIdle is set at the first miss.
	previousEnd hlc.Instant
	wasIdle     bool
}

// tryMissInline returns false if a worker should make the read's first attempt.
func (c *connection) tryMissInline(read *deferredRead) bool {
	batch := &c.batch
	if batch.missedKeyCount == 0 {
		batch.wasIdle = c.isPolled.Load() || c.service.config.Time.ReadMonotonic().Sub(batch.previousEnd) >= minIdleDuration
	}
	batch.missedKeyCount += len(read.request.Keys)
	if batch.missedKeyCount > maxInlineKeyCount || !c.service.diskQueue.HasCapacity() {
		return false
	}
	if !batch.wasIdle && (batch.frameCount > 1 || !c.attempts.tryClaim(batch.previousEnd, len(read.request.Keys))) {
		return false
	}
	read.request.Blocks = &read.blocks
	if outcome := read.tryAnswer(&c.inline); outcome != outcomeNotCached {
		read.continueRead(outcome)
		c.flushIfFull() // The next write fails too.
	} else if isAdded, isUrgent := read.tryLoad((*blockio.Queue).Add); isAdded {
		batch.needsSubmit = batch.needsSubmit || isUrgent
	} else {
		read.queueWaitingAttempt()
	}
	return true
}

// tryLoad adds the read to the diskQueue. If the load isUrgent, no loop will submit it.
func (r *deferredRead) tryLoad(add func(*blockio.Queue, *blockio.Set, blockio.Waiter, bool) bool) (isAdded, isUrgent bool) {
	c := r.conn
	// In this order, SetPolled cannot overlook the load.
	c.polledLoadCount.Add(1)
	isPolled := c.isPolled.Load()
	r.isPolled = isPolled
	if isAdded = add(&c.service.diskQueue, &r.blocks, r, !isPolled); !isAdded || !isPolled {
		c.polledLoadCount.Add(-1)
	}
	return isAdded, !isPolled
}

// FinishLoad implements blockio.Waiter.
func (r *deferredRead) FinishLoad() {
	if r.isPolled {
		r.conn.polledLoadCount.Add(-1)
	}
	switch c := r.conn; {
	case !r.request.IsScan:
		c.queueCompletion(r)
	case r.isPolled && c.service.config.Time.ReadMonotonic() >= hlc.Instant(c.polledScansResumeAt.Load()):
		c.queueCompletion(loadedScan{r})
	default:
		r.queueAttempt()
	}
}

// loadedScan is the completion of a scan whose next attempt a loop makes. A worker has made the first,
// which may have to sort the write buffer.
type loadedScan struct{ *deferredRead }

func (s loadedScan) appendReply(replies *responder) {
	clock, resumeAt := s.conn.service.config.Time, &s.conn.polledScansResumeAt
	startedAt := clock.ReadMonotonic()
	s.deferredRead.appendReply(replies)
	if duration := clock.ReadMonotonic().Sub(startedAt); duration > maxPolledScanDuration {
		resumeAt.Store(int64(startedAt.Add(min(slowScanPenaltyFactor*duration, maxScanPenalty))))
	}
}
