package socket

import "net"

const (
	// maxPollBytes bounds the input that one poll of a socket returns.
	maxPollBytes = 256 << 10
	// Less input than pollingWakeBytes wakes no thread. For a larger value, Linux would resize the socket's buffer and its window.
	pollingWakeBytes = 16 << 10
)

// ErrNoInput ends a Read of a polled socket that would have to wait. It is temporary, so TLS keeps the part of a record that it has.
var ErrNoInput net.Error = noInputError{}

type noInputError struct{}

func (noInputError) Error() string   { return "the polled socket has no input" }
func (noInputError) Timeout() bool   { return false }
func (noInputError) Temporary() bool { return true }

// StartPolling makes reads return ErrNoInput instead of waiting, and keeps input from waking a thread. It returns false if
// the system cannot do that. No read or write may be in progress. Until StopPolling, a write calls onWait before it waits for the peer.
//
// The socket stays in Go's poller, so deadlines, writes and Close work as before.
func (s *Conn) StartPolling(onWait func()) bool {
	if s.impaired != nil && s.impaired.IsActive() || !s.trySetWakeThreshold(pollingWakeBytes) {
		return false
	}
	s.isPolled, s.remainingPollBytes = true, 0
	s.writer.onWait.Store(&onWait)
	return true
}

// StopPolling follows a successful StartPolling. No read may be in progress.
func (s *Conn) StopPolling() {
	s.isPolled = false
	if s.writer.onWait.Store(nil); !s.trySetWakeThreshold(1) {
		_ = s.closeSocket() // A read could wait forever.
	}
}

// BeginPoll lets the next reads take the input that has arrived. After one has emptied the socket, the others make no system call.
func (s *Conn) BeginPoll() { s.remainingPollBytes = maxPollBytes }

func (s *Conn) trySetWakeThreshold(sizeBytes int) (isSet bool) {
	return s.raw.Control(func(descriptor uintptr) { isSet = setWakeThreshold(descriptor, sizeBytes) == nil }) == nil && isSet
}

// readPolledLocked returns no bytes and no error at the end of the input.
func (s *Conn) readPolledLocked(buffer []byte) (int, error) {
	if s.remainingPollBytes <= 0 {
		return 0, ErrNoInput
	}
	size, err := s.reader.runLocked("read", s.raw.Read, buffer, false)
	if s.remainingPollBytes -= size; size < len(buffer) {
		s.remainingPollBytes = 0
	}
	if err == nil && s.drain.isEmpty.Load() {
		return 0, ErrNoInput
	}
	return size, err
}
