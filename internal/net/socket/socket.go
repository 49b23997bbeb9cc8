package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Conn is a TCP connection whose reads and writes bypass the Go scheduler's system call hooks.
// The calls never block, and the hooks wake the runtime's monitor thread, which makes up a third of
// the cost of a message to an idle process (journal/transport.md).
type Conn struct {
	// Conn is closed once the socket has left Go's poller, and then only knows its addresses.
	net.Conn
	raw            movableDescriptor
	reader, writer socketCall
	drain          drainTracker
	// watchOnce adds the socket to watchedConns, unless it is closed.
	watchOnce sync.Once
	// batched is nil until MoveToPoller, and then takes the place of the embedded connection.
	batched atomic.Pointer[io.ReadCloser]
	// impaired is nil without fault injection.
	impaired *impairedOutput
	// These belong to the reader, and to polling.go.
	isPolled, isPollFull bool
	remainingPollBytes   int
}

// socketCall is the state of the calls in one direction, so that a call allocates no closure.
type socketCall struct {
	mutex sync.Mutex
	data  []byte
	// mustWait makes attempt return false, so that it is repeated, while the socket is not ready.
	mustWait bool
	size     int
	err      error
	attempt  func(descriptor uintptr) (isFinished bool)
}

// New returns a connection that behaves like conn, with fewer thread wake-ups.
func New(conn *net.TCPConn) *Conn {
	s := &Conn{Conn: conn}
	s.raw.initializeDescriptor(conn)
	s.reader.bindSystemCall(s.drain.readTracked)
	s.writer.bindSystemCall(writeDescriptor)
	return s
}

func (c *socketCall) bindSystemCall(call func(descriptor uintptr, data []byte) (int, error)) {
	c.attempt = func(descriptor uintptr) bool {
		for c.err = syscall.EINTR; c.err == syscall.EINTR; { //nolint:errorlint // A system call's error is never wrapped.
			c.size, c.err = call(descriptor, c.data)
		}
		if c.err == syscall.EAGAIN { //nolint:errorlint // As above.
			c.size, c.err = 0, nil
			return !c.mustWait
		}
		return true
	}
}

// runLocked makes one successful call, through poll, which is a method of a syscall.RawConn.
func (c *socketCall) runLocked(name string, poll func(func(uintptr) bool) error, data []byte, mustWait bool) (int, error) {
	c.data, c.mustWait = data, mustWait
	err := poll(c.attempt)
	c.data = nil
	if err == nil {
		err = os.NewSyscallError(name, c.err)
	}
	if err != nil {
		return 0, err
	}
	return c.size, nil
}

func (s *Conn) Read(buffer []byte) (size int, err error) {
	if batched := s.batched.Load(); batched != nil {
		return (*batched).Read(buffer)
	}
	s.reader.mutex.Lock()
	defer s.reader.mutex.Unlock()
	if s.isPolled {
		size, err = s.readPolledLocked(buffer)
	} else {
		size, err = s.reader.runLocked("read", s.raw.Read, buffer, true)
	}
	if size == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	if s.impaired != nil && size > 0 {
		s.impaired.WaitToReceive(size)
	}
	return size, err
}

func (s *Conn) Write(data []byte) (int, error) {
	if size, isHandled, err := s.impaired.queueData(data, true); isHandled {
		return size, err
	}
	return s.writeAll(data)
}

func (s *Conn) writeAll(data []byte) (writtenBytes int, err error) {
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	for err == nil && writtenBytes < len(data) {
		var size int
		size, err = s.writer.runLocked("write", s.raw.Write, data[writtenBytes:], true)
		writtenBytes += size
	}
	return writtenBytes, err
}

// tryWrite writes what the kernel takes at once.
func (s *Conn) tryWrite(data []byte) (int, error) {
	if size, isHandled, err := s.impaired.queueData(data, false); isHandled {
		return size, err
	}
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	return s.writer.runLocked("write", s.raw.Write, data, false)
}

// MoveToPoller is called between two reads. Afterwards the socket takes no writes and no deadlines.
// If poller cannot take it, the socket stays as it is.
func (s *Conn) MoveToPoller(poller *BatchPoller) {
	var batched io.ReadCloser
	var err error
	if s.raw.Control(func(descriptor uintptr) { batched, err = poller.addSocket(descriptor) }) != nil || err != nil {
		return
	}
	s.batched.Store(&batched)
	// Only closing its descriptor takes a connection out of Go's poller. If that fails, Close has come first.
	if s.Conn.Close() != nil {
		_ = batched.Close()
	}
}

// Close also removes the connection from its BatchPoller.
func (s *Conn) Close() error {
	if s.impaired != nil && s.impaired.deferClose() {
		return nil
	}
	return s.closeSocket()
}

func (s *Conn) closeSocket() error {
	s.watchOnce.Do(func() {})
	watchedConns.Delete(s)
	err := s.raw.closeDescriptor()
	if batched := s.batched.Load(); batched != nil {
		return (*batched).Close()
	}
	return err
}

// FindConn returns the Conn below conn and its wrappers, such as TLS, or nil.
func FindConn(conn net.Conn) *Conn {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		return FindConn(wrapper.NetConn())
	}
	found, _ := conn.(*Conn)
	return found
}

// GetAcknowledgedBytes returns how many bytes the peer's TCP has acknowledged, or zero if that is unknown.
func GetAcknowledgedBytes(conn net.Conn) int64 { return getStatistics(conn).acknowledgedBytes }

// GetUnsentBytes returns how many bytes the kernel holds and has not sent yet, or zero if that is unknown.
func GetUnsentBytes(conn net.Conn) int64 { return getStatistics(conn).unsentBytes }

// GetInputAge returns how long ago the kernel received conn's latest input, or zero if that is unknown.
func GetInputAge(conn net.Conn) time.Duration { return getStatistics(conn).inputAge }

// GetMinRoundTrip returns the shortest round trip that conn's TCP has measured, or zero if that is unknown.
func GetMinRoundTrip(conn net.Conn) time.Duration { return getStatistics(conn).minRoundTrip }

type tcpStatistics struct {
	acknowledgedBytes, unsentBytes int64
	inputAge, minRoundTrip         time.Duration
	// age is the time since the handshake. It is known until the connection sends data.
	age        time.Duration
	isAgeKnown bool
}

func getStatistics(conn net.Conn) (statistics tcpStatistics) {
	if s := FindConn(conn); s != nil {
		_ = s.raw.Control(func(descriptor uintptr) { statistics = readStatistics(descriptor) }) // It fails only after Close.
	}
	return statistics
}

// AbortConnection closes the connection and discards the bytes that the kernel still holds.
func (s *Conn) AbortConnection() {
	_ = s.Conn.(*net.TCPConn).SetLinger(0)
	_ = s.closeSocket()
}
