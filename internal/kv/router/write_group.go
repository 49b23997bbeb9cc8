package router

import (
	"context"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// writeGroup collects the results of a blocking call.
type writeGroup struct {
	mutex sync.Mutex
	// results is nil once the caller has canceled the call.
	results        []WriteResult
	members        []groupMember
	remainingCount int
	finished       chan struct{}
	// delayed collects the writes that must wait, while runGroup begins them. Only its goroutine uses it.
	delayed []delayedWrite
}

// groupMember is the state of one write of a group.
type groupMember struct {
	// lifetime is zero until the first attempt.
	lifetime writeLifetime
	// fence is nil unless the call was canceled after an attempt.
	fence      *writeFence
	isFinished bool
}

func (c *Client) runWrites(ctx context.Context, writes []Write) []WriteResult {
	results := make([]WriteResult, len(writes))
	group := &writeGroup{
		results: results, members: make([]groupMember, len(writes)), remainingCount: len(writes), finished: make(chan struct{}),
	}
	if ctx.Err() != nil || !c.runGroup(ctx, group, writes) {
		group.cancelWrites(&c.fences, writes)
	}
	for i := range results {
		results[i].Err = AddContextError(ctx, results[i].Err)
	}
	return results
}

// runGroup returns false if ctx is canceled before all writes have finished.
func (c *Client) runGroup(ctx context.Context, group *writeGroup, writes []Write) bool {
	now := c.time.ReadMonotonic()
	deadline, canceled, isBulk := c.getDeadline(ctx, now), ctx.Done(), c.isBulkCaller(ctx, writes)
	for i := range writes {
		pending := c.writeCalls.Get().(*writeCall)
		pending.group, pending.groupIndex = group, i
		pending.beginCall(c, &writes[i], now, deadline, canceled, isBulk)
	}
	c.startDelayedWrites(group.delayed)
	return c.waitForCall(ctx, group.finished)
}

// cancelWrites gives each unfinished write its result, and fences those that have been sent.
func (g *writeGroup) cancelWrites(fences *fenceTable, writes []Write) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for i := range g.members {
		switch member := &g.members[i]; {
		case member.isFinished:
		case member.lifetime.expiration == 0:
			g.results[i].Err = exportError(errCanceled)
		default:
			member.fence = fences.addFence(writes[i].Key, member.lifetime)
			g.results[i].Err = newUnknownOutcomeError(errCanceled, member.lifetime.expiration)
		}
	}
	g.results = nil
}

// recordAttempt returns false if the call has been canceled, so that no fence would cover lifetime.
func (g *writeGroup) recordAttempt(index int, lifetime writeLifetime) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.members[index].lifetime = lifetime
	return g.results != nil
}

// recordResult returns the fence that cancelWrites has added for the write, or nil.
func (g *writeGroup) recordResult(index int, result WriteResult) *writeFence {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.results != nil {
		g.results[index], g.members[index].isFinished = result, true
		if g.remainingCount--; g.remainingCount == 0 {
			close(g.finished)
		}
	}
	return g.members[index].fence
}

// newUnknownOutcomeError returns the error of a write that can commit at or below expiration.
func newUnknownOutcomeError(cause *Error, expiration Timestamp) *Error {
	err := meta.NewError(meta.CodeOutcomeUnknown,
		"the write may or may not take effect, at or below timestamp %d: %s", expiration, cause.Message)
	err.Timestamp = expiration
	return err
}
