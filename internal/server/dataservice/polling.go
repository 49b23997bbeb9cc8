package dataservice

import (
	"errors"
	"time"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/net/tickloop"
)

// A polled connection is served by a loop of package tickloop, which takes the place of the connection's goroutine and of that
// of its completions. Its disk reads signal nothing. So its requests, its loaded blocks and its other replies wake no thread,
// and share one write per tick.

// loadPollInterval is about the time that a read of the disk takes.
const loadPollInterval = 400 * time.Microsecond

// SetPolled implements tickloop.Handler.
func (c *connection) SetPolled(isPolled bool) {
	c.isPolled.Store(isPolled)
	if c.setCompletionsPolled(isPolled); !isPolled && c.polledLoadCount.Load() > 0 {
		go c.finishPolledLoads()
	}
}

// recordWriteLatency follows each committed write.
func (c *connection) recordWriteLatency(latency time.Duration) {
	if observer := c.service.config.WriteLatency; observer != nil {
		observer.Observe(latency.Seconds())
	}
	if isSlow := latency >= tickloop.SlowRequestDuration; isSlow != c.hasSlowWrites.Load() {
		c.hasSlowWrites.Store(isSlow)
	}
}

// finishPolledLoads polls for the loads that a loop has left behind.
func (c *connection) finishPolledLoads() {
	for !c.isPolled.Load() && c.polledLoadCount.Load() > 0 {
		c.service.diskQueue.Submit()
		time.Sleep(loadPollInterval)
		c.service.diskQueue.TakeCompletions()
	}
}

// PrefetchState implements tickloop.Handler.
func (c *connection) PrefetchState() {
	var batch prefetch.Batch
	batch.AddBytes(unsafe.Pointer(c), int(unsafe.Offsetof(c.points)+unsafe.Offsetof(c.points.reads)+unsafe.Sizeof(c.points.reads[0])))
	prefetch.AddObject(&batch, &c.points.frames[0])
	batch.Load()
	prefetch.AddObject(&batch, c.reader)
	prefetch.AddObject(&batch, c.client)
	prefetch.AddSlice(&batch, c.inline.buffer[:cap(c.inline.buffer)])
	batch.Load()
}

// ServeTick implements tickloop.Handler. It leaves a large frame to the connection's goroutine.
func (c *connection) ServeTick() (batch tickloop.Batch, canContinue bool) {
	for !c.hasFailed && c.prepareInput() {
		err := c.reader.Fill()
		if canContinue = errors.Is(err, socket.ErrNoInput); canContinue {
			break
		}
		c.hasFailed = err != nil || !c.serveFrames()
	}
	c.flushDeferred()
	if c.polledLoadCount.Load() > 0 {
		c.service.diskQueue.TakeCompletions()
	}
	c.polledCompletions = c.completions.takeQueued(c.polledCompletions[:0])
	c.sendCompletions(c.polledCompletions, &c.inline)
	return c.endBatch(), canContinue
}
