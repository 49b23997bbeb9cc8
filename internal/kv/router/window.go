package router

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/retrypolicy"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
)

// Each attempt of a write or of a large read holds a ticket of its node's window. A commit takes its tickets in commit_window.go.

const (
	// maxSmallWriteBytes of key and value are admitted by a node that refuses larger writes.
	maxSmallWriteBytes = 16<<10 - 512
	// largeWriteLatency is how long an overloaded node may take for a large write that it has admitted: 2 s in its queue, and then its replication.
	largeWriteLatency = 3 * time.Second
	// minReadWait is short, because another replica may have capacity.
	minReadWait = 80 * time.Millisecond
	// These reads wait for the same part of their timeout as in a node. The callers of a gateway did not cause each other's refusals.
	longReadWaitDivisor, gatewayPageWaitDivisor = 4, 8
	// maxKeysInFlight bounds the large gets of a client. That is 2.5 million keys a second over a round trip of 50 ms.
	maxKeysInFlight, largeGetWaitDivisor = 128 << 10, 8
)

var errTooManyKeys = meta.NewOverloadedError(meta.ReasonReads, "the get has waited too long behind other large gets of this client")

// admitKeys precedes any work on the keys of a large get. Its parts are small reads, which are refused one by one,
// so under overload nearly every get would lose one after the client has sorted its keys and the nodes have read the rest.
func (m *multiRead) admitKeys(keyCount int) (release func(), _ *Error) {
	limit, maxWait := &m.client.followerKeys, m.plan.deadline.Sub(m.startedAt)/largeGetWaitDivisor
	if m.plan.needsLeaseholder() {
		limit, maxWait = &m.client.leaseholderKeys, m.plan.deadline.Sub(m.startedAt)/2 // These can wait for a failover.
	}
	if !limit.TryAcquire(int64(keyCount)) {
		ctx, cancel := context.WithTimeout(m.ctx, maxWait)
		defer cancel()
		if limit.Acquire(ctx, int64(keyCount)) != nil {
			if m.ctx.Err() != nil {
				return nil, errCanceled
			}
			return nil, errTooManyKeys
		}
	}
	return func() { limit.Release(int64(keyCount)) }, nil
}

func newWriteTicket(write *writeCall, sizeBytes int) connection.Ticket {
	class := connection.ClassWrite
	switch isLarge := sizeBytes > maxSmallWriteBytes; {
	case write.isBulk && isLarge:
		class = connection.ClassBulkLargeWrite
	case write.isBulk:
		class = connection.ClassBulkWrite
	case isLarge:
		class = connection.ClassLargeWrite
	}
	return connection.Ticket{
		Waiter: &write.call, Class: class, Cost: callOverheadBytes + sizeBytes,
		StartedAt: write.startedAt, BatchIndex: write.groupIndex, IsInBatch: write.group != nil && len(write.group.members) > 1,
	}
}

func (c *call) isLargeWrite() bool {
	return c.IsWrite() && c.ticket != nil && c.ticket.Cost > callOverheadBytes+maxSmallWriteBytes
}

// getWriteWaitDeadline leaves half of the timeout for the last attempt, so that its outcome does not become unknown.
// A batch leaves a quarter, because its last writes wait for its first, but a large write up to largeWriteLatency.
func (c *call) getWriteWaitDeadline() hlc.Instant {
	switch timeout := c.deadline.Sub(c.startedAt); {
	case !c.ticket.IsInBatch:
		return c.startedAt.Add(timeout / 2)
	case c.isLargeWrite():
		return c.deadline.Add(-min(max(timeout/4, largeWriteLatency), timeout/2))
	default:
		return c.deadline.Add(-timeout / 4)
	}
}

// getFinalRefusal returns the refusal with which a large write that has had no effect must end, although the lease may have moved, or nil.
// All waiting writes would otherwise go to the new leaseholder at once, whose window has no limit yet, and time out there.
func (c *call) getFinalRefusal() *Error {
	if c.ticket.LastRefusal != nil && c.isLargeWrite() && !c.retry.IsAmbiguous && c.client.time.ReadMonotonic() >= c.getWriteWaitDeadline() {
		return c.ticket.LastRefusal
	}
	return nil
}

// newReadTicket orders the parts of a read by the start of that read, so the oldest finishes first.
func (c *call) newReadTicket(now hlc.Instant) *connection.Ticket {
	ticket := &connection.Ticket{Waiter: c, Class: connection.ClassPage, Cost: 1, StartedAt: c.startedAt}
	if c.PrefersLeaseholder() {
		ticket.Class = connection.ClassStrongPage
	}
	var wait time.Duration
	if operation := c.GetOperation(); operation != nil {
		if ticket.StartedAt = operation.StartedAt; operation.IsLong {
			ticket.Class, wait = connection.ClassLongRead, c.deadline.Sub(ticket.StartedAt)/longReadWaitDivisor
		} else if c.client.gateway != nil {
			wait = c.deadline.Sub(ticket.StartedAt) / gatewayPageWaitDivisor
		}
	}
	ticket.IsInBatch = wait > 0
	ticket.WaitDeadline = min(max(ticket.StartedAt.Add(wait), now.Add(minReadWait)), c.deadline)
	return ticket
}

// isExemptRead reports whether a large read needs no ticket. Like a node, the window refuses no part of a read that has results.
// And a read must be sent to be hedged, so it does not wait for a node that has stopped answering.
// That does not apply in a flood, where no read waits, and all of them would be sent to a node that is only overloaded.
func (c *call) isExemptRead() bool {
	operation := c.GetOperation()
	return operation != nil && operation.HasResults.Load() ||
		c.read != nil && c.target.IsOverdue() && !c.target.IsFlooded(c.ticket.Class, c.client.time.ReadMonotonic())
}

