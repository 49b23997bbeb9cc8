// Package inlinegrpc answers the calls of one unary gRPC method on the goroutine that reads their connection.
//
// grpc-go passes each call through three goroutines, and gives it a context and two timers, which costs many times
// as much as a cached read. This package sits between the socket and grpc-go. It takes the HTTP/2 frames of the calls
// that a handler can answer at once, and writes their replies in one system call per batch. It forwards all other
// frames, so grpc-go still serves every other call and every error, and runs the connection's life cycle.
// It admits each forwarded call and message before grpc-go buffers it.
// journal/client-protocol.md has the measurements, and internal/DEPENDENCIES.md what this assumes of grpc-go.
package inlinegrpc

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/net/admission"
)

const (
	frameHeaderBytes = 9
	// HTTP/2's initial limits, which grpc-go does not change.
	maxFramePayloadBytes = 16 << 10
	headerTableBytes     = 4 << 10

	inputBufferBytes = 32 << 10
	// pingsPerReply is how many pings grpc-go tolerates after it has sent data. It does not see inline replies,
	// so it would disconnect the clients that ping to measure their bandwidth.
	pingsPerReply = 3
)

// Handler appends to reply the encoded response to request, which is valid only during the call. authorization is
// that header's value. It must not wait, and a response has at most MaxResponseBytes.
// If it returns nil and has had no effect, the call goes to start, unless that is nil too, and otherwise to grpc-go.
type Handler func(reply, request []byte, authorization string) (extended []byte, start DeferFunc)

// Config connects a client's connection to its server.
type Config struct {
	// Method is the full name, such as "/package.Service/Method", of the calls that Handle may answer.
	// Those skip the server's interceptors.
	Method string
	Handle Handler
	// StreamMethod is the full name of the calls whose handlers use GetStream.
	StreamMethod string
	// CheckMessage and Memory admit the other calls.
	CheckMessage CheckFunc
	Memory       *budget.Pool
}

// conn is the connection that grpc-go sees. Read runs on one goroutine, which owns all fields but output and calls.
type conn struct {
	net.Conn
	output *output
	calls  *callTable
	config Config

	input        *bufio.Reader
	clientFrames *http2.Framer
	headers      *headerDecoder
	hasPreface   bool
	// readError is returned once forwarded is empty.
	readError error
	// forwarded holds what grpc-go has yet to read.
	forwarded forwardBuffer

	// heldCalls is in the order of stream IDs, all of which are above those that grpc-go has seen.
	heldCalls       []heldCall
	lastStreamID    uint32
	replyTable      replyTable
	deferralBalance deferralBalance
	// spareFields is the memory of the last answered call's fields, or nil.
	spareFields []hpack.HeaderField
	// isDisabled is true once the client has asked for a stream window or a header table that replies do not respect.
	isDisabled bool

	// replies holds the frames to send at the end of the batch, which replyFrames writes.
	replies     bytes.Buffer
	replyFrames *http2.Framer
	// consumedBytes is the size of the answered or dropped requests whose flow control credit the client has yet to get back.
	consumedBytes  int
	remainingPings int
}

// NewConn returns the connection to give to a gRPC server, in place of client. The connection buffers its input.
func NewConn(client net.Conn, config Config) net.Conn {
	tracked := admission.FindConn(client)
	calls := &callTable{Addr: client.RemoteAddr(), client: tracked, share: tracked.OpenShare(config.Memory), calls: map[uint32]*Call{}}
	c := &conn{Conn: client, output: newOutput(client, calls), calls: calls, config: config, input: bufio.NewReaderSize(client, inputBufferBytes)}
	calls.barrier, calls.confirmations = pingBarrier{output: c.output, tag: barrierTag}, pingBarrier{output: c.output, tag: confirmationTag}
	c.output.queue.memory = calls.share.NewReservation()
	c.clientFrames = http2.NewFramer(nil, c.input)
	c.clientFrames.SetMaxReadFrameSize(maxFramePayloadBytes)
	c.headers = newHeaderDecoder()
	c.replyFrames = http2.NewFramer(&c.replies, nil)
	c.forwarded.initializeBuffer()
	return c
}

func (c *conn) Write(data []byte) (int, error) { return c.output.writeServerBytes(data) }

func (c *conn) RemoteAddr() net.Addr { return c.calls }

func (c *conn) Close() error {
	c.calls.endAllCalls()
	c.output.queue.memory.Close()
	return c.Conn.Close()
}

// Read answers calls until there is a frame for grpc-go.
func (c *conn) Read(buffer []byte) (int, error) {
	if !c.hasPreface {
		c.hasPreface = true
		_, c.readError = io.CopyN(&c.forwarded, c.input, int64(len(http2.ClientPreface)))
	}
	for c.forwarded.Len() == 0 {
		if c.readError != nil {
			return 0, c.readError
		}
		c.readError = c.serveBatch()
	}
	return c.forwarded.Read(buffer)
}

