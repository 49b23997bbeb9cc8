// Package dataprotocol encodes the per-range requests that a routing client sends to a node, and their replies.
//
// A connection is a byte stream. The client writes Preamble and a hello, and waits for a pong or an error.
// After that, both sides write any number of frames per system call. Every read and write gets exactly
// one reply with the same CallID, in any order.
package dataprotocol

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Preamble starts every connection, and tells it from the other protocols on a node's port.
const Preamble = "TDMKDATA"

// ALPN is the application protocol that a client offers in a TLS handshake.
const ALPN = "tidemark-data"

// Kind is the type of a frame.
type Kind uint8

// The frames of a client, then those of a node.
const (
	KindHello Kind = iota + 1
	KindPing
	KindRead
	KindWrite
	KindResolve
	// KindPong answers a hello or a ping with the node's clock.
	KindPong
	KindRows
	KindCommitted
	KindError
	// KindGoAway asks the client to send its next requests elsewhere, and to close after the last reply.
	KindGoAway
	KindResolved
	// KindReplySize answers a read with DefersLargeReply by the size of its rows.
	KindReplySize
	// KindProgress says that a part of a request has arrived.
	KindProgress
	// KindStep is a step of a transaction, which KindVote answers.
	KindStep
	KindVote
	// KindIncremented is KindCommitted for an increment.
	KindIncremented
	// KindDegradedNodes replaces the list of nodes that are giving up their leases: the sender, and those that share a range with it.
	KindDegradedNodes
	// KindCancel says that the client has stopped waiting for the reads of an operation. Each still gets its reply, and this frame none.
	KindCancel
)

// CallID pairs a reply with its request. The client may reuse it after the reply.
type CallID uint32

// HeaderBytes is the size of a frame's header: the body's length (4 bytes), Kind (1) and CallID (4).
const HeaderBytes = 9

// Bounds on the size of a frame. The allowance covers lengths, timestamps and descriptors.
const (
	MaxRequestFrameBytes = meta.MaxRequestBytes + 1<<20
	MaxReplyFrameBytes   = meta.MaxResponseBytes + 1<<20
)

// Frame is one message.
type Frame struct {
	Kind   Kind
	CallID CallID
	Body   []byte
}

// beginFrame appends a header, whose length endFrame fills in.
func beginFrame(buffer []byte, kind Kind, callID CallID) []byte {
	return binary.LittleEndian.AppendUint32(append(buffer, 0, 0, 0, 0, byte(kind)), uint32(callID))
}

// endFrame completes the frame that begins at buffer[start].
func endFrame(buffer []byte, start int) []byte {
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-HeaderBytes))
	return buffer
}

// AppendSignal appends a frame that has no body: KindPing, KindGoAway or KindProgress.
func AppendSignal(buffer []byte, kind Kind) []byte { return beginFrame(buffer, kind, 0) }

// ParseFrame returns the frame that data holds in full. The body aliases data.
func ParseFrame(data []byte) Frame {
	return Frame{Kind: Kind(data[4]), CallID: CallID(binary.LittleEndian.Uint32(data[5:])), Body: data[HeaderBytes:]}
}

// ParseFirstFrame is ParseFrame for data that may hold further frames. It also returns the frame's size.
func ParseFirstFrame(data []byte) (Frame, int) {
	size := HeaderBytes + int(binary.LittleEndian.Uint32(data))
	return ParseFrame(data[:size]), size
}

// A reader's buffer doubles, up to MaxBufferBytes, whenever one read fills it.
const (
	minBufferBytes = 4 << 10
	// MaxBufferBytes is the most that a FrameReader holds, except while it reads a frame larger than this.
	MaxBufferBytes = 128 << 10
	// maxPooledFrameBytes holds a page of a scan. A pooled buffer is up to twice as large as its frame.
	maxPooledFrameBytes = 4 << 20
)

// FrameReader splits a byte stream into frames. The caller alternates between Fill and draining TakeFrame.
type FrameReader struct {
	source         io.Reader
	maxFrameBytes  int
	maxBufferBytes int
	buffer         []byte
	// unread is the part of buffer[:receivedBytes] that has not been taken.
	receivedBytes int
	unread        []byte
	isSaturated   bool
}

// NewFrameReader returns a reader that refuses frames above maxFrameBytes.
func NewFrameReader(source io.Reader, maxFrameBytes int) *FrameReader {
	return &FrameReader{source: source, maxFrameBytes: maxFrameBytes, maxBufferBytes: MaxBufferBytes, buffer: make([]byte, minBufferBytes)}
}

