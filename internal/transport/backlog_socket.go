package transport

import (
	"errors"
	"net"
	"sync"
	"syscall"
)

// backlogSocket is a TCP connection whose Write never waits. Bytes that the kernel does not take at once
// go to a backlog, which a temporary goroutine flushes. It sits below TLS, so encrypted writes do not wait either.
type backlogSocket struct {
	*net.TCPConn
	raw syscall.RawConn

	mutex   sync.Mutex
	backlog []byte
	// backlogBytes also counts the bytes being flushed. The flushing goroutine runs while it is nonzero.
	backlogBytes int
	// attempt holds the argument and the results of writeOnce, which is a field so that Write allocates no closure.
	attempt struct {
		data []byte
		size int
		err  error
	}
	writeOnce func(descriptor uintptr) bool
}

func newBacklogSocket(conn *net.TCPConn) (*backlogSocket, error) {
	raw, err := conn.SyscallConn()
	socket := &backlogSocket{TCPConn: conn, raw: raw}
	socket.writeOnce = func(descriptor uintptr) bool {
		socket.attempt.size, socket.attempt.err = syscall.Write(int(descriptor), socket.attempt.data)
		return true
	}
	return socket, err
}

func (s *backlogSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writtenBytes := 0
	if s.backlogBytes == 0 {
		var err error
		if writtenBytes, err = s.tryWriteLocked(data); err != nil || writtenBytes == len(data) {
			return writtenBytes, err
		}
		go s.flushBacklog()
	}
	s.backlog = append(s.backlog, data[writtenBytes:]...)
	s.backlogBytes += len(data) - writtenBytes
	return len(data), nil
}

func (s *backlogSocket) tryWriteLocked(data []byte) (int, error) {
	s.attempt.data = data
	err := s.raw.Write(s.writeOnce)
	s.attempt.data = nil
	if err != nil || errors.Is(s.attempt.err, syscall.EAGAIN) || errors.Is(s.attempt.err, syscall.EINTR) {
		return 0, err
	}
	return max(s.attempt.size, 0), s.attempt.err
}

func (s *backlogSocket) flushBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.backlogBytes > 0 {
		data := s.backlog
		s.backlog = nil
		s.mutex.Unlock()
		if _, err := s.TCPConn.Write(data); err != nil {
			_ = s.Close()
		}
		s.mutex.Lock()
		s.backlogBytes -= len(data)
	}
}

func (s *backlogSocket) getBacklogBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.backlogBytes
}
