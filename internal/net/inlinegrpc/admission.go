package inlinegrpc

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"net"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/admission"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
)

const (
	// callOverheadBytes is what a forwarded call is charged besides its headers and messages.
	callOverheadBytes = 4 << 10
	// streamIDHeader is the last header of each forwarded call, because grpc-go does not reveal stream IDs.
	streamIDHeader = "tidemark-stream-id"
)

// CheckFunc may refuse a message of a call before the message is received.
// isWaiting is true if the call is known to wait for a leaseholder.
type CheckFunc func(method, authorization string, messageBytes int) (isWaiting bool, requestErr *meta.Error)

// Call is a call that grpc-go serves. It holds its memory until the last frame of its reply is written,
// or its stream or connection ends. grpc-go itself would buffer any number of requests and replies.
type Call struct {
	table                 *callTable
	method, authorization string
	memory                budget.Reservation
	// deadline is zero if the call has none.
	deadline time.Time
	// stream is nil unless the method is Config.StreamMethod.
	stream *Stream

	// These fields belong to the reading goroutine. prefix is the start of the next message, and missingBytes the rest of the current one.
	prefix       [messagePrefixBytes]byte
	prefixLength int
	missingBytes int
	// hasMessage is true once a message is admitted. The handler may then have begun its response.
	hasMessage bool

	// The table's mutex guards these fields.
	isReceiving, isSending, isEnded bool
	// arrival is that of a unary call's message.
	arrival arrival
}

// callTable holds the forwarded calls of a connection. It is the connection's remote address, which is how
// a call's context leads to it. It is safe for concurrent use.
type callTable struct {
	net.Addr
	client  *admission.Conn
	share   *budget.Share
	barrier pingBarrier
	// confirmations counts each call of ConfirmCaller as a backlog.
	confirmations     pingBarrier
	confirmationCount atomic.Uint64

	mutex sync.Mutex
	// calls is nil once the connection is closed.
	calls map[uint32]*Call
	// unreservedBytes is the size of the messages of streams that are held without a reservation.
	unreservedBytes int
}

type callKey struct{}

// AttachCall is the tap.ServerInHandle of a server whose connections come from NewConn.
// It gives the call's context to GetCall and budget.GetReservation.
func AttachCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	caller, _ := peer.FromContext(ctx)
	values := info.Header[streamIDHeader]
	streamID, _ := strconv.ParseUint(values[len(values)-1], 10, 32)
	call := caller.Addr.(*callTable).findCall(uint32(streamID))
	if call == nil {
		// The call has ended, and the RST_STREAM that follows tells grpc-go so.
		call = &Call{isEnded: true, table: caller.Addr.(*callTable)}
	}
	if !call.deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, call.deadline)
		_ = cancel // grpc-go cancels the parent at the end of the stream.
	}
	return budget.WithReservation(context.WithValue(ctx, callKey{}, call), &call.memory), nil
}

// GetCall returns the call of a handler's context.
func GetCall(ctx context.Context) *Call { return ctx.Value(callKey{}).(*Call) }

// BeginReply replaces the charge for the request with that for a reply of replyBytes.
// It returns false if that exceeds the connection's share and canRefuse is true.
func (c *Call) BeginReply(replyBytes int, canRefuse bool) bool {
	c.setPending(&c.isSending, &c.table.client.Sending, true)
	bufferBytes := bufferpool.GetTakenCapacity(replyBytes)
	if replyBytes <= callOverheadBytes/2 || c.memory.Resize(callOverheadBytes+bufferBytes) {
		return true
	}
	if !canRefuse {
		c.memory.Charge(bufferBytes)
	}
	return !canRefuse
}

func (c *Call) setPending(isPending *bool, transfer *admission.Transfer, value bool) {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	if !c.isEnded {
		setPendingLocked(isPending, transfer, value)
	}
}

func setPendingLocked(isPending *bool, transfer *admission.Transfer, value bool) {
	if value && !*isPending {
		transfer.Begin()
	} else if !value && *isPending {
		transfer.End()
	}
	*isPending = value
}

func (t *callTable) findCall(streamID uint32) *Call {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.calls[streamID]
}

func (t *callTable) addCall(streamID uint32, fields []hpack.HeaderField, deadline time.Time, streamMethod string) *meta.Error {
	call, sizeBytes := &Call{table: t, memory: t.share.NewReservation(), deadline: deadline}, callOverheadBytes
	for _, field := range fields {
		sizeBytes += int(field.Size())
		if field.Name == ":path" {
			call.method = field.Value
		} else if field.Name == "authorization" && call.authorization == "" {
			call.authorization = field.Value
		}
	}
	if call.method == streamMethod {
		call.stream = &Stream{call: call, refused: make(chan struct{}), partArrived: make(chan struct{}, 1)}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.calls == nil || !call.memory.Reserve(sizeBytes) {
		return budget.ErrExhausted
	}
	t.calls[streamID] = call
	return nil
}

// endCall releases a call, and reports whether it was in progress.
func (t *callTable) endCall(streamID uint32) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	call := t.calls[streamID]
	if call != nil {
		delete(t.calls, streamID)
		call.endLocked()
	}
	return call != nil
}

// markEnded ends a call for IsCanceled, but keeps its memory until endCall. It reports whether the call was in progress.
func (t *callTable) markEnded(streamID uint32) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	call := t.calls[streamID]
	if call == nil || call.isEnded {
		return false
	}
	call.isEnded = true
	return true
}

func (t *callTable) endAllCalls() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, call := range t.calls {
		call.endLocked()
	}
	t.calls = nil
}

