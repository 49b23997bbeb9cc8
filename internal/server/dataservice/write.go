package dataservice

import (
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/security"
)

const (
	// maxGroupedWrites keeps a writeGroup in the processor's first-level cache.
	maxGroupedWrites = 64
	// maxGroupedBodyBytes is the size above which a write has a reservation of its own.
	maxGroupedBodyBytes = budget.MaxSharedBytes - requestOverheadBytes
	// maxReusedReplyCount bounds the buffer of a pooled writeReplies.
	maxReusedReplyCount = 8192
)

// writeTag is the meta.WriteCallback.Tag of a write, and has all that its reply needs. So a write in progress has no object here.
type writeTag uint64

const (
	chargeShift           = 32
	incrementTag writeTag = 1 << 63
)

func (t writeTag) getCallID() dataprotocol.CallID { return dataprotocol.CallID(t) }

// getChargedBytes returns what the write has reserved with budget.Share.ReserveWaiting.
func (t writeTag) getChargedBytes() int { return int(t &^ incrementTag >> chargeShift) }

// writeGroup collects the writes of one read of the stream, which alias its buffer.
type writeGroup struct {
	calls        []meta.WriteCall
	chargedBytes int
	request      dataprotocol.WriteRequest
}

var writeGroups = sync.Pool{New: func() any { return &writeGroup{} }}

// addWrite decodes a KindWrite frame. submitWrites must follow before the frame's buffer is reused.
func (c *connection) addWrite(frame dataprotocol.Frame) {
	if c.writes == nil {
		c.writes = writeGroups.Get().(*writeGroup)
	}
	group, request := c.writes, &c.writes.request
	if requestErr := c.decodeWrite(frame.Body, request); requestErr != nil {
		c.sendError(frame.CallID, requestErr)
		return
	}
	tag, sizeBytes := writeTag(frame.CallID), len(frame.Body)+requestOverheadBytes
	if request.IsIncrement {
		tag |= incrementTag
	}
	if len(frame.Body) > maxGroupedBodyBytes {
		c.startLargeWrite(meta.WriteCall{RangeID: request.RangeID, Write: request.Write}, tag, sizeBytes)
		return
	}
	callback := meta.WriteCallback{Receiver: &c.writeAnswers, Tag: uint64(tag) | uint64(sizeBytes)<<chargeShift}
	group.calls = append(group.calls, meta.WriteCall{RangeID: request.RangeID, Write: request.Write, Callback: callback})
	if group.chargedBytes += sizeBytes; len(group.calls) == maxGroupedWrites {
		c.submitWrites()
	}
}

func (c *connection) decodeWrite(body []byte, request *dataprotocol.WriteRequest) *meta.Error {
	if requestErr := c.caller.CheckRole(security.RoleWriter, "write"); requestErr != nil {
		return requestErr
	}
	if err := request.Decode(body); err != nil {
		return meta.NewError(meta.CodeInvalidArgument, "write request: %v", err)
	}
	return request.Validate()
}

// submitWrites charges the writes of addWrite, and passes them to the store.
func (c *connection) submitWrites() {
	group := c.writes
	if group == nil {
		return
	}
	calls := group.calls
	if !c.memory.ReserveWaiting(group.chargedBytes) {
		calls = calls[:0]
		for _, call := range group.calls {
			if tag := writeTag(call.Callback.Tag); c.memory.ReserveWaiting(tag.getChargedBytes()) {
				calls = append(calls, call)
			} else {
				c.sendError(tag.getCallID(), budget.ErrExhausted)
			}
		}
	}
	c.startWrites(calls)
	clear(group.calls)
	*group, c.writes = writeGroup{calls: group.calls[:0]}, nil
	writeGroups.Put(group)
}

func (c *connection) startWrites(calls []meta.WriteCall) {
	if len(calls) == 0 {
		return
	}
	isBelowFairShare := c.memory.IsBelowFairShare()
	for i := range calls {
		calls[i].IsBelowFairShare = isBelowFairShare
	}
	c.service.config.Store.StartWrites(calls)
}

func (c *connection) startLargeWrite(call meta.WriteCall, tag writeTag, sizeBytes int) {
	c.submitWrites()
	memory := new(c.memory.NewWaitingReservation())
	if !memory.Reserve(sizeBytes) {
		c.sendError(tag.getCallID(), budget.ErrExhausted)
		return
	}
	call.Callback = meta.WriteCallback{Receiver: &writeAnswers{conn: c, memory: memory}, Tag: uint64(tag)}
	c.startWrites([]meta.WriteCall{call})
}

// writeAnswers is the meta.WriteReceiver of a connection's small writes, or of one large write.
type writeAnswers struct {
	conn *connection
	// memory is that of the large write, or nil.
	memory *budget.Reservation

	mutex sync.Mutex
	// open is the queued completion that takes further results, or nil.
	open *writeReplies
}

// writeReplies is the completion of all writes that have finished while it was queued.
type writeReplies struct {
	answers *writeAnswers
	results []meta.WriteResult
	// heldBytes is the charge that remains after appendReply.
	heldBytes int
}

var writeReplyPool = sync.Pool{New: func() any { return &writeReplies{} }}

// FinishWrites implements meta.WriteReceiver.
func (a *writeAnswers) FinishWrites(results []meta.WriteResult) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.open == nil {
		a.open = writeReplyPool.Get().(*writeReplies)
		a.open.answers = a
		a.conn.queueCompletion(a.open)
	}
	a.open.results = append(a.open.results, results...)
}

func (w *writeReplies) appendReply(replies *responder) {
	w.answers.mutex.Lock()
	w.answers.open = nil
	w.answers.mutex.Unlock()

	// The client may send further writes as soon as it has these replies. One charge keeps the connection from counting as idle.
	c, releasedBytes := w.answers.conn, 0
	for i := range w.results {
		result := &w.results[i]
		tag := writeTag(result.Callback.Tag)
		releasedBytes, w.heldBytes = releasedBytes+w.heldBytes, tag.getChargedBytes()
		if result.Err != nil {
			replies.buffer = dataprotocol.AppendError(replies.buffer, tag.getCallID(), c.service.addCurrentRange(result.Err, result.Key))
		} else {
			replies.buffer = dataprotocol.AppendWriteReply(replies.buffer, tag.getCallID(), result.Timestamp, result.Sum, tag&incrementTag != 0)
			c.recordWriteLatency(replies.takenAt.Sub(result.AdmittedAt))
		}
		if len(replies.buffer) >= replies.freeBytes/2 {
			c.memory.ReleaseWaiting(releasedBytes)
			releasedBytes = 0
			c.flushReplies(replies)
		}
	}
	c.memory.ReleaseWaiting(releasedBytes)
}

// releaseMemory is the last use of w.
func (w *writeReplies) releaseMemory() {
	if w.answers.conn.memory.ReleaseWaiting(w.heldBytes); w.answers.memory != nil {
		w.answers.memory.Close()
	}
	if clear(w.results); cap(w.results) <= maxReusedReplyCount {
		*w = writeReplies{results: w.results[:0]}
		writeReplyPool.Put(w)
	}
}
