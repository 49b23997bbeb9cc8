package connection

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// lastOperationID is shared by all clients of a process. An ID need only be unique on one connection.
var lastOperationID atomic.Uint64

// Operation is the client's side of a meta.Operation. It is safe for concurrent use once its first request is sent.
type Operation struct {
	// Deadline is zero if it can still be extended.
	StartedAt, Deadline hlc.Instant
	IsLong              bool
	HasResults          atomic.Bool
	Canceled            <-chan struct{}

	mutex sync.Mutex
	// id is zero, and conns empty, until a request has been encoded.
	id         meta.OperationID
	conns      []*Conn
	isCanceled bool
}

// OperationAttempt is the attempt of a read that may belong to an Operation.
type OperationAttempt interface {
	Attempt
	// GetOperation may return nil.
	GetOperation() *Operation
}

// DescribeAt returns the operation without its ID.
func (o *Operation) DescribeAt(now hlc.Instant) meta.Operation {
	description := meta.Operation{Age: now.Sub(o.StartedAt), IsLong: o.IsLong, HasResults: o.HasResults.Load(), Canceled: o.Canceled}
	if o.Deadline != 0 {
		description.Timeout = max(o.Deadline.Sub(now), 1)
	}
	return description
}

// Cancel tells each node that has received a read of the operation to start none of them.
func (o *Operation) Cancel() {
	o.mutex.Lock()
	id, conns := o.id, o.conns
	o.conns, o.isCanceled = nil, true
	o.mutex.Unlock()
	for _, conn := range conns {
		conn.sendCancel(id)
	}
}

// addConnection returns the description for a request on conn. One that is encoded after Cancel has timed out.
func (o *Operation) addConnection(conn *Conn, now hlc.Instant) meta.Operation {
	description := o.DescribeAt(now)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.id == 0 {
		o.id = meta.OperationID(lastOperationID.Add(1))
	}
	if description.ID = o.id; o.isCanceled {
		description.Timeout = 1
	} else if !slices.Contains(o.conns, conn) {
		o.conns = append(o.conns, conn)
	}
	return description
}

// appendOperationLocked extends the read that begins at c.queue[start], if it belongs to an operation.
func (c *Conn) appendOperationLocked(pending Attempt, start int) {
	attempt, isOperationAttempt := pending.(OperationAttempt)
	if !isOperationAttempt || !c.hasOperations {
		return
	}
	if operation := attempt.GetOperation(); operation != nil {
		c.queue = dataprotocol.AppendOperation(c.queue, start, operation.addConnection(c, c.node.pool.config.Time.ReadMonotonic()))
	}
}

func (c *Conn) sendCancel(id meta.OperationID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.failure == nil && c.CountReads() > 0 {
		c.queue = dataprotocol.AppendCancel(c.queue, id)
		c.SignalWriter()
	}
}
