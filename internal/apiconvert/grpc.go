package apiconvert

import (
	"context"
	"runtime"
	"sync"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"github.com/tidemark-db/tidemark/internal/budget"
)

// Codec is gRPC's protobuf codec with the generated vtprotobuf methods for the messages that have them.
type Codec struct {
	// Memory, if not nil, is charged for each message above MaxUnchargedBytes until gRPC has sent or dropped it.
	// gRPC itself queues any amount for a client that has stopped reading.
	Memory *budget.Budget
}

// MaxUnchargedBytes is the size of the largest message that Codec.Memory ignores.
const MaxUnchargedBytes = 16 << 10

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// Name implements encoding.CodecV2.
func (Codec) Name() string { return proto.Name }

// Marshal implements encoding.CodecV2.
func (c Codec) Marshal(value any) (mem.BufferSlice, error) {
	message, isGenerated := value.(generatedMessage)
	if !isGenerated {
		return encoding.GetCodecV2(proto.Name).Marshal(value)
	}
	size := message.SizeVT()
	if c.Memory == nil || size <= MaxUnchargedBytes {
		buffer := make([]byte, size)
		_, err := message.MarshalToSizedBufferVT(buffer)
		return mem.BufferSlice{mem.SliceBuffer(buffer)}, err
	}
	pool := newChargedPool(c.Memory, size)
	buffer := pool.Get(size)
	_, err := message.MarshalToSizedBufferVT(*buffer)
	return mem.BufferSlice{mem.NewBuffer(buffer, pool)}, err
}

// chargedPool lends one buffer, and holds a charge until it is returned.
type chargedPool struct {
	mem.BufferPool
	release func()
}

func newChargedPool(memory *budget.Budget, size int) *chargedPool {
	memory.Charge(size)
	pool := &chargedPool{BufferPool: mem.DefaultBufferPool(), release: sync.OnceFunc(func() { memory.Release(size) })}
	// gRPC does not promise to return the buffers of a connection that breaks.
	runtime.AddCleanup(pool, func(release func()) { release() }, pool.release)
	return pool
}

func (p *chargedPool) Put(buffer *[]byte) {
	p.release()
	p.BufferPool.Put(buffer)
}

// Unmarshal implements encoding.CodecV2.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, isGenerated := value.(generatedMessage)
	if !isGenerated {
		return encoding.GetCodecV2(proto.Name).Unmarshal(data, value)
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	return message.UnmarshalVT(buffer.ReadOnlyData())
}

// Token is a bearer token as a credentials.PerRPCCredentials. The empty token sends nothing.
type Token string

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (t Token) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	if t == "" {
		return nil, nil
	}
	return map[string]string{"authorization": "Bearer " + string(t)}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials. It returns false because
// the Go client does TLS in its dialer, where gRPC cannot see it, and itself refuses a token without TLS.
func (Token) RequireTransportSecurity() bool { return false }