// serveBatch waits for one frame, handles it and those that arrived with it, and sends the replies.
func (c *conn) serveBatch() error {
	err := c.handleFrame()
	maxBatchBytes := c.calls.client.GetBufferBytes() / 2
	for err == nil && c.hasBufferedFrame() && c.replies.Len()+c.forwarded.Len() < maxBatchBytes {
		err = c.handleFrame()
	}
	c.applyResets()
	if increment := c.output.window.grantServerCredit(); increment > 0 {
		_ = c.forwarded.frames.WriteWindowUpdate(0, increment)
	}
	if c.consumedBytes >= maxFramePayloadBytes {
		_ = c.replyFrames.WriteWindowUpdate(0, uint32(c.consumedBytes))
		c.consumedBytes = 0
	}
	if err != nil && (c.replies.Len() > 0 || c.output.queue.sizeBytes.Load() > 0) {
		_ = c.output.writeFrames(c.replies.Bytes()) // grpc-go closes the connection after err.
	} else if c.replies.Len() > 0 {
		err = c.output.writeOrQueueFrames(c.replies.Bytes())
	}
	c.replies.Reset()
	return err
}

// hasBufferedFrame reports whether handleFrame can run without waiting for the client.
func (c *conn) hasBufferedFrame() bool {
	buffered, _ := c.input.Peek(c.input.Buffered())
	header, isComplete := parseFrameHeader(buffered)
	return isComplete && !isContinued(header)
}

// handleFrame parses only the frames that matter to inline calls. grpc-go validates the rest.
func (c *conn) handleFrame() error {
	header, err := c.clientFrames.ReadFrameHeader()
	if err != nil {
		return err
	}
	if c.collectDeferredCalls(); header.Type == http2.FrameHeaders {
		return c.readHeaders(header)
	}
	payload, err := c.input.Peek(int(header.Length))
	if err != nil {
		return err
	}
	var isConsumed bool
	if header.StreamID == 0 {
		isConsumed = c.handleConnectionFrame(header, payload)
	} else {
		isConsumed = c.handleStreamFrame(header, payload)
	}
	if !isConsumed && !c.inspectFrame(header, payload) {
		_ = c.forwarded.frames.WriteRawFrame(header.Type, header.Flags, header.StreamID, payload)
	}
	_, err = c.input.Discard(len(payload))
	return err
}

// readHeaders decodes every header block, because each may change the client's compression table.
func (c *conn) readHeaders(header http2.FrameHeader) error {
	frame, err := c.clientFrames.ReadFrameForHeader(header)
	if err != nil {
		// Even after an http2.StreamError, the undecoded block leaves the compression table unknown.
		return fmt.Errorf("headers of stream %d: %s", header.StreamID, err.Error())
	}
	headers := frame.(*http2.HeadersFrame)
	defer c.headers.resetFields()
	if err := c.headers.decodeBlock(headers, c.clientFrames); err != nil {
		return err
	}
	if c.headers.listBytes > maxHeaderListBytes {
		c.resetStream(header.StreamID, http2.ErrCodeFrameSize)
		return nil
	}
	return c.handleHeaders(headers, c.headers.fields)
}

// resetStream ends a stream for both sides.
func (c *conn) resetStream(streamID uint32, code http2.ErrCode) {
	c.releaseCalls(streamID)
	c.calls.endCall(streamID)
	_ = c.replyFrames.WriteRSTStream(streamID, code)
	_ = c.forwarded.frames.WriteRSTStream(streamID, code)
}

func (c *conn) handleConnectionFrame(header http2.FrameHeader, payload []byte) (isConsumed bool) {
	const settingBytes, pingBytes = 6, 8
	switch increment := parseWindowIncrement(header, payload); {
	case increment > 0:
		return c.output.window.addClientCredit(increment)
	case header.Type == http2.FramePing && header.Flags == 0 && len(payload) == pingBytes && c.remainingPings > 0:
		c.remainingPings--
		_ = c.replyFrames.WritePing(true, [pingBytes]byte(payload))
		return true
	case header.Type == http2.FramePing && header.Flags == http2.FlagPingAck && len(payload) == pingBytes && payload[0] == barrierTag:
		c.calls.barrier.handleAcknowledgement(payload)
		return true
	case header.Type == http2.FramePing && header.Flags == http2.FlagPingAck && len(payload) == pingBytes && payload[0] == confirmationTag:
		c.calls.confirmations.handleAcknowledgement(payload)
		return true
	case header.Type == http2.FramePing && header.Flags == http2.FlagPingAck && !bytes.Equal(payload, wakePing[frameHeaderBytes:]):
		// After this acknowledgement, a graceful stop of grpc-go completes only the calls that it has seen.
		c.releaseCalls(c.lastStreamID)
	case header.Type == http2.FrameSettings:
		for ; len(payload) >= settingBytes; payload = payload[settingBytes:] {
			id, value := http2.SettingID(binary.BigEndian.Uint16(payload)), binary.BigEndian.Uint32(payload[2:])
			if id == http2.SettingHeaderTableSize {
				c.replyTable.applySetting(value, c.lastStreamID > 0)
			}
			c.isDisabled = c.isDisabled || c.replyTable.isLowered || id == http2.SettingInitialWindowSize && value < maxFramePayloadBytes
		}
		if c.isDisabled {
			c.releaseCalls(c.lastStreamID)
		}
	}
	return false
}
