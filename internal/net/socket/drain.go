package socket

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// A request that has waited in a socket, as during a pause of this process, may be followed there by its
// cancellation or by the end of the stream. This file lets a handler learn that before it has any effect.
// Its functions need a connection that is, or wraps, one of New, and ignore any other.

// HasPeerClosed reports whether the end of conn's input has arrived, whether or not it has been read.
func HasPeerClosed(conn net.Conn) (isClosed bool) {
	s := FindConn(conn)
	return s != nil && (s.raw.Control(func(descriptor uintptr) { isClosed = isInputClosed(descriptor) }) != nil || isClosed)
}

// HasUnreadInput reports whether the kernel holds input of conn.
func HasUnreadInput(conn net.Conn) (hasInput bool) {
	s := FindConn(conn)
	return s != nil && s.raw.Control(func(descriptor uintptr) { hasInput = countUnreadBytes(descriptor) > 0 }) == nil && hasInput
}

// backlogBytes is well below the receive window of an idle connection.
const backlogBytes = 16 << 10

// BacklogCount counts how often a socket has delivered backlogBytes without running empty.
// Its receive window may have been full then, so the peer may have held more input back.
type BacklogCount uint64

// WaitForInput returns once conn's reader has handled all input, or the BacklogCount has risen, or ctx has ended.
// If the count is the same as at an earlier call, the reader has seen all that the peer sent while a request waited.
// The reader must keep reading, and must end ctx when a read fails.
func WaitForInput(ctx context.Context, conn net.Conn) BacklogCount {
	s := FindConn(conn)
	if s == nil {
		return 0
	}
	if !s.drain.isEmpty.Load() {
		select {
		case <-s.drain.addWaiter():
		case <-ctx.Done():
		}
	}
	return BacklogCount(s.drain.backlogCount.Load())
}

// drainTracker follows the reads of a socket. A reader asks for input only when it has handled all that it has buffered,
// so the layers above the socket, such as TLS, need not cooperate. Without a waiter it takes no lock.
type drainTracker struct {
	// isEmpty is true if the last read found no input.
	isEmpty, hasWaiter atomic.Bool
	backlogCount       atomic.Uint64
	// emptyCheckCount is the checkCount of processPauses before the last read that found no input.
	emptyCheckCount atomic.Int64
	// isReading is true from before a read until isEmpty has its result.
	isReading atomic.Bool
	// burstBytes belongs to the reader. It counts from the last empty read or backlog.
	burstBytes int

	mutex sync.Mutex
	// released is nil without a waiter.
	released chan struct{}
}

// readTracked is readDescriptor for the socket's reader.
func (d *drainTracker) readTracked(descriptor uintptr, buffer []byte) (int, error) {
	checkCount := processPauses.checkCount.Load()
	d.isReading.Store(true)
	size, err := readDescriptor(descriptor, buffer)
	isEmpty := err == syscall.EAGAIN //nolint:errorlint // A system call's error is never wrapped.
	if d.isEmpty.Store(isEmpty); isEmpty {
		d.emptyCheckCount.Store(checkCount)
	}
	d.isReading.Store(false)
	if d.burstBytes += max(size, 0); d.burstBytes >= backlogBytes {
		d.backlogCount.Add(1)
	} else if !isEmpty {
		return size, err
	}
	if d.burstBytes = 0; d.hasWaiter.Load() {
		d.releaseWaiters()
	}
	return size, err
}

func (d *drainTracker) addWaiter() <-chan struct{} {
	d.mutex.Lock()
	if d.released == nil {
		d.released = make(chan struct{})
		d.hasWaiter.Store(true)
	}
	released := d.released
	d.mutex.Unlock()
	if d.isEmpty.Load() {
		d.releaseWaiters()
	}
	return released
}

func (d *drainTracker) releaseWaiters() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.released != nil {
		close(d.released)
		d.released = nil
		d.hasWaiter.Store(false)
	}
}
