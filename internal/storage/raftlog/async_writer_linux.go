package raftlog

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxFastInterval is the time since the previous write began within which the disk counts as responsive.
const maxFastInterval = 20 * time.Millisecond

// asyncWriter makes a direct, synced write through a kernel queue, and waits for it in Go's network poller.
// A blocking pwrite and fdatasync would each park a thread and hand its processor to another,
// which costs more than the writes themselves (journal/wake-ups.md).
type asyncWriter struct {
	// descriptor is the file, opened with O_DIRECT and O_DSYNC.
	descriptor int
	// fastQueue, if it is not nil, replaces queue while the disk is responsive.
	queue, fastQueue writeQueue
	lastStartedAt    time.Time
	// completions is an eventfd that the queues signal. It is never read, because the poller is edge-triggered.
	completions *os.File
	poller      syscall.RawConn
}

// writeQueue has at most one write in progress, and signals an eventfd when it is complete.
type writeQueue interface {
	// submitWrite starts a write. pages must stay pinned until it is complete.
	submitWrite(descriptor int, pages []byte, offset int64) error
	// takeResult does not wait. The result is the number of bytes written, or a negated errno.
	takeResult() (result int64, isComplete bool)
	closeQueue()
}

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
	w, _ := openAsyncWriter(path)
	return w
}

func openAsyncWriter(path string) (*asyncWriter, error) {
	eventDescriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	w := &asyncWriter{completions: os.NewFile(uintptr(eventDescriptor), "log completions")}
	w.poller, _ = w.completions.SyscallConn() // It fails only for a nil file.
	if w.queue, err = openAIOQueue(eventDescriptor); err != nil {
		return nil, cmp.Or(err, w.completions.Close())
	}
	if w.descriptor, err = unix.Open(path, unix.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC|unix.O_CLOEXEC, 0); err != nil {
		w.queue.closeQueue()
		return nil, cmp.Or(err, w.completions.Close())
	}
	w.fastQueue, _ = openRingQueue(eventDescriptor)
	return w, nil
}

// writeSynced writes aligned pages over allocated space of the file, and returns when they are durable.
func (w *asyncWriter) writeSynced(pages []byte, offset int64) error {
	var pinner runtime.Pinner
	pinner.Pin(&pages[0])
	defer pinner.Unpin()
	queue := w.chooseQueue(time.Now())
	// io_uring cancels a write that has not begun when the thread that submitted it exits.
	result := -int64(unix.ECANCELED)
	for result == -int64(unix.ECANCELED) {
		if err := queue.submitWrite(w.descriptor, pages, offset); err != nil {
			return err
		}
		if err := w.poller.Read(func(uintptr) (isComplete bool) {
			result, isComplete = queue.takeResult()
			return isComplete
		}); err != nil {
			return err
		}
	}
	switch {
	case result < 0:
		return os.NewSyscallError("asynchronous write", syscall.Errno(-result))
	case result != int64(len(pages)):
		return fmt.Errorf("asynchronous write: %w of %d of %d bytes", io.ErrShortWrite, result, len(pages))
	}
	return nil
}

func (w *asyncWriter) chooseQueue(now time.Time) writeQueue {
	isResponsive := now.Sub(w.lastStartedAt) < maxFastInterval
	if w.lastStartedAt = now; isResponsive && w.fastQueue != nil {
		return w.fastQueue
	}
	return w.queue
}

func (w *asyncWriter) closeContext() error {
	if w.fastQueue != nil {
		w.fastQueue.closeQueue()
	}
	w.queue.closeQueue()
	return cmp.Or(unix.Close(w.descriptor), w.completions.Close())
}
