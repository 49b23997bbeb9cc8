package router

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// minTransferTimeout is the first bound on the wait for one message while bytes arrive, which may be those of other streams.
	minTransferTimeout = 30 * time.Second
	// A raised bound lasts for transferTimeoutLifetimes times its own length.
	transferTimeoutLifetimes = 4
)

// transferTimeout doubles whenever it ends a stream, so that the retry can finish a message on any link. It is safe for concurrent use.
type transferTimeout struct {
	mutex       sync.Mutex
	raised      time.Duration
	raisedUntil hlc.Instant
}

// endsWait reports whether a stream that has waited this long must end.
func (t *transferTimeout) endsWait(startedAt, now hlc.Instant, timeout time.Duration) bool {
	if now.Sub(startedAt) < timeout {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.raised, t.raisedUntil = 2*timeout, now.Add(transferTimeoutLifetimes*2*timeout)
	return true
}

func (t *transferTimeout) getTimeout(now hlc.Instant) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now < t.raisedUntil {
		return t.raised
	}
	return minTransferTimeout
}

// inputTimingConn stores the time of its last input in inputAt.
type inputTimingConn struct {
	net.Conn
	time    hlc.Source
	inputAt *atomic.Int64
}

func (c inputTimingConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 {
		c.inputAt.Store(int64(c.time.ReadMonotonic()))
	}
	return size, err
}

// receiveTimer cancels a stream that waits for a message while its connection has had no input for idleTimeout.
// Keepalives queue behind a large message, so only bytes show that a slow link works.
type receiveTimer struct {
	client      *Client
	conn        *streamConnection
	idleTimeout time.Duration
	cancel      context.CancelCauseFunc

	mutex           sync.Mutex
	timer           *time.Timer
	isWaiting       bool
	startedAt       hlc.Instant
	transferTimeout time.Duration
}

func (t *receiveTimer) startWait() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isWaiting, t.startedAt = true, t.client.time.ReadMonotonic()
	if t.transferTimeout = t.client.watches.transfers.getTimeout(t.startedAt); t.timer == nil {
		t.timer = time.AfterFunc(t.idleTimeout, t.checkProgress)
	} else {
		t.timer.Reset(t.idleTimeout)
	}
}

func (t *receiveTimer) endWait() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isWaiting = false
	t.timer.Stop()
}

func (t *receiveTimer) checkProgress() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.client.time.ReadMonotonic()
	switch idleDuration := now.Sub(max(t.startedAt, hlc.Instant(t.conn.inputAt.Load()))); {
	case !t.isWaiting:
	case idleDuration >= t.idleTimeout:
		t.cancel(errReceiveTimeout)
	case t.client.watches.transfers.endsWait(t.startedAt, now, t.transferTimeout):
		t.cancel(meta.NewError(meta.CodeUnavailable, "the node has completed no message for %s", t.transferTimeout))
	default:
		t.timer.Reset(t.idleTimeout - idleDuration)
	}
}
