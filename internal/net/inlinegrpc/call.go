package inlinegrpc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
)

const (
	// messagePrefixBytes is gRPC's compression flag and message length.
	messagePrefixBytes = 5
	// MaxResponseBytes keeps a response within one frame, and so within the window of any new stream.
	MaxResponseBytes = maxFramePayloadBytes - messagePrefixBytes

	// A call beyond these bounds goes to grpc-go.
	maxHeldCallCount = 256
	maxHeaderBytes   = 4 << 10
	maxRequestBytes  = 4 << 10
)

// The header blocks of a reply use only HPACK's static table, because the dynamic one belongs to grpc-go.
var (
	// Entry 8 is ":status: 200", and entry 15 + 16 has the name content-type.
	replyHeaders  = []byte("\x88" + "\x0f\x10" + "\x10application/grpc")
	replyTrailers = []byte("\x00" + "\x0bgrpc-status" + "\x010")
)

// heldCall is a call of the method whose request is incomplete, or deferred. grpc-go has seen nothing of it.
type heldCall struct {
	streamID      uint32
	fields        []hpack.HeaderField
	authorization string
	body          []byte
	// windowIncrement is from the stream's WINDOW_UPDATE, if it has had one.
	windowIncrement uint32
	// deferral is nil while the request is incomplete.
	deferral *deferral
}

func (c *conn) handleHeaders(headers *http2.HeadersFrame, fields []hpack.HeaderField) error {
	// grpc-go cannot make this check, because it has not seen the IDs of inline calls.
	if headers.StreamID <= c.lastStreamID || headers.StreamID%2 == 0 {
		_ = c.replyFrames.WriteGoAway(c.lastStreamID, http2.ErrCodeProtocol, nil)
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	c.lastStreamID = headers.StreamID
	authorization, isMatch := c.matchHeaders(fields)
	if !isMatch || headers.StreamEnded() || c.isDisabled || len(c.heldCalls) == maxHeldCallCount {
		c.releaseCalls(headers.StreamID)
		c.forwardCall(headers.StreamID, fields, headers.StreamEnded())
		return nil
	}
	fields, c.spareFields = append(c.spareFields[:0], fields...), nil
	c.heldCalls = append(c.heldCalls, heldCall{streamID: headers.StreamID, fields: fields, authorization: authorization})
	return nil
}

// matchHeaders reports whether fields start a call of the method, and returns the first authorization.
func (c *conn) matchHeaders(fields []hpack.HeaderField) (authorization string, isMatch bool) {
	var isPost, isMethod, isProtobuf bool
	sizeBytes := 0
	for _, field := range slices.Backward(fields) {
		sizeBytes += int(field.Size())
		switch field.Name {
		case ":method":
			isPost = field.Value == "POST"
		case ":path":
			isMethod = field.Value == c.config.Method
		case "content-type":
			isProtobuf = field.Value == "application/grpc" || field.Value == "application/grpc+proto"
		case "authorization":
			authorization = field.Value
		case apiconvert.ClusterIDHeader:
			return "", false // An interceptor checks it.
		case ":scheme", ":authority", "te", "user-agent", "grpc-accept-encoding", timeoutHeader:
		default:
			if !httpguts.ValidHeaderFieldName(field.Name) || field.Name != strings.ToLower(field.Name) {
				return "", false
			}
		}
	}
	return authorization, isPost && isMethod && isProtobuf && sizeBytes <= maxHeaderBytes
}

// handleStreamFrame takes the frames of a held call, or gives up that call.
func (c *conn) handleStreamFrame(header http2.FrameHeader, payload []byte) (isConsumed bool) {
	index, isHeld := slices.BinarySearchFunc(c.heldCalls, header.StreamID, func(call heldCall, streamID uint32) int {
		return cmp.Compare(call.streamID, streamID)
	})
	if !isHeld {
		return false
	}
	call := &c.heldCalls[index]
	switch increment := parseWindowIncrement(header, payload); {
	case increment > 0 && call.windowIncrement == 0:
		call.windowIncrement = increment
		return true
	case call.deferral != nil || header.Type != http2.FrameData || header.Flags.Has(http2.FlagDataPadded) || len(call.body)+len(payload) > maxRequestBytes:
	case !header.Flags.Has(http2.FlagDataEndStream):
		call.body = append(call.body, payload...)
		return true
	case c.answerCall(call, append(call.body, payload...)):
		if call.deferral == nil {
			c.recycleFields(call.fields)
			c.heldCalls = slices.Delete(c.heldCalls, index, index+1)
		}
		return true
	}
	c.releaseCalls(header.StreamID)
	return false
}

func (c *conn) recycleFields(fields []hpack.HeaderField) {
	clear(fields)
	c.spareFields = fields
}

// answerCall appends the reply or defers the call, if body is one uncompressed message that the handler takes.
func (c *conn) answerCall(call *heldCall, body []byte) bool {
	if len(body) < messagePrefixBytes || body[0] != 0 || int(binary.BigEndian.Uint32(body[1:])) != len(body)-messagePrefixBytes ||
		c.isDisabled || c.output.isBacklogged() || !c.output.window.hasInlineCredit(maxFramePayloadBytes) {
		return false
	}
	buffer := bufferpool.TakeBuffer(maxFramePayloadBytes)
	defer bufferpool.RecycleBuffer(buffer)
	message, start := c.config.Handle(append(buffer, make([]byte, messagePrefixBytes)...), body[messagePrefixBytes:], call.authorization)
	if message == nil {
		return start != nil && c.deferCall(call, body, start)
	}
	if !c.output.window.trySpendInlineCredit(len(message), func() bool { return true }) {
		return false
	}
	writeReply(&c.replies, call.streamID, message)
	c.consumedBytes, c.remainingPings = c.consumedBytes+len(body), pingsPerReply
	return true
}

// writeReply fills in the prefix with which message starts.
func writeReply(frames *bytes.Buffer, streamID uint32, message []byte) {
	binary.BigEndian.PutUint32(message[1:], uint32(len(message)-messagePrefixBytes))
	writeFrame(frames, http2.FrameHeaders, http2.FlagHeadersEndHeaders, streamID, replyHeaders)
	writeFrame(frames, http2.FrameData, 0, streamID, message)
	writeFrame(frames, http2.FrameHeaders, http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream, streamID, replyTrailers)
}

// releaseCalls forwards the held calls up to lastStreamID, because streams must open in the order of their IDs.
func (c *conn) releaseCalls(lastStreamID uint32) {
	count := 0
	for ; count < len(c.heldCalls) && c.heldCalls[count].streamID <= lastStreamID; count++ {
		call := &c.heldCalls[count]
		if call.deferral != nil && !c.reclaimCall(call) {
			continue
		}
		c.forwardCall(call.streamID, call.fields, false)
		if call.windowIncrement > 0 {
			_ = c.forwarded.frames.WriteWindowUpdate(call.streamID, call.windowIncrement)
		}
		if len(call.body) > 0 {
			c.inspectData(call.streamID, call.body, call.deferral != nil)
			_ = c.forwarded.frames.WriteData(call.streamID, call.deferral != nil, call.body)
		}
	}
	c.heldCalls = slices.Delete(c.heldCalls, 0, count)
}
