package inlinegrpc

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	testTimeout         = time.Minute
	testPoolBytes       = 12 << 20
	maxTestMessageBytes = 16 << 20
)

// testServer answers a get of "ROUTE SIZE ..." with that key, a value of SIZE bytes, and the authorization as its region.
// The inline handler takes the keys whose ROUTE is "inline". It defers those of "deferred", "declined" and "stuck".
type testServer struct {
	v1.UnimplementedKVServer
	net.Listener
	server                   *grpc.Server
	inlineCount, serverCount atomic.Int64
	memory                   *budget.Pool
}

func startTestServer(t testing.TB) *testServer {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	s := &testServer{Listener: listener, server: grpc.NewServer(grpc.ReadBufferSize(0), grpc.InTapHandle(AttachCall)), memory: budget.NewPool(testPoolBytes)}
	v1.RegisterKVServer(s.server, s)
	reflection.Register(s.server)
	go s.server.Serve(s) //nolint:errcheck // It ends with the test.
	t.Cleanup(s.server.Stop)
	return s
}

func (s *testServer) Accept() (net.Conn, error) {
	client, err := s.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return s.newConn(client), nil
}

func (s *testServer) newConn(client net.Conn) net.Conn {
	return NewConn(client, Config{
		Method: v1.KV_Get_FullMethodName, Handle: s.answerInline, StreamMethod: v1.KV_Pipeline_FullMethodName, CheckMessage: checkMessageSize, Memory: s.memory,
	})
}

func checkMessageSize(_, _ string, messageBytes int) (bool, *meta.Error) {
	if messageBytes > maxTestMessageBytes {
		return false, meta.NewError(meta.CodeInvalidArgument, "%d bytes are over 100%% of the limit", messageBytes)
	}
	return false, nil
}

func newRequest(route string, valueBytes int, suffix string) *v1.GetRequest {
	return &v1.GetRequest{Keys: [][]byte{fmt.Appendf(nil, "%s %d %s", route, valueBytes, suffix)}}
}

func newResponse(request *v1.GetRequest, authorization string) (response *v1.GetResponse, route string) {
	key, valueBytes := bytes.Join(request.GetKeys(), nil), 0
	_, _ = fmt.Sscan(string(key), &route, &valueBytes)
	return &v1.GetResponse{
		Items: []*v1.Item{{Key: key, Value: bytes.Repeat([]byte("v"), min(max(valueBytes, 0), 1<<20))}}, ServedBy: []*v1.ServedBy{{Region: authorization}},
	}, route
}

func (s *testServer) answerInline(reply, encoded []byte, authorization string) ([]byte, DeferFunc) {
	var request v1.GetRequest
	err := proto.Unmarshal(encoded, &request)
	response, route := newResponse(&request, authorization)
	if err != nil || proto.Size(response) > MaxResponseBytes {
		return nil, nil
	}
	encoded, _ = proto.Marshal(response) // Invalid UTF-8 in the authorization only leaves it incomplete.
	switch route {
	case "inline":
		s.inlineCount.Add(1)
		return append(reply, encoded...), nil
	case "deferred":
		return nil, func(finish func([]byte)) bool { go finish(encoded); return true }
	case "declined":
		return nil, func(finish func([]byte)) bool { go finish(nil); return true }
	}
	return nil, func(func([]byte)) bool { return route == "stuck" }
}

func (s *testServer) Get(ctx context.Context, request *v1.GetRequest) (*v1.GetResponse, error) {
	s.serverCount.Add(1)
	response, _ := newResponse(request, strings.Join(metadata.ValueFromIncomingContext(ctx, "authorization"), ""))
	return response, nil
}

// Put fails with its key as the message, which travels in a header block.
func (s *testServer) Put(_ context.Context, request *v1.PutRequest) (*v1.PutResponse, error) {
	return nil, status.Error(codes.Aborted, string(request.GetKey()))
}

// Pipeline sends one response, and waits for a refused message.
func (s *testServer) Pipeline(stream v1.KV_PipelineServer) error {
	admission := GetStream(stream.Context())
	_ = stream.Send(&v1.PipelineResponse{})
	select {
	case <-admission.GetRefusedSignal():
		return apiconvert.ToStatus(admission.GetRequestError())
	case <-stream.Context().Done():
		return stream.Context().Err()
	}
}

