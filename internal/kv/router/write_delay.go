package router

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
)

const (
	// delayGoroutineBytes is the stack and the timer of the goroutine that waits for the delayed writes of one call.
	delayGoroutineBytes = 8 << 10
	// fencePollInterval is how late a write of a batch may notice that its fence is settled.
	fencePollInterval = 50 * time.Millisecond
)

// delayedWrite is a write whose first attempt waits for fences, or until startAt.
type delayedWrite struct {
	*writeCall
	fences  []*writeFence
	startAt hlc.Instant
}

// startDelayedWrites waits for writes, which belong to one call, on one goroutine. One for each would take several times their memory.
func (c *Client) startDelayedWrites(writes []delayedWrite) {
	if len(writes) == 0 {
		return
	}
	if err := c.reserveMemory(delayGoroutineBytes); err != nil {
		for _, write := range writes {
			write.failCall(err)
		}
		return
	}
	go func() {
		// The last write waits for its own signals.
		for len(writes) > 1 {
			writes = c.resumeDueWrites(writes)
		}
		defer c.memory.Release(delayGoroutineBytes)
		for _, write := range writes {
			write.waitAndDispatch()
		}
	}()
}

// resumeDueWrites dispatches the writes that need no further wait, and returns the others once one of them may be due.
func (c *Client) resumeDueWrites(writes []delayedWrite) []delayedWrite {
	now := c.time.ReadMonotonic()
	present, wakeAt := c.getReading(now).Time, writes[0].deadline
	writes = slices.DeleteFunc(writes, func(write delayedWrite) bool {
		dueAt := write.startAt
		for _, fence := range write.fences {
			if fence.delaysWrite(&write.request.Write) && fence.getExpiry(now, present) > now {
				dueAt = now.Add(fencePollInterval)
				break
			}
		}
		if dueAt > now {
			wakeAt = min(wakeAt, max(dueAt, now.Add(connection.MinCheckInterval)))
			return false
		}
		write.waitAndDispatch()
		return true
	})
	if len(writes) > 1 && !writes[0].waitUntil(wakeAt, nil) {
		for _, write := range writes {
			write.waitAndDispatch() // The call has ended, so this fails without a wait.
		}
		return nil
	}
	return writes
}

func (w delayedWrite) waitAndDispatch() {
	if err := w.waitForFences(&w.request.Write, w.fences); err != nil {
		w.failCall(err)
	} else if !w.waitUntil(w.startAt, nil) {
		w.failCall(errMinTimestampNotReached)
	} else {
		w.retryAttempt()
	}
}

// delaysWrite is false for a repeat of the fence's write, which is the same write.
func (f *writeFence) delaysWrite(write *meta.Write) bool {
	return (!write.HasRequestID() || write.RequestID != f.requestID) && !f.isSettled()
}

// getExpiry allows for a step of the cluster time, which can have passed the expiration early.
func (f *writeFence) getExpiry(now hlc.Instant, present Timestamp) hlc.Instant {
	return min(f.expiresAt, now.Add(f.expiration.Sub(present)))
}