// SetMaxBufferBytes replaces MaxBufferBytes, from the next Fill on.
func (r *FrameReader) SetMaxBufferBytes(byteCount int) { r.maxBufferBytes = byteCount }

// GetNextFrameBytes returns the size of the next frame, or HeaderBytes if its header has not arrived.
func (r *FrameReader) GetNextFrameBytes() int {
	if len(r.unread) < HeaderBytes {
		return HeaderBytes
	}
	return HeaderBytes + int(binary.LittleEndian.Uint32(r.unread))
}

// GetNextKind returns the kind of the next frame, whose header has arrived.
func (r *FrameReader) GetNextKind() Kind { return ParseFrame(r.unread).Kind }

// IsWithinFrame reports whether a part of a frame has arrived. It may be called only after TakeFrame has returned false.
func (r *FrameReader) IsWithinFrame() bool { return len(r.unread) > 0 }

// GetIncompleteFrame describes the next frame, of which the header but not the whole body has arrived.
func (r *FrameReader) GetIncompleteFrame() (callID CallID, missingBytes int) {
	return ParseFrame(r.unread).CallID, r.GetNextFrameBytes() - len(r.unread)
}

// TakeFrame returns the next frame if it has arrived in full. Its body is valid until the next Fill.
func (r *FrameReader) TakeFrame() (Frame, bool) {
	size := r.GetNextFrameBytes()
	if len(r.unread) < size {
		return Frame{}, false
	}
	frame := ParseFrame(r.unread[:size:size])
	r.unread = r.unread[size:]
	return frame, true
}

// Fill reads from the source once. It may be called only after TakeFrame has returned false.
func (r *FrameReader) Fill() error {
	frameBytes := r.GetNextFrameBytes()
	if frameBytes > r.maxFrameBytes {
		return fmt.Errorf("frame has %d bytes, expected at most %d", frameBytes, r.maxFrameBytes)
	}
	bufferpool.PoisonBuffer(r.buffer[:r.receivedBytes-len(r.unread)])
	bufferBytes := len(r.buffer)
	if r.isSaturated {
		bufferBytes *= 2
	}
	keptBytes := len(r.unread)
	if bufferBytes = max(min(bufferBytes, r.maxBufferBytes), frameBytes); bufferBytes != len(r.buffer) {
		r.replaceBuffer(bufferBytes)
	} else if keptBytes > 0 && &r.unread[0] != &r.buffer[0] {
		copy(r.buffer, r.unread)
	}
	readBytes, err := r.source.Read(r.buffer[keptBytes:])
	r.unread = r.buffer[:keptBytes+readBytes]
	r.receivedBytes, r.isSaturated = len(r.unread), len(r.unread) == len(r.buffer)
	if readBytes > 0 {
		return nil
	}
	return err
}

// replaceBuffer moves the unread bytes to the start of a buffer of bufferBytes.
func (r *FrameReader) replaceBuffer(bufferBytes int) {
	defer bufferpool.RecycleBuffer(r.buffer)
	if bufferBytes >= MaxBufferBytes && bufferBytes <= maxPooledFrameBytes {
		r.buffer = bufferpool.TakeBuffer(bufferBytes)[:bufferBytes]
	} else {
		r.buffer = make([]byte, bufferBytes)
	}
	copy(r.buffer, r.unread)
}

// ReadFrame waits for the next frame, and skips the signal KindProgress.
func (r *FrameReader) ReadFrame() (Frame, error) {
	for {
		for frame, isComplete := r.TakeFrame(); isComplete; frame, isComplete = r.TakeFrame() {
			if frame.Kind != KindProgress || len(frame.Body) > 0 {
				return frame, nil
			}
		}
		if err := r.Fill(); err != nil {
			return Frame{}, err
		}
	}
}

// SkipFrame discards the next frame, of which the header but not the whole body has arrived.
func (r *FrameReader) SkipFrame() (CallID, error) {
	callID, missingBytes := r.GetIncompleteFrame()
	r.unread, r.receivedBytes = nil, 0
	// io.Discard would read 8 KiB per system call.
	if len(r.buffer) < r.maxBufferBytes {
		r.buffer = make([]byte, r.maxBufferBytes)
	}
	for ; missingBytes > 0; missingBytes -= len(r.buffer) {
		if _, err := io.ReadFull(r.source, r.buffer[:min(missingBytes, len(r.buffer))]); err != nil {
			return callID, err
		}
	}
	return callID, nil
}