func (s *testServer) dialClient(t *testing.T, options ...grpc.DialOption) v1.KVClient {
	t.Helper()
	connection, err := grpc.NewClient(s.Addr().String(), append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return v1.NewKVClient(connection)
}

func (s *testServer) waitForRelease(t *testing.T) {
	t.Helper()
	testkit.WaitUntil(t, testTimeout, "all memory is released", func() bool { return s.memory.GetUsedBytes() == 0 })
}

func checkGet(ctx context.Context, kv v1.KVClient, request *v1.GetRequest, authorization string) error {
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, "authorization", authorization), testTimeout)
	defer cancel()
	response, err := kv.Get(ctx, request)
	if expected, _ := newResponse(request, authorization); err == nil && !proto.Equal(response, expected) {
		return fmt.Errorf("get %.40q returned %.200s", request.GetKeys()[0], response)
	}
	return err
}

func checkRandomCall(ctx context.Context, kv v1.KVClient) error {
	unique := fmt.Sprint(rand.Int())
	switch rand.N(40) {
	case 0:
		return checkGet(ctx, kv, newRequest("inline", rand.N(300<<10), unique), unique)
	case 1:
		return checkGet(ctx, kv, newRequest("inline", 1, strings.Repeat("k", rand.N(40<<10))), unique)
	case 2:
		return checkGet(ctx, kv, newRequest("inline", 1, unique), strings.Repeat(unique, rand.N(3000)))
	case 3:
		message := strings.Repeat(unique, rand.N(5000))
		if _, err := kv.Put(ctx, &v1.PutRequest{Key: []byte(message)}); status.Convert(err).Message() != message {
			return fmt.Errorf("put returned %.200v, expected its key of %d bytes", err, len(message)) //nolint:errorlint // The error is truncated.
		}
		return nil
	case 4:
		canceledCtx, cancel := context.WithTimeout(ctx, rand.N(200*time.Microsecond))
		defer cancel()
		if err := checkGet(canceledCtx, kv, newRequest([]string{"inline", "deferred", "stuck"}[rand.N(3)], 1, unique), unique); status.Code(err) != codes.DeadlineExceeded {
			return err
		}
		return nil
	case 8, 9, 10, 11, 12, 13, 14, 15:
		return checkGet(ctx, kv, newRequest("deferred", rand.N(MaxResponseBytes), unique), unique)
	case 16:
		return checkGet(ctx, kv, newRequest("declined", 1, unique), unique)
	case 5, 6, 7:
		return checkGet(ctx, kv, newRequest("server", rand.N(1000), unique), unique)
	}
	return checkGet(ctx, kv, newRequest("inline", rand.N(1000), unique), unique)
}

func TestInlineAndForwardedCallsShareAConnection(t *testing.T) {
	for name, options := range map[string][]grpc.DialOption{
		"dynamic windows": nil,
		"small windows":   {grpc.WithStaticConnWindowSize(initialWindowBytes)},
		"large windows":   {grpc.WithStaticConnWindowSize(16 << 20), grpc.WithStaticStreamWindowSize(1 << 20)},
	} {
		t.Run(name, func(t *testing.T) {
			s := startTestServer(t)
			kv := s.dialClient(t, options...)
			var callers sync.WaitGroup
			for range 16 {
				callers.Go(func() {
					for range 60 {
						if err := checkRandomCall(t.Context(), kv); err != nil {
							t.Error(err)
							return
						}
					}
				})
			}
			if callers.Wait(); s.inlineCount.Load() == 0 {
				t.Error("no call was answered inline")
			}
			s.waitForRelease(t)
		})
	}
}

// A default client pings after most replies, and its requests here exceed the server's window many times.
func TestLongSequenceOfCallsStaysInline(t *testing.T) {
	const callCount = 1000
	for _, route := range []string{"inline", "deferred"} {
		s := startTestServer(t)
		kv := s.dialClient(t)
		for range callCount {
			testkit.RequireNoError(t, checkGet(t.Context(), kv, newRequest(route, 100, strings.Repeat("k", 500)), "token"))
		}
		if count := s.serverCount.Load(); count > callCount*2/10 {
			t.Errorf("%d of %d %s calls went to the server", count, callCount, route)
		}
	}
}

