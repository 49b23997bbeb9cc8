package dataservice

import (
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/security"
)

// maxReusedBodyBytes bounds the buffer that a pooled write keeps.
const maxReusedBodyBytes = 16 << 10

// deferredWrite is a write from its frame to its reply. It is pooled, so a write allocates nothing here.
type deferredWrite struct {
	deferredRequest
	// request aliases body.
	request   dataprotocol.WriteRequest
	body      []byte
	startedAt hlc.Instant
	// value is the result of an increment.
	value int64
	// done is completeRequest, and incrementDone is completeIncrement, each bound once.
	incrementDone func(hlc.Timestamp, int64, *meta.Error)
	done          func(hlc.Timestamp, *meta.Error)
}

var deferredWrites sync.Pool

func takeDeferredWrite() *deferredWrite {
	write, isPooled := deferredWrites.Get().(*deferredWrite)
	if !isPooled {
		write = &deferredWrite{}
		write.done, write.incrementDone = write.completeRequest, write.completeIncrement
	}
	return write
}

func (c *connection) startWrite(frame dataprotocol.Frame) {
	if requestErr := c.caller.CheckRole(security.RoleWriter, "write"); requestErr != nil {
		c.sendError(frame.CallID, requestErr)
		return
	}
	write := takeDeferredWrite()
	write.deferredRequest = deferredRequest{conn: c, callID: frame.CallID, memory: c.memory.NewWaitingReservation()}
	if requestErr := write.decodeRequest(frame.Body); requestErr != nil {
		write.releaseMemory()
		c.sendError(frame.CallID, requestErr)
		return
	}
	write.startedAt = c.service.config.Time.ReadMonotonic()
	write.request.IsBelowFairShare = c.memory.IsBelowFairShare()
	if write.request.IsIncrement {
		c.service.config.Store.Increment(write.request.RangeID, &write.request.Write, write.incrementDone)
	} else {
		c.service.config.Store.Write(write.request.RangeID, &write.request.Write, write.done)
	}
}

// decodeRequest admits and copies body.
func (w *deferredWrite) decodeRequest(body []byte) *meta.Error {
	if cap(w.body) > 2*len(body) {
		w.body = nil // The buffer would be much larger than its charge.
	}
	if !w.memory.Reserve(len(body) + requestOverheadBytes) {
		return budget.ErrExhausted
	}
	w.body = append(w.body[:0], body...)
	if err := w.request.Decode(w.body); err != nil {
		return meta.NewError(meta.CodeInvalidArgument, "write request: %v", err)
	}
	return w.request.Validate()
}

func (w *deferredWrite) completeRequest(timestamp hlc.Timestamp, requestErr *meta.Error) {
	w.timestamp, w.requestErr = timestamp, requestErr
	w.conn.queueCompletion(w)
}

func (w *deferredWrite) completeIncrement(timestamp hlc.Timestamp, value int64, requestErr *meta.Error) {
	w.value = value
	w.completeRequest(timestamp, requestErr)
}

func (w *deferredWrite) appendReply(replies *responder) {
	if w.requestErr != nil {
		replies.buffer = dataprotocol.AppendError(replies.buffer, w.callID, replies.service.addCurrentRange(w.requestErr, w.request.Key))
	} else {
		replies.buffer = w.request.AppendReply(replies.buffer, w.callID, w.timestamp, w.value)
		if latency := replies.service.config.WriteLatency; latency != nil {
			latency.Observe(replies.takenAt.Sub(w.startedAt).Seconds())
		}
	}
}

// releaseMemory is the last use of w.
func (w *deferredWrite) releaseMemory() {
	if w.memory.Close(); cap(w.body) <= maxReusedBodyBytes {
		w.conn = nil
		deferredWrites.Put(w)
	}
}
