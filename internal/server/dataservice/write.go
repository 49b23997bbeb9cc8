package dataservice

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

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
