package apiconvert

import (
	"context"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
)

// Codec is gRPC's protobuf codec with the generated vtprotobuf methods for the messages that have them.
type Codec struct{}

// DecodeFunc is a target of Codec.Unmarshal that receives the encoded message, which is valid only during the call.
type DecodeFunc func(encoded []byte)

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// Name implements encoding.CodecV2.
func (Codec) Name() string { return proto.Name }

// Marshal implements encoding.CodecV2. A mem.Buffer or mem.BufferSlice is a message that is already encoded.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	switch encoded := value.(type) {
	case mem.Buffer:
		return mem.BufferSlice{encoded}, nil
	case mem.BufferSlice:
		return encoded, nil
	}
	message, isGenerated := value.(generatedMessage)
	if !isGenerated {
		return encoding.GetCodecV2(proto.Name).Marshal(value)
	}
	buffer := messagePool{}.Get(message.SizeVT())
	_, err := message.MarshalToSizedBufferVT(*buffer)
	return mem.BufferSlice{mem.NewBuffer(buffer, messagePool{})}, err
}

// messagePool is a mem.BufferPool whose buffers are at most twice as large as their messages, which stay queued
// for as long as the client takes. Those of grpc-go's own pool can be 32 times as large.
type messagePool struct{}

func (messagePool) Get(length int) *[]byte { return new(bufferpool.TakeBuffer(length)[:length]) }
func (messagePool) Put(buffer *[]byte)     { bufferpool.RecycleBuffer(*buffer) }

// Unmarshal implements encoding.CodecV2.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	buffer := data.MaterializeToBuffer(messagePool{})
	defer buffer.Free()
	switch target := value.(type) {
	case DecodeFunc:
		target(buffer.ReadOnlyData())
		return nil
	case generatedMessage:
		return target.UnmarshalVT(buffer.ReadOnlyData())
	}
	return encoding.GetCodecV2(proto.Name).Unmarshal(mem.BufferSlice{buffer}, value)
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
