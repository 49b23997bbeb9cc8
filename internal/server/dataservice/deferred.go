package dataservice

import (
	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// What a deferred request is charged besides its encoding. A large read also has a goroutine.
const (
	requestOverheadBytes   = 384
	keyOverheadBytes       = 24
	largeReadOverheadBytes = 16 << 10
)

// maxPresizedBytes is the largest buffer that a large read takes before it has rows.
const maxPresizedBytes = 1 << 20

// deferredRequest is what the kinds of request that outlive their frame share.
type deferredRequest struct {
	conn   *connection
	callID dataprotocol.CallID
	memory budget.Reservation
	// timestamp and refusal are the store's answer.
	timestamp hlc.Timestamp
	refusal   *meta.Error
}

func (r *deferredRequest) releaseMemory() { r.memory.Close() }

// deferredRead is a read that is large, or that waits for its timestamp to be closed, or both.
type deferredRead struct {
	deferredRequest
	request dataprotocol.ReadRequest
}

// deferRead takes over c.request.
func (c *connection) deferRead(callID dataprotocol.CallID, encodedBytes int) {
	isLarge := isLargeRead(&c.request)
	size := encodedBytes + requestOverheadBytes + keyOverheadBytes*len(c.request.Keys)
	if isLarge {
		size += largeReadOverheadBytes
	}
	if isLarge && c.largeReads.isCongested() {
		c.inline.appendRefusal(callID, &c.request, errLargeReadsCongested)
		return
	}
	read := &deferredRead{deferredRequest: deferredRequest{conn: c, callID: callID, memory: c.memory.NewWaitingReservation()}}
	isImmediate := isLarge && c.request.Mode != meta.ReadStrong
	if isImmediate {
		read.memory = c.memory.NewReservation()
	}
	if !read.memory.Reserve(size) {
		c.inline.appendRefusal(callID, &c.request, budget.ErrExhausted)
		return
	}
	if read.request = c.request.Clone(); isImmediate {
		read.startLarge(false)
	} else {
		read.closeTimestamp()
	}
}

func (r *deferredRead) closeTimestamp() {
	if r.memory.MarkWaiting() {
		r.conn.service.config.Store.CloseTimestamp(&r.request.Read, r.completeRequest)
	} else {
		r.completeRequest(0, budget.ErrExhausted)
	}
}

func (r *deferredRead) completeRequest(timestamp hlc.Timestamp, refusal *meta.Error) {
	r.timestamp, r.refusal = timestamp, refusal
	if isLargeRead(&r.request) {
		r.startLarge(true)
	} else {
		r.conn.queueCompletion(r)
	}
}

func (r *deferredRead) appendReply(replies *responder) {
	replies.finishRead(r.callID, &r.request, r.timestamp, r.refusal)
}

func (r *deferredRead) startLarge(isClosed bool) {
	r.conn.largeReads.length.Add(1)
	go r.runLarge(isClosed)
}

// runLarge reads into a buffer of its own, so that the connection's other requests wait only for the write.
func (r *deferredRead) runLarge(isClosed bool) {
	service := r.conn.service
	replies := responder{service: service, store: &service.backgroundReader, memory: &r.memory}
	r.conn.largeReads.bufferTokens <- struct{}{}
	startedAt := service.config.Time.ReadMonotonic()
	service.largeReadGate.Enter()
	// If this is refused, the buffer grows with the rows.
	replies.growBuffer(int(r.conn.largeReads.lastReplyBytes.Load()))
	isAnswered := true
	if isClosed {
		r.appendReply(&replies)
	} else {
		isAnswered = replies.tryRead(r.callID, &r.request)
	}
	service.largeReadGate.Leave()
	r.conn.largeReads.lastReplyBytes.Store(int64(min(len(replies.buffer), maxPresizedBytes)))
	r.conn.flushReplies(&replies)
	r.conn.largeReads.releaseToken(service.config.Time.ReadMonotonic().Sub(startedAt))
	if isAnswered {
		r.releaseMemory()
	} else {
		r.closeTimestamp()
	}
}
