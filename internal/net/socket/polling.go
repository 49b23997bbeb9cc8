package socket

import "net"

// maxPollBytes bounds the input that one poll of a socket returns.
const maxPollBytes = 256 << 10

// ErrNoInput ends a Read of a polled socket that would have to wait. It is temporary, so TLS keeps the part of a record that it has.
var ErrNoInput net.Error = noInputError{}

type noInputError struct{}

func (noInputError) Error() string   { return "the polled socket has no input" }
func (noInputError) Timeout() bool   { return false }
func (noInputError) Temporary() bool { return true }

// StartPolling takes the socket out of Go's poller, clears its deadlines, and makes reads return ErrNoInput instead of waiting.
// It returns false if that is not possible. No read may be in progress. Until StopPolling, onInterrupt is called by Close, by the setters
// of deadlines, and with willWait before a write waits for the peer. Those all work as before.
func (s *Conn) StartPolling(onInterrupt func(willWait bool)) bool {
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	s.isPolled, s.remainingPollBytes = (s.impaired == nil || !s.impaired.IsActive()) && s.raw.detach(onInterrupt), 0
	return s.isPolled
}

// StopPolling follows a successful StartPolling. No read may be in progress.
func (s *Conn) StopPolling() {
	s.isPolled = false
	s.raw.finishDetachment()
}

// BeginPoll lets the next reads take the input that has arrived. They make no system call
// unless isReadable is true, nor after one has emptied the socket.
func (s *Conn) BeginPoll(isReadable bool) {
	if s.remainingPollBytes, s.isPollFull = 0, false; isReadable {
		s.remainingPollBytes = maxPollBytes
	}
}

// IsPollFull reports whether the reads since BeginPoll have reached their limit, so that polling may bound the throughput.
func (s *Conn) IsPollFull() bool { return s.isPollFull }

// Control is that of syscall.RawConn. From StartPolling to StopPolling, the descriptor stays the same.
func (s *Conn) Control(use func(descriptor uintptr)) error { return s.raw.Control(use) }

// readPolledLocked returns no bytes and no error at the end of the input.
func (s *Conn) readPolledLocked(buffer []byte) (int, error) {
	if s.remainingPollBytes <= 0 {
		return 0, ErrNoInput
	}
	size, err := s.reader.runLocked("read", s.raw.Read, buffer, false)
	s.remainingPollBytes -= size
	if s.isPollFull = s.remainingPollBytes <= 0; size < len(buffer) {
		s.remainingPollBytes = 0
	}
	if err == nil && s.drain.isEmpty.Load() {
		return 0, ErrNoInput
	}
	return size, err
}
