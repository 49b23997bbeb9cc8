package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// batchInterval is the time between two polls.
const batchInterval = 20 * time.Millisecond

// maxPolledEvents bounds the sockets that one poll wakes. The kernel reports the others first at the next.
const maxPolledEvents = 1024

// BatchPoller looks at its sockets once per batchInterval, where Go's poller would wake a thread for every
// message. It has a goroutine and an epoll instance only while it has sockets. Its zero value is ready for use.
type BatchPoller struct {
	mutex sync.Mutex
	// readers is nil unless epoll is open.
	readers map[int32]*batchedReader
	epoll   int
}

// batchedReader reads a socket that a BatchPoller watches.
type batchedReader struct {
	poller *BatchPoller
	// readable holds a token if the socket was readable at the last poll, or has been closed.
	readable chan struct{}
	// isDrained means that the last read took all that the kernel had. It belongs to the caller of Read.
	isDrained bool

	// mutex keeps descriptor, which is -1 after Close, from being closed and reused during a read.
	mutex      sync.Mutex
	descriptor int
}

// GetSocketCount returns the number of watched sockets, and whether the poller has its goroutine.
func (p *BatchPoller) GetSocketCount() (count int, isPolling bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.readers), p.readers != nil
}

// addSocket returns a reader with a duplicate of descriptor.
func (p *BatchPoller) addSocket(descriptor uintptr) (io.ReadCloser, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.readers == nil {
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return nil, os.NewSyscallError("epoll_create1", err)
		}
		p.epoll, p.readers = epoll, make(map[int32]*batchedReader)
		go p.runPolls()
	}
	duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	if err := unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, duplicate, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(duplicate)}); err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_ctl", err), unix.Close(duplicate))
	}
	reader := &batchedReader{poller: p, readable: make(chan struct{}, 1), descriptor: duplicate}
	p.readers[int32(duplicate)] = reader
	return reader, nil
}

func (p *BatchPoller) removeSocket(descriptor int) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.readers, int32(descriptor))
	return errors.Join(unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, descriptor, nil), unix.Close(descriptor))
}

func (p *BatchPoller) runPolls() {
	for events := make([]unix.EpollEvent, maxPolledEvents); p.wakeReaders(events); {
		time.Sleep(batchInterval)
	}
}

// wakeReaders returns false, and closes the epoll instance, if no socket is left.
func (p *BatchPoller) wakeReaders(events []unix.EpollEvent) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.readers) == 0 {
		p.readers, _ = nil, unix.Close(p.epoll)
		return false
	}
	// Events are level-triggered, so the next poll makes up for an interrupted one.
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno == 0 {
		for _, event := range events[:eventCount] {
			p.readers[event.Fd].signalReadable()
		}
	}
	return true
}

func (r *batchedReader) signalReadable() {
	select {
	case r.readable <- struct{}{}:
	default:
	}
}

func (r *batchedReader) Read(buffer []byte) (int, error) {
	for {
		if r.isDrained {
			<-r.readable
		}
		size, err := r.tryRead(buffer)
		mustRepeat := errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR)
		if r.isDrained = mustRepeat || size > 0 && size < len(buffer); mustRepeat {
			continue
		}
		if size == 0 && err == nil && len(buffer) > 0 {
			return 0, io.EOF
		}
		return size, os.NewSyscallError("read", err)
	}
}

func (r *batchedReader) tryRead(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.descriptor < 0 {
		return 0, net.ErrClosed
	}
	return readDescriptor(uintptr(r.descriptor), buffer)
}

func (r *batchedReader) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	descriptor := r.descriptor
	if descriptor < 0 {
		return net.ErrClosed
	}
	r.descriptor = -1
	r.signalReadable()
	return r.poller.removeSocket(descriptor)
}
