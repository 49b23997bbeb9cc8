package router

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
)

var errWriteFlood = meta.NewOverloadedError(meta.ReasonWrites, "nodes refuse this client's writes, and it has no budget left to retry this one")

// GetWriteState implements connection.WriteAttempt for a call whose operation is a writeCall.
func (c *call) GetWriteState() *connection.WriteState { return &c.operation.(*writeCall).state }

// isRedirectedWrite reports whether a refused write goes on to the leaseholder. Those of a flood would only queue for the budget of retries.
func (c *call) isRedirectedWrite(refusal *Error) bool {
	return c.IsWrite() && namesOtherLeaseholder(refusal, c.target) && !c.isFloodingWrite(c.client.time.ReadMonotonic())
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
