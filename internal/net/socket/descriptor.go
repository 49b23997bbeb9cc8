package socket

import (
	"cmp"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// attachment is a descriptor in Go's poller.
type attachment struct {
	file interface {
		Close() error
		SetReadDeadline(time.Time) error
		SetWriteDeadline(time.Time) error
	}
	raw syscall.RawConn
}

// movableDescriptor is a socket that can leave Go's poller, which wakes a thread for each segment even if no goroutine waits.
// Only closing a descriptor takes it out, so the socket changes between duplicates. It is safe for concurrent use.
type movableDescriptor struct {
	// attached is closed unless isAttached is true. Both change under mutex.
	attached   atomic.Pointer[attachment]
	isAttached atomic.Bool

	mutex sync.RWMutex
	// detached is -1 except between detach and finishDetachment. onAttach is nil then too.
	detached int
	onAttach func(willWait bool)
	isClosed bool
}

func (d *movableDescriptor) initializeDescriptor(conn *net.TCPConn) {
	raw, _ := conn.SyscallConn() // It fails only for a nil connection.
	d.attached.Store(&attachment{conn, raw})
	d.isAttached.Store(true)
	d.detached = -1
}

// Control is that of syscall.RawConn. use must not wait.
func (d *movableDescriptor) Control(use func(descriptor uintptr)) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.detached < 0 {
		return d.attached.Load().raw.Control(use)
	}
	use(uintptr(d.detached))
	return nil
}

// Read is that of syscall.RawConn.
func (d *movableDescriptor) Read(attempt func(descriptor uintptr) bool) error {
	if !d.isAttached.Load() && d.tryDetached(attempt) {
		return nil
	}
	return d.attach(true).raw.Read(attempt)
}

// Write is that of syscall.RawConn.
func (d *movableDescriptor) Write(attempt func(descriptor uintptr) bool) error {
	if !d.isAttached.Load() && d.tryDetached(attempt) {
		return nil
	}
	return d.attach(true).raw.Write(attempt)
}

func (d *movableDescriptor) tryDetached(attempt func(descriptor uintptr) bool) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.detached >= 0 && attempt(uintptr(d.detached))
}

// detach clears the deadlines. No Read or Write may be in progress. The next attach or closeDescriptor calls onAttach.
func (d *movableDescriptor) detach(onAttach func(willWait bool)) (isDetached bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	attached, duplicate := d.attached.Load(), -1
	if d.isClosed || attached.raw.Control(func(descriptor uintptr) { duplicate = duplicateDescriptor(descriptor) }) != nil || duplicate < 0 {
		return false
	}
	d.detached, d.onAttach = duplicate, onAttach
	d.isAttached.Store(false)
	_ = attached.file.Close() // The socket stays open, so nothing can fail.
	return true
}

// duplicateDescriptor returns -1 if the process has no free descriptor.
func duplicateDescriptor(descriptor uintptr) int {
	duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return -1
	}
	return duplicate
}

// attach precedes each wait and each change of a deadline. The result is closed if the socket is, or if the process has no free descriptor.
func (d *movableDescriptor) attach(willWait bool) *attachment {
	if d.isAttached.Load() {
		return d.attached.Load()
	}
	d.mutex.Lock()
	onAttach := d.onAttach
	if d.detached >= 0 && !d.isAttached.Load() {
		d.attachLocked(duplicateDescriptor(uintptr(d.detached)))
	}
	d.mutex.Unlock()
	if onAttach != nil {
		onAttach(willWait)
	}
	return d.attached.Load()
}

func (d *movableDescriptor) attachLocked(descriptor int) {
	if descriptor >= 0 {
		file := os.NewFile(uintptr(descriptor), "socket")
		raw, _ := file.SyscallConn() // It fails only for a nil file.
		d.attached.Store(&attachment{file, raw})
		d.isAttached.Store(true)
	}
}

// finishDetachment needs no free descriptor.
func (d *movableDescriptor) finishDetachment() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isAttached.Load() {
		d.attachLocked(d.detached)
	} else if d.detached >= 0 {
		_ = unix.Close(d.detached) // As in detach.
	}
	d.detached, d.onAttach = -1, nil
}

func (d *movableDescriptor) closeDescriptor() error {
	d.mutex.Lock()
	detached, onAttach, isAttached := d.detached, d.onAttach, d.isAttached.Load()
	d.detached, d.onAttach, d.isClosed = -1, nil, true
	d.mutex.Unlock()
	err := d.attached.Load().file.Close()
	if detached < 0 {
		return err
	}
	defer onAttach(false)
	if closeErr := unix.Close(detached); closeErr != nil || !isAttached {
		return closeErr
	}
	return err
}

// SetReadDeadline implements net.Conn.
func (s *Conn) SetReadDeadline(deadline time.Time) error {
	return s.raw.attach(false).file.SetReadDeadline(deadline)
}

// SetWriteDeadline implements net.Conn.
func (s *Conn) SetWriteDeadline(deadline time.Time) error {
	return s.raw.attach(false).file.SetWriteDeadline(deadline)
}

// SetDeadline implements net.Conn.
func (s *Conn) SetDeadline(deadline time.Time) error {
	return cmp.Or(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}
