package dataservice

import (
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// What a deferred request is charged besides its encoding. A large read also has a goroutine.
const (
	requestOverheadBytes   = 384
	blockSetBytes          = int(unsafe.Sizeof(blockio.Set{}))
	keyOverheadBytes       = 24
	largeReadOverheadBytes = 16 << 10
)

// deferredRequest is what the kinds of request that outlive their frame share.
type deferredRequest struct {
	conn   *connection
	callID dataprotocol.CallID
	memory budget.Reservation
	// timestamp and requestErr are the store's answer.
	timestamp  hlc.Timestamp
	requestErr *meta.Error
}

func (r *deferredRequest) releaseMemory() { r.memory.Close() }

// deferredRead is a read that is large, that waits for its timestamp to be closed, that needs the disk, or several of these.
type deferredRead struct {
	deferredRequest
	request dataprotocol.ReadRequest
	// isClosed is true once timestamp and requestErr are set. outcome is that of appendReply.
	isClosed bool
	outcome  readOutcome
	// queuedAt is when the read entered a missQueue, or when a large read arrived.
	queuedAt hlc.Instant
	// blocks is that of request from the read's first miss on. isAttempted is true if the diskQueue has refused what it lacks.
	blocks      blockio.Set
	isAttempted bool
	// isPolled is true if the read's last load counts in polledLoadCount.
	isPolled bool
}

// deferRead takes over c.request.
func (c *connection) deferRead(frame dataprotocol.Frame, outcome readOutcome) {
	size := len(frame.Body) + requestOverheadBytes + blockSetBytes + keyOverheadBytes*len(c.request.Keys)
	hasGoroutine := c.request.IsLarge()
	if hasGoroutine {
		size += largeReadOverheadBytes
	}
	read := &deferredRead{deferredRequest: deferredRequest{conn: c, callID: frame.CallID, memory: c.memory.NewReservation()}}
	if outcome == outcomeNotClosed {
		read.memory = c.memory.NewWaitingReservation()
	}
	if !read.memory.Reserve(size) {
		c.inline.appendError(frame.CallID, &c.request, budget.ErrExhausted)
		return
	}
	if hasGoroutine {
		read.queuedAt = c.service.config.Time.ReadMonotonic()
	}
	switch read.request = c.request.Clone(); {
	case outcome == outcomeNotClosed:
		if c.newClosings = append(c.newClosings, read); len(c.newClosings) == flushRequestCount {
			c.flushDeferred()
		}
	case outcome != outcomeNotCached || hasGoroutine || read.request.IsScan:
		read.continueRead(outcome)
	case !c.tryMissInline(read):
		if c.newMisses = append(c.newMisses, read); len(c.newMisses) == maxMissGroupLength {
			c.flushMisses()
		}
	}
}

// flushDeferred passes on the reads that deferRead has collected. Those that reach the store together share its wake-up,
// its round of confirmations and the write of their replies.
func (c *connection) flushDeferred() {
	for _, read := range c.newClosings {
		read.continueRead(outcomeNotClosed)
	}
	clear(c.newClosings)
	c.newClosings = c.newClosings[:0]
	c.flushMisses()
}

// continueRead starts the next step, or follows the write of the reply.
func (r *deferredRead) continueRead(outcome readOutcome) {
	if outcome != outcomeNotCached {
		r.blocks.Release()
		r.request.Blocks, r.isAttempted = nil, false
	}
	switch {
	case outcome == outcomeAnswered:
		r.memory.Close()
	case outcome == outcomeNotClosed && r.memory.MarkWaiting():
		r.request.IsBelowFairShare = r.conn.memory.IsBelowFairShare()
		r.conn.service.config.Store.CloseTimestamp(&r.request.Read, r.completeRequest)
	case outcome == outcomeNotClosed:
		r.completeRequest(0, budget.ErrExhausted)
	case r.request.IsLarge():
		r.queueLarge(outcome == outcomeNotCached)
	case r.request.Blocks == nil:
		r.queueAttempt()
	default:
		queue := &r.conn.service.diskQueue
		if isAdded, isUrgent := r.tryLoad((*blockio.Queue).Add); !isAdded {
			r.queueWaitingAttempt()
		} else if isUrgent {
			queue.Submit()
		}
	}
}

// queueAttempt leaves the next attempt to a worker.
func (r *deferredRead) queueAttempt() {
	if !r.conn.queueMisses(r) {
		r.completeRequest(0, errMissesCongested)
	}
}

func (r *deferredRead) queueWaitingAttempt() {
	r.isAttempted = true
	r.queueAttempt()
}

func (r *deferredRead) completeRequest(timestamp hlc.Timestamp, requestErr *meta.Error) {
	r.timestamp, r.requestErr, r.isClosed = timestamp, requestErr, true
	if r.request.IsLarge() && (requestErr == nil || requestErr.Code == meta.CodeNotLeaseholder) {
		r.continueRead(outcomeLarge)
	} else {
		r.conn.queueCompletion(r)
	}
}

func (r *deferredRead) tryAnswer(replies *responder) readOutcome {
	replies.burst = &r.conn.burst
	if r.isClosed {
		return replies.finishRead(r.callID, &r.request, r.timestamp, r.requestErr)
	}
	return replies.tryRead(r.callID, &r.request)
}

func (r *deferredRead) appendReply(replies *responder) { r.outcome = r.tryAnswer(replies) }

// releaseMemory keeps the memory of a read that appendReply could not answer, and passes that read on.
func (r *deferredRead) releaseMemory() { r.continueRead(r.outcome) }
