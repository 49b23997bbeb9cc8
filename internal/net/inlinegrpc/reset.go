package inlinegrpc

import (
	"context"
	"time"

	"golang.org/x/net/http2"
)

// resetTimeout is how long a client may take to answer a ping, before ResetCall closes its connection.
const resetTimeout = 5 * time.Second

// ResetCall ends the call of a handler's context with RESOURCE_EXHAUSTED, and discards its queued messages. It does not wait.
// An error from the handler cannot do that, because grpc-go sends the trailers after all messages.
func ResetCall(ctx context.Context) {
	call := GetCall(ctx)
	table, output := call.table, call.table.barrier.output
	streamID, isOpen := table.findStreamID(call)
	if !isOpen {
		return
	}
	output.resetStreamIDs.Store(streamID, struct{}{})
	output.hasResets.Store(true)
	go func() { _ = output.writeFrames(wakePing) }() // The reading goroutine sees a failed connection.
	time.AfterFunc(resetTimeout, func() {
		if _, isPending := output.resetStreamIDs.Load(streamID); isPending && table.findCall(streamID) != nil {
			_ = table.client.Close()
		}
	})
}

func (t *callTable) findStreamID(call *Call) (_ uint32, isOpen bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for streamID, other := range t.calls {
		if other == call {
			return streamID, true
		}
	}
	return 0, false
}

// applyResets completes the calls of ResetCall. Only the reading goroutine can pass a frame to grpc-go.
func (c *conn) applyResets() {
	if !c.output.hasResets.Load() || !c.output.hasResets.Swap(false) {
		return
	}
	for key := range c.output.resetStreamIDs.Range {
		if streamID := key.(uint32); c.calls.findCall(streamID) != nil {
			c.resetStream(streamID, http2.ErrCodeEnhanceYourCalm)
		}
		c.output.resetStreamIDs.Delete(key)
	}
}
