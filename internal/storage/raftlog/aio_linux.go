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
	// descriptor is the file, opened with O_DIRECT and O_DSYNC.
	descriptor int
	// completions is an eventfd that the kernel signals. It is never read, because the poller is edge-triggered.
	completions *os.File
	poller      syscall.RawConn
	request     aioRequest
	event       aioEvent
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

// isSyncFlagReliable reports whether the file system of path is known to complete an asynchronous write under O_DSYNC
// only once it is durable. A write that succeeds proves nothing: gVisor accepts the flag RWF_DSYNC and ignores it,
// and a FUSE server may do the same with O_DSYNC.
func isSyncFlagReliable(path string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(path, &stat) == nil && (stat.Type == unix.EXT4_SUPER_MAGIC || stat.Type == unix.XFS_SUPER_MAGIC)
}

// newAsyncWriter returns a writer for the file at path, or nil where AIO is unavailable or not known to be durable.
func newAsyncWriter(path string) *asyncWriter {
	if !isSyncFlagReliable(path) {
		return nil
	}
	descriptor, err := unix.Open(path, unix.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	eventDescriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		_ = unix.Close(descriptor)
		return nil
	}
	w := &asyncWriter{descriptor: descriptor, completions: os.NewFile(uintptr(eventDescriptor), "log completions")}
	w.request = aioRequest{opcode: aioOpcodeWrite, descriptor: uint32(descriptor), flags: aioFlagSignalEvent, eventDescriptor: uint32(eventDescriptor)}
	w.poller, _ = w.completions.SyscallConn() // It fails only for a nil file.
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		_ = w.closeFiles()
		return nil
	}
	return w
}

// writeSynced writes aligned pages over allocated space of the file, and returns when they are durable.
func (w *asyncWriter) writeSynced(pages []byte, offset int64) error {
	var pinner runtime.Pinner
	pinner.Pin(&pages[0])
	defer pinner.Unpin()
	request := &w.request
	request.offset = uint64(offset)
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
	return w.closeFiles()
}

func (w *asyncWriter) closeFiles() error {
	return cmp.Or(unix.Close(w.descriptor), w.completions.Close())
}