// admission keeps the first ticket with which a part of a multiRead has succeeded, until that read ends.
// So the window counts reads, as a node does, and not their parts. It is safe for concurrent use.
type admission struct {
	mutex    sync.Mutex
	ticket   *connection.Ticket
	hasEnded bool
}

// tryKeep returns false if the caller must release ticket. a may be nil.
func (a *admission) tryKeep(ticket *connection.Ticket) bool {
	if a == nil {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isKept := a.ticket == nil && !a.hasEnded
	if isKept {
		a.ticket = ticket
	}
	return isKept
}

// beginAdmission precedes a read of several batches, which must call end.
func (m *multiRead) beginAdmission() (end func()) {
	kept := &admission{}
	m.admission = kept
	return func() {
		kept.mutex.Lock()
		ticket := kept.ticket
		kept.hasEnded = true
		kept.mutex.Unlock()
		ticket.Release(true)
	}
}

// releaseAfterSuccess precedes the handling of a reply that is no error.
func (c *call) releaseAfterSuccess() {
	if c.ticket.IsHeld() && c.read != nil && c.read.admission.tryKeep(c.ticket) {
		c.ticket = nil
	}
	c.ticket.Release(true)
}

// acquireTicket reports whether the attempt may be sent now. Otherwise the call waits, or has failed.
func (c *call) acquireTicket(now hlc.Instant) bool {
	switch {
	case c.read != nil && c.read.request.IsLarge():
		if c.ticket = c.newReadTicket(now); c.isExemptRead() {
			return true
		}
	case c.ticket != nil:
		c.ticket.WaitDeadline = c.getWriteWaitDeadline()
	default:
		return true
	}
	isHeld, refusal := c.target.Acquire(c.ticket, now)
	if refusal == nil {
		return isHeld
	}
	// An ambiguous write has no result yet. One that is late without a refusal has waited for a failover.
	if c.IsWrite() && (c.retry.IsAmbiguous || c.ticket.LastRefusal == nil && now >= c.ticket.WaitDeadline) {
		c.target.AcquireBeyondLimit(c.ticket)
		return true
	}
	c.handleWindowRefusal(refusal, now)
	return false
}

// handleWindowRefusal keeps a flood of reads from the other replicas, where it would spend the budget of hedges.
func (c *call) handleWindowRefusal(refusal *Error, now hlc.Instant) {
	if c.read != nil && c.target.IsFlooded(c.ticket.Class, now) {
		c.operation.failCall(refusal)
	} else {
		c.HandleFailure(refusal, false)
	}
}

// ShouldStopWaiting implements connection.Waiter.
func (c *call) ShouldStopWaiting(now hlc.Instant) bool {
	return c.IsAbandoned() || c.isExemptRead() || c.target.IsDegraded() && c.HasLostLease(c.target.ID, now)
}

// EndWait implements connection.Waiter. A write applies the splits and lease moves that the client has learned of meanwhile.
func (c *call) EndWait(refusal *Error, now hlc.Instant) {
	if refusal != nil && !c.isExemptRead() {
		c.handleWindowRefusal(refusal, now)
		return
	}
	hasMoved := false
	if entry := c.client.findRange(c.key, c.Route); c.IsWrite() && entry != c.entry {
		if hasMoved = entry.Leaseholder != c.target.ID; !hasMoved {
			c.entry = entry
		}
	}
	if !c.ticket.IsHeld() || hasMoved || c.target.GetOutage() != nil || c.IsAbandoned() {
		c.ticket.Release(false)
		c.retry.Round, c.attemptCount = retrypolicy.Round{}, c.attemptCount-1
		c.retryAttempt()
	} else if err := c.operation.prepareAttempt(); err != nil {
		c.ticket.Release(false)
		c.operation.failCall(err)
	} else {
		c.sendAttempt(now)
	}
}

// releaseAfterError takes the error with which the node has answered. It returns true if the call waits to be sent again.
func (c *call) releaseAfterError(cause *Error) (isWaiting bool) {
	switch now := c.client.time.ReadMonotonic; {
	case !c.ticket.IsHeld():
	case c.isLargeWrite() && meta.IsSlowNodeError(cause):
		// The lease is likely to move, so the write does not wait for this node.
		c.target.ReleaseRefused(c.ticket, meta.NewOverloadedError(meta.ReasonWrites, "%s", cause.Message), now())
	case !c.ticket.Class.IsLimitedBy(cause) || c.IsWrite() && namesOtherLeaseholder(cause, c.target):
		c.ticket.Release(true)
	case c.IsWrite():
		return c.target.RequeueRefused(c.ticket, cause, now())
	default:
		c.target.ReleaseRefused(c.ticket, cause, now())
	}
	return false
}

// namesOtherLeaseholder reports whether the node that has sent refusal knows that the lease is elsewhere. It checks its capacity first.
func namesOtherLeaseholder(refusal *Error, sender *connection.Node) bool {
	return len(refusal.Ranges) > 0 && refusal.Ranges[0].Leaseholder != 0 && refusal.Ranges[0].Leaseholder != sender.ID
}

// isFloodingWrite reports whether the call is a write without an effect so far, among more than its last node admits.
// It would be refused after any retry, and would meanwhile take the retry budget from the writes whose outcome is unknown.
func (c *call) isFloodingWrite(now hlc.Instant) bool {
	if !c.IsWrite() || c.ticket == nil || c.retry.IsAmbiguous || c.entry == nil {
		return false
	}
	leaseholder := c.client.nodes.FindNode(c.entry.Leaseholder)
	return leaseholder != nil && leaseholder.IsFlooded(c.ticket.Class, now)
}
