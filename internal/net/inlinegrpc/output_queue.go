package inlinegrpc

import (
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// outputQueue holds what the reading goroutine and deferrals leave to the next writer. The former must not wait for a write,
// because some clients do not read while a write of their own is blocked. It is safe for concurrent use.
type outputQueue struct {
	// sizeBytes includes the frames that are being written. memory is charged for them.
	sizeBytes atomic.Int64
	memory    budget.Reservation

	mutex             sync.Mutex
	frames            []byte
	canceledStreamIDs []uint32
	isFlushScheduled  bool
}

// isBacklogged reports whether further calls must go to grpc-go, which admits them by the connection's share.
func (o *output) isBacklogged() bool {
	return int(o.queue.sizeBytes.Load()) >= o.calls.client.GetBufferBytes()
}

// writeOrQueueFrames is for the reading goroutine. It waits only if the queue is full, which inline replies alone do not cause.
func (o *output) writeOrQueueFrames(frames []byte) error {
	queuedBytes := int(o.queue.sizeBytes.Load())
	if queuedBytes == 0 && o.writeLock.TryAcquire(1) {
		defer o.writeLock.Release(1)
		rest, err := o.tryWriteLocked(frames)
		if err == nil && len(rest) > 0 {
			o.queueFramesFirst(rest)
		}
		return err
	}
	if queuedBytes+len(frames) > 2*(o.calls.client.GetBufferBytes()+maxFramePayloadBytes) {
		return o.writeFrames(frames)
	}
	o.queue.mutex.Lock()
	defer o.queue.mutex.Unlock()
	o.queueFramesLocked(frames)
	return nil
}

// queueFramesLocked requires the queue's mutex.
func (o *output) queueFramesLocked(frames []byte) {
	o.queue.frames = append(bufferpool.GrowBuffer(o.queue.frames, len(frames)), frames...)
	o.queue.sizeBytes.Add(int64(len(frames)))
	o.queue.memory.Charge(len(frames))
	o.scheduleFlushLocked()
}

// queueFramesFirst requires writeLock. rest may start within a frame, so it precedes the replies that deferrals have queued during the write.
func (o *output) queueFramesFirst(rest []byte) {
	o.queue.mutex.Lock()
	defer o.queue.mutex.Unlock()
	later := o.queue.frames
	o.queue.frames = nil
	o.queueFramesLocked(rest)
	o.queue.frames = append(o.queue.frames, later...)
}

// tryWriteLocked returns the end of data that the socket would not take at once. TLS permits no write that may fail.
func (o *output) tryWriteLocked(data []byte) (rest []byte, err error) {
	for len(data) > 0 && err == nil {
		if o.writableBytes < len(data) {
			o.writableBytes = socket.GetWritableBytes(o.calls.client)
		}
		size := min(o.writableBytes, len(data))
		if size == 0 {
			break
		}
		err, data = o.writeLocked(data[:size]), data[size:]
	}
	return data, err
}

// cancelCall keeps the call's memory while a write is in progress, because grpc-go drops a queued reply only between two writes.
func (o *output) cancelCall(streamID uint32) {
	if o.writeLock.TryAcquire(1) {
		o.writeLock.Release(1)
		o.calls.endCall(streamID)
	} else if o.calls.markEnded(streamID) {
		o.queue.mutex.Lock()
		defer o.queue.mutex.Unlock()
		o.queue.canceledStreamIDs = append(o.queue.canceledStreamIDs, streamID)
		o.scheduleFlushLocked()
	}
}

// scheduleFlushLocked requires the queue's mutex.
func (o *output) scheduleFlushLocked() {
	if o.queue.isFlushScheduled {
		return
	}
	o.queue.isFlushScheduled = true
	go func() {
		o.acquireWriteLock()
		defer o.writeLock.Release(1)
		o.queue.mutex.Lock()
		o.queue.isFlushScheduled = false
		o.queue.mutex.Unlock()
		o.flushQueueLocked()
	}()
}

// flushQueueLocked requires writeLock. It precedes every other write, so that no frame overtakes a queued one.
func (o *output) flushQueueLocked() {
	queue := &o.queue
	queue.mutex.Lock()
	frames, streamIDs := queue.frames, queue.canceledStreamIDs
	queue.frames, queue.canceledStreamIDs = nil, nil
	queue.mutex.Unlock()
	for _, streamID := range streamIDs {
		o.calls.endCall(streamID)
	}
	if len(frames) > 0 {
		_ = o.writeLocked(frames) // The reading goroutine sees a failed connection.
		queue.memory.Release(len(frames))
		queue.sizeBytes.Add(-int64(len(frames)))
		bufferpool.RecycleBuffer(frames)
	}
}
