package router

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// detachedAttempt is the attempt of a write on a node that has become unresponsive. The call searches for a new leaseholder
// meanwhile. If the node was only paused, the call takes this attempt's result: a repeat would be replicated a second time,
// just when the node has a backlog. The connection's mutex guards it.
type detachedAttempt struct {
	conn   *connection
	callID dataprotocol.CallID
	// reply is nil while the attempt is in flight.
	reply *dataprotocol.Frame
}

// detachWritesLocked precedes the abandonment of the repeatable calls on an unresponsive connection.
func (c *connection) detachWritesLocked() {
	for index := range c.slots {
		if request := &c.slots[index]; request.kind == kindWrite && request.call != nil && request.encodedBytes > 0 && request.call.canRepeat() {
			if c.detachedAttempts == nil {
				c.detachedAttempts = map[dataprotocol.CallID]*detachedAttempt{}
			}
			attempt := &detachedAttempt{conn: c, callID: dataprotocol.CallID(index)}
			c.detachedAttempts[attempt.callID], request.getWrite().detached = attempt, attempt
		}
	}
}

// keepDetachedReplyLocked takes each reply for which no call waits.
func (c *connection) keepDetachedReplyLocked(frame dataprotocol.Frame) {
	if attempt := c.detachedAttempts[frame.CallID]; attempt != nil {
		delete(c.detachedAttempts, frame.CallID)
		attempt.reply = &dataprotocol.Frame{Kind: frame.Kind, Body: bytes.Clone(frame.Body)}
	}
}

// tryRejoinAttempt takes the place of a further attempt on c.target if it returns true. The call has then
// ended with the result of its detached attempt, or waits for that again.
func (c *call) tryRejoinAttempt() bool {
	attempt := c.detached
	if attempt == nil {
		return false
	}
	conn := attempt.conn
	conn.mutex.Lock()
	reply := attempt.reply
	isResponsive := conn.failure == nil && (!conn.health.isMarkedDown || conn.health.hasReceived.Load())
	if reply == nil && isResponsive && conn.node == c.target {
		delete(conn.detachedAttempts, attempt.callID)
		c.detached, conn.nextExpiry = nil, min(conn.nextExpiry, c.deadline)
		conn.slots[attempt.callID].call = c
		conn.mutex.Unlock()
		return true
	}
	conn.mutex.Unlock()
	if reply == nil || reply.Kind == dataprotocol.KindError {
		return false
	}
	c.detached, c.target = nil, conn.node
	c.handleReply(*reply)
	return true
}
