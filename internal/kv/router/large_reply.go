package router

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// All callers of a gateway share its connections, on which replies arrive in order. So beyond a short burst, a replica only
// reports the size of a large reply. The gateway reserves that much of the caller's memory, and repeats the read on a separate
// connection. A caller that does not take its replies therefore causes no further transfer, and small replies wait for none.

var errPartTooLarge = meta.NewOverloadedError(meta.ReasonMemory, "the rows of a speculative part exceed twice its byte limit")

// fetchLargeReply handles a KindReplySize frame as handleSuccess does.
func (r *readCall) fetchLargeReply(frame dataprotocol.Frame) error {
	byteCount, err := dataprotocol.DecodeReplySize(frame.Body)
	if err != nil {
		return err
	}
	if r.isSpeculative && byteCount > 2*r.request.ByteLimit {
		r.failCall(errPartTooLarge)
		return nil
	}
	if requestErr := r.client.reserveFrom(r.getAccount(), byteCount); requestErr != nil {
		r.failCall(requestErr)
		return nil
	}
	// The same replica is asked again, which counts as neither an attempt nor a retry.
	r.largeReplyBytes = byteCount
	r.attemptCount--
	r.retry.Round.RemoveLastNode()
	r.retryAttempt()
	return nil
}

// releaseLargeReply precedes the end of the call. Its receiver charges the rows that it keeps.
func (r *readCall) releaseLargeReply() {
	if r.largeReplyBytes > 0 {
		r.getAccount().Release(r.largeReplyBytes)
		r.largeReplyBytes = 0
	}
}

func (r *readCall) getAccount() memoryAccount {
	if r.callerMemory != nil {
		return r.callerMemory
	}
	return r.client.memory
}

// chooseConnection returns the connection to the target for the next attempt.
func (c *call) chooseConnection() *connection.Conn {
	if c.largeReplyBytes > 0 {
		return c.target.GetLargeReplyConnection()
	}
	if c.isBulk {
		return c.target.GetBulkConnection()
	}
	return c.target.GetConnection()
}