func TestServerAnswersADeferredCallThatIsDeclinedOrStuck(t *testing.T) {
	s := startTestServer(t)
	kv := s.dialClient(t, grpc.WithStaticConnWindowSize(1<<20)) // This client sends no pings of its own.
	for _, route := range []string{"inline", "declined", "stuck"} {
		testkit.RequireNoError(t, checkGet(t.Context(), kv, newRequest(route, 1, ""), "token"))
	}
	s.waitForRelease(t)
}

func TestGracefulStopEndsAConnectionWithInlineCalls(t *testing.T) {
	s := startTestServer(t)
	kv := s.dialClient(t, grpc.WithStaticConnWindowSize(1<<20))
	failures := make(chan error)
	go func() {
		var err error
		for err == nil {
			err = checkGet(t.Context(), kv, newRequest("inline", 100, ""), "token")
		}
		failures <- err
	}()
	testkit.WaitUntil(t, testTimeout, "a call is answered inline", func() bool { return s.inlineCount.Load() > 0 })
	s.server.GracefulStop()
	if err := <-failures; status.Code(err) != codes.Unavailable {
		t.Errorf("the calls ended with %v, expected Unavailable", err)
	}
}

func TestMessageIsRefusedByItsLengthAndTheConnectionContinues(t *testing.T) {
	s := startTestServer(t)
	kv := s.dialClient(t)
	for range 3 {
		for keyBytes, expected := range map[int]string{
			maxTestMessageBytes:   "code = InvalidArgument desc = invalid_argument: 16777221 bytes are over 100% of the limit",
			testPoolBytes * 3 / 4: "code = ResourceExhausted desc = overloaded: " + budget.ErrExhausted.Message,
		} {
			_, err := kv.Put(t.Context(), &v1.PutRequest{Key: make([]byte, keyBytes)})
			if !strings.HasSuffix(fmt.Sprint(err), expected) || len(status.Convert(err).Details()) != 1 {
				t.Fatalf("a put of %d bytes returned %.200v, expected %q with a detail", keyBytes, err, expected)
			}
			testkit.RequireNoError(t, checkGet(t.Context(), kv, newRequest("server", 100_000, strings.Repeat("k", 1<<20)), "token"))
		}
	}
	s.waitForRelease(t)
}

// scriptedConn reads a fixed input, and discards its output.
type scriptedConn struct {
	net.Conn
	input io.Reader
}

func (c scriptedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (scriptedConn) RemoteAddr() net.Addr              { return nil }
func (scriptedConn) Close() error                      { return nil }
func (scriptedConn) Write(data []byte) (int, error)    { return len(data), nil }

func FuzzForwardedFramesAreWhole(f *testing.F) {
	var seed bytes.Buffer
	frames := newFrameWriter(&seed)
	_ = frames.WriteWindowUpdate(0, 1<<20)
	for index, route := range []string{"inline", "server"} {
		streamID := uint32(2*index + 1)
		frames.writeCallHeaders(streamID)
		_ = frames.WriteData(streamID, true, encodeMessage(newRequest(route, 1, "")))
	}
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		const prefaceBytes = 24
		client := scriptedConn{input: bytes.NewReader(append(make([]byte, prefaceBytes), input...))}
		s := &testServer{memory: budget.NewPool(testPoolBytes)}
		conn := s.newConn(client)
		forwarded, _ := io.ReadAll(conn)
		if _ = conn.Close(); s.memory.GetUsedBytes() != 0 {
			t.Fatalf("the closed connection holds %d bytes", s.memory.GetUsedBytes())
		}
		for forwarded = forwarded[prefaceBytes:]; len(forwarded) > 0; {
			header, isComplete := parseFrameHeader(forwarded)
			if !isComplete || header.Length > maxFramePayloadBytes {
				t.Fatalf("the last %d forwarded bytes start with the frame %v", len(forwarded), header)
			}
			forwarded = forwarded[frameHeaderBytes+header.Length:]
		}
	})
}
