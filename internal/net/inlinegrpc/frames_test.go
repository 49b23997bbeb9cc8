package inlinegrpc

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"strconv"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// windowBytes is the connection window of a frameClient.
const windowBytes = 1 << 20

// frameWriter writes the frames of a client.
type frameWriter struct {
	*http2.Framer
	block   bytes.Buffer
	encoder *hpack.Encoder
}

func newFrameWriter(writer io.Writer) *frameWriter {
	w := &frameWriter{Framer: http2.NewFramer(writer, nil)}
	w.encoder = hpack.NewEncoder(&w.block)
	return w
}

func (w *frameWriter) writeCallHeaders(streamID uint32, extraFields ...hpack.HeaderField) {
	w.writeMethodHeaders(streamID, v1.KV_Get_FullMethodName, extraFields...)
}

func (w *frameWriter) writeMethodHeaders(streamID uint32, method string, extraFields ...hpack.HeaderField) {
	w.block.Reset()
	for _, field := range append([]hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":authority", Value: "test"},
		{Name: ":path", Value: method}, {Name: "content-type", Value: "application/grpc"},
	}, extraFields...) {
		_ = w.encoder.WriteField(field)
	}
	_ = w.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: w.block.Bytes(), EndHeaders: true})
}

func encodeMessage(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message)
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
}

// frameClient sends the frame sequences of other gRPC implementations, and enforces its connection window.
type frameClient struct {
	*frameWriter
	t           *testing.T
	server      *testServer
	input       *http2.Framer
	windowBytes int
	// bodies holds the data received by stream. outcomes holds the gRPC status or the HTTP/2 error code of the streams that have ended.
	bodies   map[uint32][]byte
	outcomes map[uint32]string
}

func newFrameClient(t *testing.T, settings ...http2.Setting) *frameClient {
	t.Helper()
	server := startTestServer(t)
	socket, err := net.Dial("tcp", server.Addr().String())
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(testTimeout))
	c := &frameClient{
		frameWriter: newFrameWriter(socket), t: t, server: server, input: http2.NewFramer(nil, socket),
		windowBytes: windowBytes, bodies: map[uint32][]byte{}, outcomes: map[uint32]string{},
	}
	c.input.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	_, _ = io.WriteString(socket, http2.ClientPreface)
	_ = c.WriteSettings(settings...)
	_ = c.WriteWindowUpdate(0, windowBytes-initialWindowBytes)
	return c
}

func (c *frameClient) readFrame() {
	c.t.Helper()
	frame, err := c.input.ReadFrame()
	testkit.RequireNoError(c.t, err)
	switch frame := frame.(type) {
	case *http2.DataFrame:
		c.bodies[frame.StreamID] = append(c.bodies[frame.StreamID], frame.Data()...)
		if c.windowBytes -= int(frame.Length); c.windowBytes < 0 {
			c.t.Fatalf("the server exceeded the connection's window by %d bytes", -c.windowBytes)
		}
	case *http2.MetaHeadersFrame:
		if len(c.bodies[frame.StreamID]) > 0 && len(frame.PseudoFields()) > 0 {
			c.t.Fatalf("the trailers of stream %d have the pseudo-headers %v", frame.StreamID, frame.PseudoFields())
		}
		for _, field := range frame.Fields {
			if field.Name == "grpc-status" && frame.StreamEnded() {
				c.outcomes[frame.StreamID] = field.Value
			}
		}
	case *http2.RSTStreamFrame:
		if c.outcomes[frame.StreamID] == "" {
			c.outcomes[frame.StreamID] = frame.ErrCode.String()
		}
	case *http2.PingFrame:
		_ = c.WritePing(true, frame.Data)
	}
}

func (c *frameClient) expectOutcome(streamID uint32, expected string) {
	c.t.Helper()
	for c.outcomes[streamID] == "" {
		c.readFrame()
	}
	if c.outcomes[streamID] != expected {
		c.t.Fatalf("stream %d ended with %s, expected %s", streamID, c.outcomes[streamID], expected)
	}
}

func (c *frameClient) expectResponse(streamID uint32, request *v1.GetRequest) {
	c.t.Helper()
	c.expectOutcome(streamID, "0")
	if expected, _ := newResponse(request, ""); !bytes.Equal(c.bodies[streamID], encodeMessage(expected)) {
		c.t.Fatalf("stream %d has the body %.100q, expected %.100s", streamID, c.bodies[streamID], expected)
	}
}

func (c *frameClient) expectInlineCount(expected int64) {
	c.t.Helper()
	if count := c.server.inlineCount.Load(); count != expected {
		c.t.Errorf("%d calls were answered inline, expected %d", count, expected)
	}
}

func (c *frameClient) sendCall(streamID uint32, request *v1.GetRequest) {
	c.writeCallHeaders(streamID)
	_ = c.WriteData(streamID, true, encodeMessage(request))
}

func TestRequestInSeveralFrames(t *testing.T) {
	// The last response needs the stream's window update.
	c := newFrameClient(t)
	for index, request := range []*v1.GetRequest{newRequest("inline", 10, ""), newRequest("server", 100<<10, "")} {
		streamID, body := uint32(2*index+1), encodeMessage(request)
		c.writeCallHeaders(streamID)
		_ = c.WriteWindowUpdate(streamID, 1<<20)
		_ = c.WriteData(streamID, false, body[:3])
		_ = c.WriteData(streamID, false, body[3:])
		_ = c.WriteData(streamID, true, nil)
		c.expectResponse(streamID, request)
	}
	c.expectInlineCount(1)
}

