package inlinegrpc

import (
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// outputQueue holds what the reading goroutine leaves to the next writer. That goroutine must not wait for a write,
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
	queue := &o.queue
	queuedBytes := int(queue.sizeBytes.Load())
	if queuedBytes == 0 && o.writeLock.TryAcquire(1) {
		defer o.writeLock.Release(1)
		var err error
		if frames, err = o.tryWriteLocked(frames); err != nil || len(frames) == 0 {
			return err
		}
	} else if queuedBytes+len(frames) > 2*o.calls.client.GetBufferBytes()+maxFramePayloadBytes {
		return o.writeFrames(frames)
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.frames = append(queue.frames, frames...)
	queue.sizeBytes.Add(int64(len(frames)))
	queue.memory.Charge(len(frames))
	o.scheduleFlushLocked()
	return nil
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
	}
}
