package inlinegrpc

import (
	"net"
	"time"

	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// arrival is the time from which a message's timeout counts: that of its latest part, minus the pauses of this process since its first.
type arrival struct {
	receivedAt time.Time
	pauseDelay time.Duration
}

// recordPart runs on the reading goroutine of conn.
func (a *arrival) recordPart(conn net.Conn) {
	now := time.Now()
	a.pauseDelay = max(a.pauseDelay, socket.GetPauseDelay(conn))
	a.receivedAt = now.Add(-a.pauseDelay)
}

func (c *Call) recordArrival() {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	c.arrival.recordPart(c.table.client)
}

// GetReceiveTime returns when the message of a unary call arrived, or zero if the call ended before its handler began.
func (c *Call) GetReceiveTime() time.Time {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	return c.arrival.receivedAt
}

// GetPauseDelay returns the pauses of this process that GetReceiveTime includes. The deadline of the call's context omits them.
func (c *Call) GetPauseDelay() time.Duration {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	return c.arrival.pauseDelay
}
