package blockio

import (
	"cmp"
	"encoding/binary"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/base/aio"
)

const hasAsynchronousIO = true

// kernelDevice is a device on Linux AIO.
type kernelDevice struct {
	context aio.Context
	// signals is an eventfd. It is never read, because Go's poller is edge-triggered.
	signals         *os.File
	eventDescriptor int
	events          [maxSubmittedCount]aio.Event
	// These describe the next submission.
	requests    [maxSubmittedCount]aio.Request
	batch       []*aio.Request
	lockedFiles []File
}

func openKernelDevice() (device, error) {
	eventDescriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	d := &kernelDevice{signals: os.NewFile(uintptr(eventDescriptor), "block completions"), eventDescriptor: eventDescriptor}
	if d.context, err = aio.NewContext(maxSubmittedCount); err != nil {
		return nil, cmp.Or(err, d.signals.Close())
	}
	return d, nil
}

// tryPrepareRead keeps the descriptor locked until the kernel has its own reference. Another file could take its number.
func (d *kernelDevice) tryPrepareRead(slot int, e *extent) bool {
	descriptor, isLocked := e.file.TryLockDescriptor()
	if !isLocked {
		return false
	}
	request := &d.requests[len(d.batch)]
	*request = aio.NewRequest(aio.OperationRead, descriptor, e.sectors, int64(e.start))
	if request.Tag, request.Flags = uint64(slot), unix.RWF_NOWAIT; e.set.isUrgent {
		request.SignalCompletion(d.eventDescriptor)
	}
	d.batch, d.lockedFiles = append(d.batch, request), append(d.lockedFiles, e.file)
	return true
}

func (d *kernelDevice) submitReads() (failedSlots []int) {
	for remaining := d.batch; len(remaining) > 0; {
		count, err := d.context.Submit(remaining)
		if err != nil {
			failedSlots, count = append(failedSlots, int(remaining[0].Tag)), 1
		}
		remaining = remaining[count:]
	}
	for _, file := range d.lockedFiles {
		file.UnlockDescriptor()
	}
	clear(d.lockedFiles)
	d.batch, d.lockedFiles = d.batch[:0], d.lockedFiles[:0]
	return failedSlots
}

func (d *kernelDevice) takeResults(report func(slot, sizeBytes int)) {
	count, _ := d.context.TakeEvents(d.events[:]) // It fails only for an invalid context or address.
	for _, event := range d.events[:count] {
		report(int(event.Tag), int(event.Result))
	}
}

func (d *kernelDevice) waitForSignals(handle func()) {
	poller, _ := d.signals.SyscallConn() // It fails only for a nil file.
	// A signal during handle makes the poller call the function again. Only closeDevice ends the call.
	_ = poller.Read(func(uintptr) bool {
		handle()
		return false
	})
}

func (d *kernelDevice) sendSignal() {
	var increment [8]byte
	binary.NativeEndian.PutUint64(increment[:], 1)
	_, _ = unix.Write(d.eventDescriptor, increment[:]) // It fails only once the counter is near 2^64.
}

// closeDevice does not wait: the caller may be within waitForSignals, and Destroy takes tens of milliseconds.
func (d *kernelDevice) closeDevice() {
	go func() {
		_ = d.signals.Close()
		d.context.Destroy()
	}()
}
