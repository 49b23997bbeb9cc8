package raftlog

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// asyncWriter makes a direct, synced write with Linux AIO, and waits for it in Go's network poller.
// A blocking pwrite and fdatasync would each park a thread and hand its processor to another,
// which costs more than the writes themselves (journal/wake-ups.md).
type asyncWriter struct {
	context uintptr
	// completions is an eventfd that the kernel signals. It is never read, because the poller is edge-triggered.
	completions *os.File
	poller      syscall.RawConn
	request     aioRequest
	event       aioEvent
}

// aioRequest is struct iocb, for a little-endian machine.
type aioRequest struct {
	_                      uint64 // aio_data
	_, writeFlags          uint32 // aio_key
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

// newAsyncWriter returns nil where the kernel or its configuration does not offer AIO.
func newAsyncWriter() *asyncWriter {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	w := &asyncWriter{completions: os.NewFile(uintptr(descriptor), "log completions")}
	w.request = aioRequest{opcode: aioOpcodeWrite, writeFlags: unix.RWF_DSYNC, flags: aioFlagSignalEvent, eventDescriptor: uint32(descriptor)}
	w.poller, _ = w.completions.SyscallConn() // It fails only for a nil file.
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		_ = w.completions.Close()
		return nil
	}
	return w
}

// writeSynced writes aligned pages over allocated space of a file in direct mode, and returns when they are durable.
func (w *asyncWriter) writeSynced(descriptor uintptr, pages []byte, offset int64) error {
	var pinner runtime.Pinner
	pinner.Pin(&pages[0])
	defer pinner.Unpin()
	request := &w.request
	request.descriptor, request.offset = uint32(descriptor), uint64(offset)
	request.buffer, request.length = uint64(uintptr(unsafe.Pointer(&pages[0]))), uint64(len(pages))
	// A frozen file system or a full request queue blocks this call, so the scheduler must be able to take its processor.
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return os.NewSyscallError("io_submit", errno)
	}
	var errno syscall.Errno
	err := w.poller.Read(func(uintptr) bool {
		var eventCount uintptr
		var noWait unix.Timespec
		for errno = unix.EINTR; errno == unix.EINTR; {
			eventCount, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1, uintptr(unsafe.Pointer(&w.event)), uintptr(unsafe.Pointer(&noWait)), 0)
		}
		return eventCount != 0
	})
	switch {
	case err != nil:
		return err
	case errno != 0 || w.event.result < 0:
		return os.NewSyscallError("asynchronous write", cmp.Or(errno, syscall.Errno(-w.event.result)))
	case w.event.result != int64(len(pages)):
		return fmt.Errorf("asynchronous write: %d of %d bytes were written", w.event.result, len(pages))
	}
	return nil
}

func (w *asyncWriter) closeContext() error {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0) // It fails only for an invalid context.
	return w.completions.Close()
}
