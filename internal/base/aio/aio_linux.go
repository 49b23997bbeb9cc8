package aio

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/base/processors"
)

// Operation is the opcode of a Request.
type Operation uint16

// The operations.
const (
	OperationRead  Operation = 0 // IOCB_CMD_PREAD
	OperationWrite Operation = 1 // IOCB_CMD_PWRITE
)

const flagSignalEvent = 1 // IOCB_FLAG_RESFD

// Request is struct iocb, for a little-endian machine. The kernel copies it during Submit.
type Request struct {
	// Tag returns in the Event.
	Tag uint64
	_   uint32 // aio_key
	// Flags are those of preadv2, such as unix.RWF_NOWAIT.
	Flags                        uint32
	operation                    Operation
	_                            uint16 // aio_reqprio
	descriptor                   uint32
	address, length, offset      uint64
	_                            uint64
	signalFlags, eventDescriptor uint32
}

// NewRequest returns a request for buffer, which must be in the heap and stay reachable until its Event.
func NewRequest(operation Operation, descriptor int, buffer []byte, offset int64) Request {
	return Request{
		operation: operation, descriptor: uint32(descriptor), offset: uint64(offset),
		address: uint64(uintptr(unsafe.Pointer(&buffer[0]))), length: uint64(len(buffer)),
	}
}

// SignalCompletion makes the kernel increment an eventfd once the request's Event is available.
func (r *Request) SignalCompletion(eventDescriptor int) {
	r.signalFlags, r.eventDescriptor = flagSignalEvent, uint32(eventDescriptor)
}

// Event is struct io_event.
type Event struct {
	Tag uint64
	_   uint64
	// Result is the number of bytes transferred, or a negated errno.
	Result int64
	_      int64
}

// Context is a queue of the kernel. It is safe for concurrent use.
type Context uintptr

// NewContext returns a context for up to capacity requests in progress.
func NewContext(capacity int) (c Context, err error) {
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(capacity), uintptr(unsafe.Pointer(&c)), 0); errno != 0 {
		return 0, os.NewSyscallError("io_setup", errno)
	}
	return c, nil
}

// Submit starts a prefix of requests, and returns its length. It returns an error only if that is zero.
func (c Context) Submit(requests []*Request) (int, error) {
	// A frozen file system or a full request queue blocks this call, so the scheduler must be able to take its processor.
	count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, uintptr(c), uintptr(len(requests)), uintptr(unsafe.Pointer(&requests[0])))
	if errno != 0 {
		return 0, os.NewSyscallError("io_submit", errno)
	}
	return int(count), nil
}

// TakeEvents fills a prefix of events with those of completed requests, and returns its length. It does not wait.
func (c Context) TakeEvents(events []Event) (int, error) {
	var noWait unix.Timespec
	for {
		count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS,
			uintptr(c), 0, uintptr(len(events)), uintptr(unsafe.Pointer(&events[0])), uintptr(unsafe.Pointer(&noWait)), 0)
		if errno == 0 {
			return int(count), nil
		} else if !errors.Is(errno, unix.EINTR) {
			return 0, os.NewSyscallError("io_getevents", errno)
		}
	}
}

// Destroy waits for the requests in progress, and then for tens of milliseconds.
func (c Context) Destroy() {
	_ = processors.RunLongTask(func() error {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, uintptr(c), 0, 0) // It fails only for an invalid context.
		return nil
	})
}
