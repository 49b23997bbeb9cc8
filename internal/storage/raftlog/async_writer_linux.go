package raftlog

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// asyncWriter makes a direct, synced write through a kernel queue, and waits for it in Go's network poller.
// A blocking pwrite and fdatasync would each park a thread and hand its processor to another,
// which costs more than the writes themselves (journal/wake-ups.md).
type asyncWriter struct {
	// descriptor is the file, opened with O_DIRECT and O_DSYNC.
	descriptor int
	queue      writeQueue
	// completions is an eventfd that queue signals. It is never read, because the poller is edge-triggered.
	completions *os.File
	poller      syscall.RawConn
}

// writeQueue has at most one write in progress.
type writeQueue interface {
	// submitWrite starts a write. pages must stay pinned until it is complete.
	submitWrite(descriptor int, pages []byte, offset int64) error
	// takeResult does not wait. The result is the number of bytes written, or a negated errno.
	takeResult() (result int64, isComplete bool)
	closeQueue()
}

// openQueueFunc returns a queue that signals eventDescriptor after each write.
type openQueueFunc func(eventDescriptor int) (writeQueue, error)

// isSyncFlagReliable reports whether the file system of path is known to complete an asynchronous write under O_DSYNC
// only once it is durable. A write that succeeds proves nothing: gVisor accepts the flag RWF_DSYNC and ignores it,
// and a FUSE server may do the same with O_DSYNC.
func isSyncFlagReliable(path string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(path, &stat) == nil && (stat.Type == unix.EXT4_SUPER_MAGIC || stat.Type == unix.XFS_SUPER_MAGIC)
}

// newAsyncWriter returns a writer for the file at path, or nil where no queue is available or known to be durable.
func newAsyncWriter(path string) *asyncWriter {
	if !isSyncFlagReliable(path) {
		return nil
	}
	for _, openQueue := range []openQueueFunc{openRingQueue, openAIOQueue} {
		if w, err := openAsyncWriter(path, openQueue); err == nil {
			return w
		}
	}
	return nil
}

func openAsyncWriter(path string, openQueue openQueueFunc) (*asyncWriter, error) {
	eventDescriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	w := &asyncWriter{completions: os.NewFile(uintptr(eventDescriptor), "log completions")}
	w.poller, _ = w.completions.SyscallConn() // It fails only for a nil file.
	if w.queue, err = openQueue(eventDescriptor); err != nil {
		return nil, cmp.Or(err, w.completions.Close())
	}
	if w.descriptor, err = unix.Open(path, unix.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC|unix.O_CLOEXEC, 0); err != nil {
		w.queue.closeQueue()
		return nil, cmp.Or(err, w.completions.Close())
	}
	return w, nil
}

// writeSynced writes aligned pages over allocated space of the file, and returns when they are durable.
func (w *asyncWriter) writeSynced(pages []byte, offset int64) error {
	var pinner runtime.Pinner
	pinner.Pin(&pages[0])
	defer pinner.Unpin()
	// io_uring cancels a write that has not begun when the thread that submitted it exits.
	result := -int64(unix.ECANCELED)
	for result == -int64(unix.ECANCELED) {
		if err := w.queue.submitWrite(w.descriptor, pages, offset); err != nil {
			return err
		}
		if err := w.poller.Read(func(uintptr) (isComplete bool) {
			result, isComplete = w.queue.takeResult()
			return isComplete
		}); err != nil {
			return err
		}
	}
	switch {
	case result < 0:
		return os.NewSyscallError("asynchronous write", syscall.Errno(-result))
	case result != int64(len(pages)):
		return fmt.Errorf("asynchronous write: %d of %d bytes were written", result, len(pages))
	}
	return nil
}

func (w *asyncWriter) closeContext() error {
	w.queue.closeQueue()
	return cmp.Or(unix.Close(w.descriptor), w.completions.Close())
}
