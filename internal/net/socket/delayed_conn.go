package socket

import (
	"bytes"
	"net"
	"sync"
	"time"
)

// The bytes in flight in each direction of a delayed connection are bounded by these two together.
const (
	delayedChunkBytes = 16 << 10
	delayedChunkCount = 2048
)

// delayedChunk is data, or the error that ended the data, with its simulated arrival time.
type delayedChunk struct {
	data    []byte
	err     error
	dueTime time.Time
}

type delayedConn struct {
	net.Conn
	oneWayDelay        time.Duration
	incoming, outgoing chan delayedChunk
	// current is the unread rest of the last chunk taken from incoming.
	current   delayedChunk
	closed    chan struct{}
	closeOnce sync.Once
}

// NewDelayedConn delays each direction of conn by half of roundTrip, so only one end wraps its connection.
// Close discards what is in flight, and an expired deadline ends the connection.
// With roundTrip zero it returns conn.
func NewDelayedConn(conn net.Conn, roundTrip time.Duration) net.Conn {
	if roundTrip <= 0 {
		return conn
	}
	delayed := &delayedConn{
		Conn:        conn,
		oneWayDelay: roundTrip / 2,
		incoming:    make(chan delayedChunk, delayedChunkCount),
		outgoing:    make(chan delayedChunk, delayedChunkCount),
		closed:      make(chan struct{}),
	}
	go delayed.receiveChunks()
	go delayed.sendChunks()
	return delayed
}

func (c *delayedConn) Read(buffer []byte) (int, error) {
	for len(c.current.data) == 0 {
		if c.current.err != nil {
			return 0, c.current.err
		}
		c.current = c.takeDueChunk(c.incoming)
	}
	size := copy(buffer, c.current.data)
	c.current.data = c.current.data[size:]
	return size, nil
}

func (c *delayedConn) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); offset += delayedChunkBytes {
		if !c.putChunk(c.outgoing, data[offset:min(offset+delayedChunkBytes, len(data))], nil) {
			return offset, net.ErrClosed
		}
	}
	return len(data), nil
}

func (c *delayedConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

func (c *delayedConn) receiveChunks() {
	buffer := make([]byte, delayedChunkBytes)
	for {
		size, err := c.Conn.Read(buffer)
		if !c.putChunk(c.incoming, buffer[:size], err) || err != nil {
			return
		}
	}
}

func (c *delayedConn) sendChunks() {
	for {
		chunk := c.takeDueChunk(c.outgoing)
		if chunk.err != nil {
			return
		}
		if _, err := c.Conn.Write(chunk.data); err != nil {
			_ = c.Close()
			return
		}
	}
}

// putChunk queues a copy of data, and reports whether the connection is still open.
func (c *delayedConn) putChunk(queue chan<- delayedChunk, data []byte, err error) bool {
	select {
	case <-c.closed:
		return false
	default:
	}
	select {
	case queue <- delayedChunk{bytes.Clone(data), err, time.Now().Add(c.oneWayDelay)}:
		return true
	case <-c.closed:
		return false
	}
}

func (c *delayedConn) takeDueChunk(queue <-chan delayedChunk) delayedChunk {
	select {
	case chunk := <-queue:
		time.Sleep(time.Until(chunk.dueTime))
		return chunk
	case <-c.closed:
		return delayedChunk{err: net.ErrClosed}
	}
}
