package frontend

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/net/inlinegrpc"
)

// watchChunkBytes is the unit in which a gRPC consumer's progress is seen. A message of less than two is only queued.
const watchChunkBytes = 16 << 10

type watchMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// watchSender sends the messages of one Watch or Subscribe call. grpc-go's SendMsg returns once a message is queued,
// which would end its reservation while it is still in memory.
type watchSender struct {
	call              grpc.ServerStream
	memory            *budget.Stream
	writtenChunkCount atomic.Int64
}

func newWatchSender(pool *budget.StreamPool, call grpc.ServerStream) *watchSender {
	sender := &watchSender{call: call}
	sender.memory = pool.NewStream(budget.Consumer{
		GetProgress: sender.writtenChunkCount.Load, Disconnect: func() { inlinegrpc.ResetCall(call.Context()) },
	})
	return sender
}

// sendMessage returns once a large message has left the node's memory, or the call has ended.
func (s *watchSender) sendMessage(message watchMessage) error {
	return s.memory.RunSend(func() error {
		sizeBytes := message.SizeVT()
		if sizeBytes < 2*watchChunkBytes {
			return s.call.SendMsg(message)
		}
		encoded := &chunkedMessage{sender: s, buffer: bufferpool.TakeBuffer(sizeBytes)[:sizeBytes], written: make(chan struct{})}
		if _, err := message.MarshalToSizedBufferVT(encoded.buffer); err != nil {
			return err
		}
		if err := s.call.SendMsg(encoded.splitBuffer()); err != nil {
			return err
		}
		select {
		case <-encoded.written:
			return nil
		case <-s.call.Context().Done():
			return context.Cause(s.call.Context())
		}
	})
}

// chunkedMessage is the mem.BufferPool to which grpc-go returns each chunk of buffer that it has written or discarded.
type chunkedMessage struct {
	mem.NopBufferPool
	sender         *watchSender
	buffer         []byte
	remainingCount atomic.Int64
	written        chan struct{}
}

// splitBuffer adds the remainder to the last chunk, because grpc-go returns no small buffer.
func (m *chunkedMessage) splitBuffer() mem.BufferSlice {
	chunks := make(mem.BufferSlice, len(m.buffer)/watchChunkBytes)
	m.remainingCount.Store(int64(len(chunks)))
	for i := range chunks {
		chunk := m.buffer[i*watchChunkBytes:]
		if i < len(chunks)-1 {
			chunk = chunk[:watchChunkBytes]
		}
		chunks[i] = mem.NewBuffer(&chunk, m)
	}
	return chunks
}

// Put implements mem.BufferPool.
func (m *chunkedMessage) Put(*[]byte) {
	if m.sender.writtenChunkCount.Add(1); m.remainingCount.Add(-1) == 0 {
		bufferpool.RecycleBuffer(m.buffer)
		close(m.written)
	}
}