func (c *Call) endLocked() {
	c.isEnded = true
	setPendingLocked(&c.isReceiving, &c.table.client.Receiving, false)
	setPendingLocked(&c.isSending, &c.table.client.Sending, false)
	c.memory.Close()
	for c.stream != nil && len(c.stream.messages) > 0 {
		c.stream.releaseMessageLocked()
	}
}

// admitData charges each message whose prefix ends in data, which is the next part of the call's input.
func (c *Call) admitData(data []byte, check CheckFunc) *meta.Error {
	if c.stream == nil {
		c.recordArrival()
	}
	wasIncomplete := c.missingBytes > 0
	for {
		skippedBytes := min(c.missingBytes, len(data))
		if c.stream != nil && c.stream.needsFirstByte && skippedBytes > 0 {
			c.stream.inspectFirstByte(data[0])
		}
		c.missingBytes, data = c.missingBytes-skippedBytes, data[skippedBytes:]
		copiedBytes := copy(c.prefix[c.prefixLength:], data)
		if c.prefixLength, data = c.prefixLength+copiedBytes, data[copiedBytes:]; c.prefixLength < messagePrefixBytes {
			break
		}
		c.prefixLength, c.missingBytes = 0, int(binary.BigEndian.Uint32(c.prefix[1:]))
		if c.stream != nil && c.prefix[0] != 0 {
			return meta.NewError(meta.CodeInvalidArgument, "the gRPC message has the flags %d, expected no compression", c.prefix[0])
		}
		isWaiting, requestErr := check(c.method, c.authorization, c.missingBytes)
		if requestErr != nil {
			return requestErr
		}
		if !c.reserveMessage(messagePrefixBytes+c.missingBytes, isWaiting) {
			return budget.ErrExhausted
		}
		c.hasMessage = true
	}
	if isIncomplete := c.missingBytes > 0; isIncomplete != wasIncomplete && c.stream == nil {
		c.setPending(&c.isReceiving, &c.table.client.Receiving, isIncomplete)
	}
	return nil
}

func (c *Call) reserveMessage(sizeBytes int, isWaiting bool) bool {
	if c.stream != nil {
		return c.stream.reserveMessage(sizeBytes)
	}
	return (!isWaiting || c.memory.MarkWaiting()) && c.memory.Reserve(sizeBytes)
}

// forwardCall opens a new stream in grpc-go, unless the call is refused. grpc-go discards the frames of a stream that it has not seen.
func (c *conn) forwardCall(streamID uint32, fields []hpack.HeaderField, endsStream bool) {
	fields, deadline := takeDeadline(fields)
	if requestErr := c.calls.addCall(streamID, fields, deadline, c.config.StreamMethod); requestErr != nil {
		c.writeRequestError(streamID, requestErr)
		return
	}
	c.forwarded.writeHeaders(streamID, append(fields, hpack.HeaderField{Name: streamIDHeader, Value: strconv.Itoa(int(streamID))}), endsStream)
}

// inspectFrame precedes the forwarding of a stream's frame, other than HEADERS.
func (c *conn) inspectFrame(header http2.FrameHeader, payload []byte) (isDropped bool) {
	switch header.Type {
	case http2.FrameData:
		if header.Flags.Has(http2.FlagDataPadded) && len(payload) > 0 {
			payload = payload[1:max(len(payload)-int(payload[0]), 1)]
		}
		if isDropped = c.inspectData(header.StreamID, payload, header.Flags.Has(http2.FlagDataEndStream)); isDropped {
			c.consumedBytes += int(header.Length)
		}
	case http2.FrameRSTStream:
		c.output.cancelCall(header.StreamID)
	}
	return isDropped
}

// inspectData ends the call if data starts a message that is refused. Only grpc-go can add trailers to a response that
// it may have begun, so a Stream leaves that to its handler, and drops all further input.
func (c *conn) inspectData(streamID uint32, data []byte, endsStream bool) (isDropped bool) {
	call := c.calls.findCall(streamID)
	if call == nil {
		return false
	}
	if call.stream != nil {
		return !call.stream.admitData(data, endsStream, c.config.CheckMessage)
	}
	if requestErr := call.admitData(data, c.config.CheckMessage); requestErr != nil && c.calls.endCall(streamID) {
		if call.hasMessage {
			_ = c.replyFrames.WriteRSTStream(streamID, http2.ErrCodeEnhanceYourCalm) // gRPC reports RESOURCE_EXHAUSTED.
		} else {
			c.writeRequestError(streamID, requestErr)
		}
		_ = c.forwarded.frames.WriteRSTStream(streamID, http2.ErrCodeCancel)
	}
	return false
}

// writeRequestError ends a call whose handler has not run with a trailers-only response, and asks the client to stop sending its request.
func (c *conn) writeRequestError(streamID uint32, requestErr *meta.Error) {
	if c.replyTable.isUnknown {
		_ = c.replyFrames.WriteRSTStream(streamID, http2.ErrCodeEnhanceYourCalm)
		return
	}
	failure := status.Convert(apiconvert.ToStatus(requestErr))
	details, _ := proto.Marshal(failure.Proto()) // ToStatus has made the text valid UTF-8.
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	c.replyTable.announceSize(encoder)
	for _, field := range [][2]string{
		{":status", "200"},
		{"content-type", "application/grpc"},
		{"grpc-status", strconv.Itoa(int(failure.Code()))},
		{"grpc-message", strings.ReplaceAll(url.PathEscape(failure.Message()), "%20", " ")},
		{"grpc-status-details-bin", base64.RawStdEncoding.EncodeToString(details)},
	} {
		// A sensitive field stays out of the dynamic table.
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	_ = c.replyFrames.WriteRawFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream, streamID, block.Bytes())
	_ = c.replyFrames.WriteRSTStream(streamID, http2.ErrCodeNo)
	c.remainingPings = pingsPerReply
}
