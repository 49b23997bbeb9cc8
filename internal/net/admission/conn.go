package admission

import (
	"container/list"
	"net"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/processors"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// maxWriteBytes divides a large write, so that its progress is visible.
const maxWriteBytes = 256 << 10

// Conn is a socket that a Limiter tracks. It is below TLS. It is safe for concurrent use.
type Conn struct {
	net.Conn
	// The connection's server marks the time in which it waits for the rest of a request, or for the client to take a reply.
	Receiving, Sending Transfer

	// limiter is nil for an untracked connection.
	limiter    *Limiter
	acceptedAt time.Time
	share      atomic.Pointer[budget.Share]
	hasSlot    atomic.Bool
	// activeAt is the time from the limiter's creation to the last input.
	activeAt atomic.Int64

	// The limiter's mutex guards these fields. list is nil once the connection is closed.
	list    *list.List
	element *list.Element
	waiter  handshakeWaiter
	// isInHandshake is true while the connection counts in handshakeQueue.activeCount. Reading it needs no lock.
	isInHandshake atomic.Bool
}

// FindConn returns the Conn below stream and its wrappers, such as TLS. For a stream without one,
// such as an in-process pipe, it returns a Conn that has no limits and does no I/O.
func FindConn(stream net.Conn) *Conn {
	switch wrapper := stream.(type) {
	case *Conn:
		return wrapper
	case interface{ NetConn() net.Conn }:
		return FindConn(wrapper.NetConn())
	}
	return &Conn{}
}

// NetConn returns the wrapped connection, as tls.Conn does.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// OpenShare returns a new share of pool, as the memory of the connection's requests.
func (c *Conn) OpenShare(pool *budget.Pool) *budget.Share {
	share := pool.NewShare()
	c.share.Store(share)
	return share
}

// ClaimSlot precedes each data request. It refuses a new client while all slots belong to active ones.
func (c *Conn) ClaimSlot() *meta.Error {
	if c.limiter == nil || c.hasSlot.Load() {
		return nil
	}
	requestErr := c.limiter.claimSlot(c)
	c.hasSlot.Store(requestErr == nil)
	return requestErr
}

// MarkPeer exempts another node's connection from the limits on the number of connections.
func (c *Conn) MarkPeer() { c.moveTo(&c.limiter.peers) }

func (c *Conn) moveTo(destination *list.List) {
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	if c.list != nil {
		c.limiter.moveLocked(c, destination)
	}
}

// GetBufferBytes returns the size up to which a buffer of the connection may grow without a reservation.
// It falls as the number of connections rises.
func (c *Conn) GetBufferBytes() int {
	if c.limiter == nil {
		return maxBufferBytes
	}
	return int(c.limiter.bufferBytes.Load())
}

func (c *Conn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 {
		c.Receiving.byteCount.Add(int64(size))
		c.activeAt.Store(int64(time.Since(c.limiter.createdAt)))
	}
	return size, err
}

func (c *Conn) Write(data []byte) (writtenBytes int, err error) {
	c.endHandshake()
	c.Sending.Begin()
	defer c.Sending.End()
	for err == nil && writtenBytes < len(data) {
		var size int
		size, err = c.Conn.Write(data[writtenBytes:min(writtenBytes+maxWriteBytes, len(data))])
		c.Sending.byteCount.Add(int64(size))
		if writtenBytes += size; size == maxWriteBytes {
			processors.WakePoller()
		}
	}
	return writtenBytes, err
}

// Close frees the connection's slot.
func (c *Conn) Close() error {
	c.moveTo(nil)
	return c.Conn.Close()
}

func (c *Conn) getHeldBytes() int {
	if share := c.share.Load(); share != nil {
		return share.GetUsedBytes()
	}
	return 0
}

func (c *Conn) isIdle() bool { return !socket.HasUnreadInput(c) && c.getHeldBytes() == 0 }

// sampleProgress is called once per sweep.
func (c *Conn) sampleProgress(isContended func(*budget.Pool) bool) (isStalled bool) {
	share := c.share.Load()
	blocksOthers := share != nil && isContended(share.GetPool()) && share.GetUsedBytes() > minContendedBytes
	isReceivingStalled := c.Receiving.sampleProgress(0, blocksOthers)
	isSendingStalled := c.Sending.sampleProgress(c.Sending.sampleAcknowledged(c.Conn), blocksOthers)
	return isReceivingStalled || isSendingStalled
}