func TestForwardedStreamsOpenInOrder(t *testing.T) {
	c := newFrameClient(t)
	inline, forwarded := newRequest("inline", 10, ""), newRequest("server", 10, "")
	for _, streamID := range []uint32{1, 3, 5} {
		c.writeCallHeaders(streamID)
	}
	_ = c.WriteData(3, true, encodeMessage(forwarded))
	_ = c.WriteData(5, true, encodeMessage(inline))
	_ = c.WriteData(1, true, encodeMessage(inline))
	c.expectResponse(1, inline)
	c.expectResponse(3, forwarded)
	c.expectResponse(5, inline)
	c.expectInlineCount(1)
}

func TestUnusualCallsGoToTheServer(t *testing.T) {
	c := newFrameClient(t)
	request := newRequest("inline", 10, "")
	body := encodeMessage(request)
	c.writeCallHeaders(1)
	_ = c.WriteDataPadded(1, true, body, make([]byte, 7))
	c.expectResponse(1, request)
	c.writeCallHeaders(3)
	_ = c.WriteData(3, true, append([]byte{1}, body[1:]...)) // compressed, without an encoding
	c.expectOutcome(3, "13")
	c.writeCallHeaders(5, hpack.HeaderField{Name: "Upper-Case", Value: "is invalid"})
	c.expectOutcome(5, "PROTOCOL_ERROR")
	c.expectInlineCount(0)

	for streamID := uint32(7); streamID <= 7+2*maxHeldCallCount; streamID += 2 {
		c.writeCallHeaders(streamID)
	}
	_ = c.WriteData(7, true, body)
	c.expectResponse(7, request)
	c.expectInlineCount(0)
}

func TestRestrictiveSettingsDisableInlineReplies(t *testing.T) {
	for _, setting := range []http2.Setting{{ID: http2.SettingHeaderTableSize}, {ID: http2.SettingInitialWindowSize, Val: 1000}} {
		c, request := newFrameClient(t, setting), newRequest("inline", 10, "")
		c.sendCall(1, request)
		c.expectResponse(1, request)
		c.expectInlineCount(0)
	}
}

// The client sends no further window update, so each side's responses complete only if it gets the other's credit.
func TestBothSendersShareTheConnectionWindow(t *testing.T) {
	c := newFrameClient(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowBytes})
	small, large := newRequest("inline", 10<<10, ""), newRequest("server", 800<<10, "")
	streamID := uint32(1)
	for ; streamID < 20; streamID += 2 {
		c.sendCall(streamID, small)
		c.expectResponse(streamID, small)
	}
	c.expectInlineCount(10)
	c.sendCall(streamID, large)
	c.expectResponse(streamID, large)
	for range 20 {
		streamID += 2
		c.sendCall(streamID, small)
	}
	for c.windowBytes > 0 {
		c.readFrame()
	}
	c.windowBytes += windowBytes
	_ = c.WriteWindowUpdate(0, windowBytes)
	c.expectResponse(streamID, small)
}

func TestErrorAfterAResponseHasValidTrailers(t *testing.T) {
	for method, expected := range map[string]string{
		v1.KV_Pipeline_FullMethodName:                                     strconv.Itoa(int(codes.InvalidArgument)),
		reflectionv1.ServerReflection_ServerReflectionInfo_FullMethodName: http2.ErrCodeEnhanceYourCalm.String(),
	} {
		c := newFrameClient(t)
		c.writeMethodHeaders(1, method)
		_ = c.WriteData(1, false, encodeMessage(&reflectionv1.ServerReflectionRequest{MessageRequest: &reflectionv1.ServerReflectionRequest_ListServices{}}))
		for len(c.bodies[1]) == 0 {
			c.readFrame()
		}
		_ = c.WriteData(1, false, binary.BigEndian.AppendUint32([]byte{0}, maxTestMessageBytes+1))
		c.expectOutcome(1, expected)
		c.server.waitForRelease(t)
	}
}

func TestDescendingStreamIDEndsTheConnection(t *testing.T) {
	c := newFrameClient(t)
	c.writeCallHeaders(3)
	c.writeCallHeaders(1)
	for {
		frame, err := c.input.ReadFrame()
		testkit.RequireNoError(t, err)
		if goAway, isGoAway := frame.(*http2.GoAwayFrame); isGoAway && goAway.ErrCode == http2.ErrCodeProtocol {
			break
		}
	}
	c.server.waitForRelease(t)
}

// grpc-go would end the stream by itself, before the handler has sent the replies of earlier messages.
func TestHandlerEndsAStreamWithBadFraming(t *testing.T) {
	for _, data := range []string{"\x01\x00\x00\x00\x01a", "\x00\x00\x00\x00\x02a", "\x00\x00"} {
		c := newFrameClient(t)
		c.writeMethodHeaders(1, v1.KV_Pipeline_FullMethodName)
		_ = c.WriteData(1, true, []byte(data))
		c.expectOutcome(1, strconv.Itoa(int(codes.InvalidArgument)))
	}
}
