package dataservice

import (
	"bytes"
	"sync"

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

// completion is a request that the store has finished with.
type completion interface {
	// appendReply runs outside the store's thread.
	appendReply(replies *responder)
	// releaseMemory follows the write of the reply.
	releaseMemory()
}

// completionQueue takes completions from the store's thread without blocking it. A goroutine drains the queue
// while it is not empty. Each entry stays charged until its reply is written, which bounds the queue.
type completionQueue struct {
	mutex      sync.Mutex
	queued     []completion
	isDraining bool
	// spare and responder belong to the draining goroutine.
	spare     []completion
	responder responder
}

func (c *connection) queueCompletion(finished completion) {
	queue := &c.completions
	queue.mutex.Lock()
	queue.queued = append(queue.queued, finished)
	needsGoroutine := !queue.isDraining
	queue.isDraining = true
	queue.mutex.Unlock()
	if needsGoroutine {
		go c.drainCompletions()
	}
}

// drainCompletions also runs after the stream has failed, to release the charges.
func (c *connection) drainCompletions() {
	queue := &c.completions
	for {
		queue.mutex.Lock()
		batch := queue.queued
		if len(batch) == 0 {
			queue.isDraining = false
			queue.mutex.Unlock()
			return
		}
		queue.queued = queue.spare
		queue.mutex.Unlock()

		queue.responder.freeBytes = c.client.GetBufferBytes()
		for _, finished := range batch {
			finished.appendReply(&queue.responder)
			if queue.responder.needsFlush() {
				c.flushReplies(&queue.responder)
			}
		}
		c.flushReplies(&queue.responder)
		for _, finished := range batch {
			finished.releaseMemory()
		}
		clear(batch)
		queue.spare = batch[:0]
	}
}

type goAway struct{}

func (goAway) appendReply(replies *responder) {
	replies.buffer = dataprotocol.AppendSignal(replies.buffer, dataprotocol.KindGoAway)
}

func (goAway) releaseMemory() {}

func (c *connection) queueGoAway() { c.queueCompletion(goAway{}) }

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

type deferredWrite struct {
	deferredRequest
	request dataprotocol.WriteRequest
}

func (c *connection) startWrite(frame dataprotocol.Frame) {
	if !c.canWrite {
		c.sendRefusal(frame.CallID, meta.NewError(meta.CodePermissionDenied, "a write needs the writer role"))
		return
	}
	write := &deferredWrite{deferredRequest: deferredRequest{conn: c, callID: frame.CallID, memory: c.memory.NewWaitingReservation()}}
	if refusal := write.decodeRequest(frame.Body); refusal != nil {
		write.releaseMemory()
		c.sendRefusal(frame.CallID, refusal)
		return
	}
	c.service.config.Store.Write(write.request.RangeID, &write.request.Write, write.completeRequest)
}

// decodeRequest admits and copies body.
func (w *deferredWrite) decodeRequest(body []byte) *meta.Error {
	if !w.memory.Reserve(len(body) + requestOverheadBytes) {
		return budget.ErrExhausted
	}
	if err := w.request.Decode(bytes.Clone(body)); err != nil {
		return meta.NewError(meta.CodeInvalidArgument, "write request: %v", err)
	}
	return w.request.Validate()
}

func (w *deferredWrite) completeRequest(timestamp hlc.Timestamp, refusal *meta.Error) {
	w.timestamp, w.refusal = timestamp, refusal
	w.conn.queueCompletion(w)
}

func (w *deferredWrite) appendReply(replies *responder) {
	if w.refusal != nil {
		replies.buffer = dataprotocol.AppendError(replies.buffer, w.callID, replies.service.addCurrentRange(w.refusal, w.request.Key))
	} else {
		replies.buffer = dataprotocol.AppendTimestampReply(replies.buffer, dataprotocol.KindCommitted, w.callID, w.timestamp)
	}
}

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
