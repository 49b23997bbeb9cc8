package raftlog

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/base/processors"
)

// aioQueue is a writeQueue on Linux AIO, which containers allow.
type aioQueue struct {
	context uintptr
	request aioRequest
	event   aioEvent
}

// aioRequest is struct iocb, for a little-endian machine.
type aioRequest struct {
	_                      uint64 // aio_data
	_, _                   uint32 // aio_key, aio_rw_flags
	opcode, _              uint16 // aio_reqprio
	descriptor             uint32
	buffer, length, offset uint64
	_                      uint64
	flags, eventDescriptor uint32
}

// aioEvent is struct io_event.
type aioEvent struct {
	_, _   uint64
	result int64
	_      int64
}

const (
	aioOpcodeWrite     = 1 // IOCB_CMD_PWRITE
	aioFlagSignalEvent = 1 // IOCB_FLAG_RESFD
)

func openAIOQueue(eventDescriptor int) (writeQueue, error) {
	q := &aioQueue{request: aioRequest{opcode: aioOpcodeWrite, flags: aioFlagSignalEvent, eventDescriptor: uint32(eventDescriptor)}}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup", errno)
	}
	return q, nil
}

func (q *aioQueue) submitWrite(descriptor int, pages []byte, offset int64) error {
	request := &q.request
	request.descriptor, request.offset = uint32(descriptor), uint64(offset)
	request.buffer, request.length = uint64(uintptr(unsafe.Pointer(&pages[0]))), uint64(len(pages))
	// A frozen file system or a full request queue blocks this call, so the scheduler must be able to take its processor.
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return os.NewSyscallError("io_submit", errno)
	}
	return nil
}

func (q *aioQueue) takeResult() (result int64, isComplete bool) {
	var noWait unix.Timespec
	for {
		eventCount, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, 1, uintptr(unsafe.Pointer(&q.event)), uintptr(unsafe.Pointer(&noWait)), 0)
		if errno == 0 {
			return q.event.result, eventCount != 0
		} else if errno != unix.EINTR {
			return -int64(errno), true
		}
	}
}

// closeQueue does not wait, because the call takes tens of milliseconds and the next segment's writes are due.
func (q *aioQueue) closeQueue() {
	go func() {
		_ = processors.RunLongTask(func() error {
			_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0) // It fails only for an invalid context.
			return nil
		})
	}()
}
