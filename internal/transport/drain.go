package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// maxDrainWait bounds WaitUntilDrained on a connection whose input arrives faster than it is read, or is not being read.
const maxDrainWait = 200 * time.Millisecond

// WaitUntilDrained returns once conn's reader has consumed all input and waits for more, or ctx has ended.
//
// A request that has waited in the socket, as during a pause of this process, may be followed there by its cancellation
// or by the end of the stream. After this call the server has seen either, and has canceled the request's context.
// It returns at once unless conn is, or wraps, a connection of NewSocket.
func WaitUntilDrained(ctx context.Context, conn net.Conn) {
	s := findSocket(conn)
	if s == nil || s.reader.blocked.isSet.Load() {
		return
	}
	timer := time.NewTimer(maxDrainWait)
	defer timer.Stop()
	select {
	case <-s.reader.blocked.getChannel():
	case <-ctx.Done():
	case <-timer.C:
	}
}

// blockedSignal tells whether the last system call in one direction of a socket would have blocked.
// It takes no lock unless it has a waiter.
type blockedSignal struct {
	isSet, hasWaiter atomic.Bool
	mutex            sync.Mutex
	// next is closed when isSet next becomes true. It is nil without a waiter.
	next chan struct{}
}

func (b *blockedSignal) setBlocked(isBlocked bool) {
	if b.isSet.Store(isBlocked); isBlocked && b.hasWaiter.Load() {
		b.wakeWaiters()
	}
}

// getChannel returns a channel that is closed once the signal is set.
func (b *blockedSignal) getChannel() <-chan struct{} {
	b.mutex.Lock()
	if b.next == nil {
		b.next = make(chan struct{})
		b.hasWaiter.Store(true)
	}
	next := b.next
	b.mutex.Unlock()
	if b.isSet.Load() {
		b.wakeWaiters()
	}
	return next
}

func (b *blockedSignal) wakeWaiters() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
		b.hasWaiter.Store(false)
	}
}
