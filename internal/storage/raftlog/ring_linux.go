package raftlog

import (
	"cmp"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ringQueue is a writeQueue on io_uring. Unlike AIO's, its submission does not wait for a frozen file system or a full
// request queue. So it bypasses the scheduler's system call hooks, which wake the runtime's monitor thread five times
// per write (journal/wake-ups.md). It needs a responsive disk: a submission can wait for the file system's journal,
// and a completion for the submitting thread's next return from the kernel.
type ringQueue struct {
	descriptor int
	parameters ringParameters
	// rings maps the submission and completion rings, and requests the one submission entry.
	rings, requests []byte
}

// ringParameters is struct io_uring_params. The offsets point into ringQueue.rings.
type ringParameters struct {
	_, completionCount, _, _, _, features                      uint32
	_                                                          [4]uint32
	_, submissionTail, _, _, _, _, _                           uint32
	_                                                          [3]uint32
	completionHead, completionTail, _, _, _, completionEntries uint32
	_                                                          [4]uint32
}

// ringRequest is struct io_uring_sqe.
type ringRequest struct {
	opcode, _      uint8
	_              uint16
	descriptor     int32
	offset, buffer uint64
	length         uint32
	_              [9]uint32
}

// ringCompletion is struct io_uring_cqe.
type ringCompletion struct {
	_      uint64
	result int32
	_      uint32
}

const (
	ringOpcodeWrite     = 23         // IORING_OP_WRITE
	ringRegisterEventFD = 4          // IORING_REGISTER_EVENTFD
	ringRequestsOffset  = 0x10000000 // IORING_OFF_SQES
	// ringFeatures are IORING_FEAT_SINGLE_MMAP and IORING_FEAT_NATIVE_WORKERS, of Linux 5.12.
	ringFeatures = 1<<0 | 1<<9
)

// openRingQueue fails where io_uring is old or disabled, as in most containers.
func openRingQueue(eventDescriptor int) (writeQueue, error) {
	q := &ringQueue{}
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&q.parameters)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	q.descriptor = int(descriptor)
	// Both rings of one entry fit a page.
	var ringsErr, requestsErr, registerErr error
	q.rings, ringsErr = unix.Mmap(q.descriptor, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	q.requests, requestsErr = unix.Mmap(q.descriptor, ringRequestsOffset, int(unsafe.Sizeof(ringRequest{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	registered := int32(eventDescriptor)
	if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, descriptor, ringRegisterEventFD, uintptr(unsafe.Pointer(&registered)), 1, 0, 0); errno != 0 {
		registerErr = errno
	} else if q.parameters.features&ringFeatures != ringFeatures {
		registerErr = unix.EOPNOTSUPP
	}
	if err := cmp.Or(ringsErr, requestsErr, registerErr); err != nil {
		q.closeQueue()
		return nil, err
	}
	return q, nil
}

func (q *ringQueue) getCounter(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&q.rings[offset]))
}

// submitWrite relies on the ring's only slot naming request zero, as it does from the start.
func (q *ringQueue) submitWrite(descriptor int, pages []byte, offset int64) error {
	*(*ringRequest)(unsafe.Pointer(&q.requests[0])) = ringRequest{
		opcode: ringOpcodeWrite, descriptor: int32(descriptor), offset: uint64(offset),
		buffer: uint64(uintptr(unsafe.Pointer(&pages[0]))), length: uint32(len(pages)),
	}
	q.getCounter(q.parameters.submissionTail).Add(1)
	if _, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, uintptr(q.descriptor), 1, 0, 0, 0, 0); errno != 0 {
		return os.NewSyscallError("io_uring_enter", errno)
	}
	return nil
}

func (q *ringQueue) takeResult() (result int64, isComplete bool) {
	head := q.getCounter(q.parameters.completionHead)
	if head.Load() == q.getCounter(q.parameters.completionTail).Load() {
		return 0, false
	}
	completions := unsafe.Slice((*ringCompletion)(unsafe.Pointer(&q.rings[q.parameters.completionEntries])), q.parameters.completionCount)
	result = int64(completions[head.Load()%q.parameters.completionCount].result)
	head.Add(1)
	return result, true
}

func (q *ringQueue) closeQueue() {
	// These fail only for a mapping that was never made.
	_, _, _ = unix.Munmap(q.rings), unix.Munmap(q.requests), unix.Close(q.descriptor)
}
