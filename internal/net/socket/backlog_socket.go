package socket

import "sync"

// BacklogConn is a TCP connection whose Write never waits. Bytes that the kernel does not take at once
// go to a backlog, which a temporary goroutine flushes. It sits below TLS, so encrypted writes do not wait either.
type BacklogConn struct {
	*Conn

	mutex   sync.Mutex
	backlog []byte
	// backlogBytes also counts the bytes being flushed. The flushing goroutine runs while it is nonzero.
	backlogBytes int
}

func (s *BacklogConn) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writtenBytes := 0
	if s.backlogBytes == 0 {
		var err error
		if writtenBytes, err = s.tryWrite(data); err != nil || writtenBytes == len(data) {
			return writtenBytes, err
		}
		go s.flushBacklog()
	}
	s.backlog = append(s.backlog, data[writtenBytes:]...)
	s.backlogBytes += len(data) - writtenBytes
	return len(data), nil
}

func (s *BacklogConn) flushBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.backlogBytes > 0 {
		data := s.backlog
		s.backlog = nil
		s.mutex.Unlock()
		if _, err := s.Conn.Write(data); err != nil {
			_ = s.Close()
		}
		s.mutex.Lock()
		s.backlogBytes -= len(data)
	}
}

// GetBacklogBytes returns the size of what the kernel has not taken yet.
func (s *BacklogConn) GetBacklogBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.backlogBytes
}
