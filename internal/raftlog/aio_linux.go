package raftlog

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// asyncWriter makes a direct write and a sync with Linux AIO, and waits for them in Go's network poller.
// A blocking pwrite and fdatasync would each park a thread and hand its processor to another,
// which costs more than the writes themselves (journal/wake-ups.md).
type asyncWriter struct {
	context uintptr
	// completions is an eventfd that the kernel signals. It is never read, because the poller is edge-triggered.
	completions     *os.File
	eventDescriptor uint32
	poller          syscall.RawConn
	request         aioRequest
	event           aioEvent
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
	aioOpcodeSyncData  = 3 // IOCB_CMD_FDSYNC
	aioFlagSignalEvent = 1 // IOCB_FLAG_RESFD
)

// newAsyncWriter returns nil where the kernel or its configuration does not offer AIO, or cannot sync the empty file with it.
func newAsyncWriter(file uintptr) *asyncWriter {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	w := &asyncWriter{completions: os.NewFile(uintptr(descriptor), "log completions"), eventDescriptor: uint32(descriptor)}
	w.poller, _ = w.completions.SyscallConn() // It fails only for a nil file.
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		_ = w.completions.Close()
		return nil
	}
	// Linux has had this request since version 4.18.
	if _, err := w.runRequest(aioRequest{opcode: aioOpcodeSyncData, descriptor: uint32(file)}); err != nil {
		_ = w.closeContext()
		return nil
	}
	return w
}

// writeSynced writes aligned pages over allocated space of a file in direct mode, and returns when they are durable.
//
// The sync is a request of its own. The flag RWF_DSYNC would save it, but gVisor accepts that flag and ignores it.
// AIO does not order requests, so the sync is submitted only after the write has completed.
func (w *asyncWriter) writeSynced(descriptor uintptr, pages []byte, offset int64) error {
	var pinner runtime.Pinner
	pinner.Pin(&pages[0])
	defer pinner.Unpin()
	writtenBytes, err := w.runRequest(aioRequest{
		opcode: aioOpcodeWrite, descriptor: uint32(descriptor),
		buffer: uint64(uintptr(unsafe.Pointer(&pages[0]))), length: uint64(len(pages)), offset: uint64(offset),
	})
	if err != nil {
		return fmt.Errorf("asynchronous write: %w", err)
	}
	if writtenBytes != int64(len(pages)) {
		return fmt.Errorf("asynchronous write: %d of %d bytes were written", writtenBytes, len(pages))
	}
	if _, err := w.runRequest(aioRequest{opcode: aioOpcodeSyncData, descriptor: uint32(descriptor)}); err != nil {
		return fmt.Errorf("asynchronous sync: %w", err)
	}
	return nil
}

// runRequest submits request, and returns its result once it has completed.
func (w *asyncWriter) runRequest(request aioRequest) (int64, error) {
	w.request = request
	w.request.flags, w.request.eventDescriptor = aioFlagSignalEvent, w.eventDescriptor
	requests := [...]*aioRequest{&w.request}
	// A frozen file system or a full request queue blocks this call, so the scheduler must be able to take its processor.
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&requests))); errno != 0 {
		return 0, os.NewSyscallError("io_submit", errno)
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
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("io_getevents", errno)
	case w.event.result < 0:
		return 0, syscall.Errno(-w.event.result)
	}
	return w.event.result, nil
}

func (w *asyncWriter) closeContext() error {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0) // It fails only for an invalid context.
	return w.completions.Close()
}
