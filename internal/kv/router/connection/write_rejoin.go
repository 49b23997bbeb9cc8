package connection

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// detachedAttempt is the attempt of a write on a node that has become unresponsive. The call searches for a new leaseholder
// meanwhile. If the node was only paused, the call takes this attempt's result: a repeat would be replicated a second time,
// just when the node has a backlog. The connection's mutex guards it.
type detachedAttempt struct {
	conn   *Conn
	callID dataprotocol.CallID
	// reply is nil while the attempt is in flight.
	reply *dataprotocol.Frame
}

// WriteState is what the connections keep of a write from one attempt to the next.
type WriteState struct {
	// detached is nil unless an attempt has been left to an unresponsive node.
	detached *detachedAttempt
}

// getWrite requires a slot of KindWrite whose call still waits.
func (s *Request) getWrite() *WriteState { return s.call.(WriteAttempt).GetWriteState() }

// detachWritesLocked precedes the abandonment of the repeatable calls on an unresponsive connection.
func (c *Conn) detachWritesLocked() {
	for index := range c.slots {
		if request := &c.slots[index]; request.kind == KindWrite && request.call != nil && request.encodedBytes > 0 && request.call.CanRepeat() {
			if c.detachedAttempts == nil {
				c.detachedAttempts = map[dataprotocol.CallID]*detachedAttempt{}
			}
			detached := &detachedAttempt{conn: c, callID: dataprotocol.CallID(index)}
			c.detachedAttempts[detached.callID], request.getWrite().detached = detached, detached
		}
	}
}

// keepDetachedReplyLocked takes each reply for which no call waits.
func (c *Conn) keepDetachedReplyLocked(frame dataprotocol.Frame) {
	if detached := c.detachedAttempts[frame.CallID]; detached != nil {
		delete(c.detachedAttempts, frame.CallID)
		detached.reply = &dataprotocol.Frame{Kind: frame.Kind, Body: bytes.Clone(frame.Body)}
	}
}

// RejoinAttempt takes the place of a further attempt of write on the node, unless isRejoined is false. With a reply, the detached
// attempt has succeeded on source. Without one, it is in flight on this node, and write waits for it until expiresAt.
func (n *Node) RejoinAttempt(write WriteAttempt, expiresAt hlc.Instant) (reply *dataprotocol.Frame, source *Node, isRejoined bool) {
	state := write.GetWriteState()
	if state.detached == nil {
		return nil, nil, false
	}
	conn, callID := state.detached.conn, state.detached.callID
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if reply = state.detached.reply; reply != nil {
		state.detached = nil
		return reply, conn.node, reply.Kind != dataprotocol.KindError
	}
	isResponsive := conn.failure == nil && (!conn.health.isMarkedDown || conn.health.hasReceived.Load())
	if !isResponsive || conn.node != n {
		return nil, nil, false
	}
	delete(conn.detachedAttempts, callID)
	state.detached, conn.slots[callID].call, conn.nextExpiry = nil, write, min(conn.nextExpiry, expiresAt)
	return nil, n, true
}
