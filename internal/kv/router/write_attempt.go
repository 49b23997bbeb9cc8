package router

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
)

var errWriteShed = meta.NewOverloadedError(meta.ReasonWrites, "nodes refuse this client's writes, and it has no budget left to retry this one")

// GetWriteState implements connection.WriteAttempt for a call whose operation is a writeCall.
func (c *call) GetWriteState() *connection.WriteState { return &c.operation.(*writeCall).state }

// UpdateRangeID implements connection.WriteAttempt.
func (c *call) UpdateRangeID() {
	if entry := c.client.ranges.Find(c.key); entry.DescriptorVersion > c.entry.DescriptorVersion && entry.Leaseholder == c.target.ID {
		c.operation.(*writeCall).request.RangeID = entry.RangeID
	}
}

// isRedirectedWrite reports whether a refused write goes on to the leaseholder. Those of a flood would only queue for the budget of retries.
func (c *call) isRedirectedWrite(refusal *Error) bool {
	return c.IsWrite() && connection.NamesOtherLeaseholder(refusal, c.target) && !c.client.nodes.IsShedding(c.isBulk, c.client.time.ReadMonotonic())
}

// isShedWrite reports whether a call fails instead of queueing for the budget of retries. A write of a flood would be refused
// seconds later, and would meanwhile delay those whose outcome is unknown.
func (c *call) isShedWrite(now hlc.Instant) bool {
	return c.IsWrite() && !c.isStep && !c.retry.IsAmbiguous && c.client.nodes.IsShedding(c.isBulk, now)
}

// tryRejoinAttempt reports whether a write has ended with the result of its attempt on a node that was unresponsive, or waits for that again.
func (c *call) tryRejoinAttempt() bool {
	if !c.retry.IsAmbiguous || c.isStep || !c.IsWrite() {
		return false
	}
	reply, source, isRejoined := c.target.RejoinAttempt(c, c.deadline)
	if isRejoined && reply != nil {
		c.target = source
		c.HandleReply(*reply)
	}
	return isRejoined
}
