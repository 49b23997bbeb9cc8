package dataservice

import (
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// A small read that the cache cannot answer is repeated with a blockio.Set. That attempt never waits, so the connection's
// goroutine makes it. If the page cache lacks a block too, the service's blockio.Queue loads it, and the read is repeated again.
// Only what the queue cannot load takes a thread, in the missQueue.

const (
	// maxInlineKeyCount bounds the uncached keys that one batch of requests looks up on the connection's goroutine.
	// Workers take the others, so that they neither delay cached reads nor are limited to one processor.
	maxInlineKeyCount = 32
	// A goroutine that has not been idle for minIdleDuration is what its callers wait for, so it looks up keys only for a lone request.
	minIdleDuration = 300 * time.Microsecond
	// Many callers can send lone requests too, as through a gateway. So those get one key per inlineKeyInterval, which is about a tenth of the time.
	inlineKeyInterval = 100 * time.Microsecond

	// A connection that gets a batch of several requests every maxBatchInterval finishes its disk reads with the next batch.
	// That saves a wake-up and a write per read. If no batch comes for pollTimeout, a timer finishes them.
	maxBatchInterval, pollTimeout = 2 * time.Millisecond, 3 * time.Millisecond
	// Each timeout costs timeoutPenalty of the time for which batches have kept coming. So callers that all wait
	// for their replies lose at most 3% of their time, and a lone caller none.
	timeoutPenalty, maxSteadyDuration = 100 * time.Millisecond, 500 * time.Millisecond
	// After minPolledBatchCount batches have finished reads, a timeout is probably a pause of the client, and costs only pausePenalty.
	minPolledBatchCount, pausePenalty = 8, 20 * time.Millisecond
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

// polledReads holds the reads whose loads wake no thread, because their connection's goroutine will soon run anyway.
type polledReads struct {
	// These belong to the connection's goroutine. steadyDuration is the time for which batches have kept coming.
	steadyDuration time.Duration
	lastBatchAt    hlc.Instant
	attempts       attemptLimiter
	// polledBatchCount counts the batches that have finished a read since the last timeout.
	polledBatchCount int
	// These describe the current batch so far. wasIdle is set at its first miss.
	frameCount, missedKeyCount int
	wasIdle                    bool
	spare                      []*deferredRead

	mutex sync.Mutex
	// count includes loaded and the reads that the queue has.
	count  int
	loaded []*deferredRead
	// timer is armed while count is positive, and until the first timeout after that.
	timer                *time.Timer
	isArmed, hasTimedOut bool
}

// recordBatch follows each batch of requests.
func (p *polledReads) recordBatch(now hlc.Instant, hasFinishedReads, hasTimedOut bool) {
	if interval := now.Sub(p.lastBatchAt); hasTimedOut {
		penalty := timeoutPenalty
		if p.polledBatchCount >= minPolledBatchCount {
			penalty = pausePenalty
		}
		p.steadyDuration, p.polledBatchCount = max(p.steadyDuration-penalty, 0), 0
	} else if p.frameCount > 1 && interval <= maxBatchInterval {
		p.steadyDuration = min(p.steadyDuration+interval, maxSteadyDuration)
	}
	if hasFinishedReads {
		p.polledBatchCount++
	}
	p.lastBatchAt, p.frameCount, p.missedKeyCount = now, 0, 0
}

func (p *polledReads) isSteady() bool { return p.steadyDuration >= timeoutPenalty }

// tryMissInline returns false if a worker should make the read's first attempt.
func (c *connection) tryMissInline(read *deferredRead) bool {
	p := &c.polled
	if p.missedKeyCount == 0 {
		p.wasIdle = c.service.config.Time.ReadMonotonic().Sub(p.lastBatchAt) >= minIdleDuration
	}
	p.missedKeyCount += len(read.request.Keys)
	if p.missedKeyCount > maxInlineKeyCount || !c.service.diskQueue.HasCapacity() {
		return false
	}
	if !p.wasIdle && (p.frameCount > 1 || !p.attempts.tryClaim(p.lastBatchAt, len(read.request.Keys))) {
		return false
	}
	c.attemptInline(read)
	return true
}

// attemptInline runs on the connection's goroutine, which must then call Submit of the queue.
func (c *connection) attemptInline(read *deferredRead) {
	read.request.Blocks = &read.blocks
	outcome := read.tryAnswer(&c.inline)
	if outcome != outcomeNotCached {
		read.continueRead(outcome)
		c.flushIfFull() // The next write fails too.
		return
	}
	isPolled := c.polled.isSteady()
	if read.isPolled = isPolled; isPolled {
		c.addPolledCount(1)
	}
	if !c.service.diskQueue.Add(&read.blocks, read, !isPolled) {
		if read.isPolled = false; isPolled {
			c.addPolledCount(-1)
		}
		read.queueWaitingAttempt()
	}
}

func (c *connection) addPolledCount(count int) {
	p := &c.polled
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count += count; p.timer == nil {
		p.timer = time.AfterFunc(pollTimeout, c.handlePollTimeout)
	} else if !p.isArmed {
		p.timer.Reset(pollTimeout)
	}
	p.isArmed = true
}

// FinishLoad implements blockio.Waiter.
func (r *deferredRead) FinishLoad() {
	switch p := &r.conn.polled; {
	case r.isPolled:
		r.isPolled = false
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.loaded = append(p.loaded, r)
	case r.request.IsScan:
		r.queueAttempt()
	default:
		r.conn.queueCompletion(r)
	}
}

// finishPolledReads ends a batch of requests, before its replies are written.
func (c *connection) finishPolledReads() {
	p := &c.polled
	p.mutex.Lock()
	if p.count > len(p.loaded) {
		p.mutex.Unlock()
		c.service.diskQueue.TakeCompletions()
		p.mutex.Lock()
	}
	loaded, hasTimedOut := p.loaded, p.hasTimedOut
	p.loaded, p.count, p.hasTimedOut = p.spare, p.count-len(loaded), false
	if p.isArmed {
		// Postponing a timer is far cheaper than letting it fire, or than stopping and starting it.
		p.timer.Reset(pollTimeout)
	}
	p.mutex.Unlock()
	p.recordBatch(c.service.config.Time.ReadMonotonic(), len(loaded) > 0, hasTimedOut)
	for _, read := range loaded {
		c.attemptInline(read)
	}
	clear(loaded)
	p.spare = loaded[:0]
}

// handlePollTimeout takes the place of the connection's goroutine, which waits for requests or for its client, or has ended.
func (c *connection) handlePollTimeout() {
	c.service.diskQueue.Submit()
	c.service.diskQueue.TakeCompletions()
	p := &c.polled
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, read := range p.loaded {
		c.queueCompletion(read)
	}
	p.count, p.hasTimedOut = p.count-len(p.loaded), p.hasTimedOut || len(p.loaded) > 0
	clear(p.loaded)
	if p.loaded, p.isArmed = p.loaded[:0], p.count > 0; p.isArmed {
		p.timer.Reset(pollTimeout / 3)
	}
}
