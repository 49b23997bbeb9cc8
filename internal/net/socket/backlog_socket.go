package socket

import (
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
)

// backlogChunkBytes is the unit in which a backlog grows and is released. One growing slice
// would allocate several times its size, in spans that are too large to be reused.
const backlogChunkBytes = 128 << 10

// BacklogConn is a TCP connection whose Write never waits. Bytes that the kernel does not take at once
// go to a backlog, which a temporary goroutine flushes. It sits below TLS, so encrypted writes do not wait either.
type BacklogConn struct {
	*Conn

	mutex sync.Mutex
	// chunks holds the backlog in order, in buffers of bufferpool.
	chunks [][]byte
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
	s.appendBacklogLocked(data[writtenBytes:])
	return len(data), nil
}

func (s *BacklogConn) appendBacklogLocked(data []byte) {
	s.backlogBytes += len(data)
	for len(data) > 0 {
		if count := len(s.chunks); count == 0 || len(s.chunks[count-1]) == backlogChunkBytes {
			s.chunks = append(s.chunks, nil)
		}
		last := &s.chunks[len(s.chunks)-1]
		sizeBytes := min(len(data), backlogChunkBytes-len(*last))
		*last, data = append(bufferpool.GrowBuffer(*last, sizeBytes), data[:sizeBytes]...), data[sizeBytes:]
	}
}

func (s *BacklogConn) flushBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.backlogBytes > 0 {
		chunk := s.chunks[0]
		s.chunks[0], s.chunks = nil, s.chunks[1:]
		s.mutex.Unlock()
		if _, err := s.Conn.Write(chunk); err != nil {
			_ = s.Close()
		}
		bufferpool.RecycleBuffer(chunk)
		s.mutex.Lock()
		s.backlogBytes -= len(chunk)
	}
}

// GetBacklogBytes returns the size of what the kernel has not taken yet.
func (s *BacklogConn) GetBacklogBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.backlogBytes
}
