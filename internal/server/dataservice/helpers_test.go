package dataservice

import (
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const (
	testNodeID = 1
	// testTimeout only ends a test that hangs.
	testTimeout = 30 * time.Second
)

// constantStore is a follower on which every key has the same value. It answers writes at once.
type constantStore struct {
	value []byte
	// scanGate, if not nil, blocks scans until it is closed.
	scanGate chan struct{}
}

func (s *constantStore) Read(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	if read.IsScan && s.scanGate != nil {
		<-s.scanGate
	}
	for _, key := range read.Keys {
		rows.WriteRow(key, s.value, 1, 0)
	}
	return meta.ReadResult{Timestamp: read.Timestamp}, nil
}

func (s *constantStore) CloseTimestamp(_ *meta.Read, done func(hlc.Timestamp, *meta.Error)) {
	done(2, nil)
}

func (s *constantStore) ResolveTimestamp(_ *meta.Resolve, done func(meta.ResolveResult, *meta.Error)) {
	done(meta.ResolveResult{Timestamp: 2}, nil)
}

func (s *constantStore) StartWrites(calls []meta.WriteCall) {
	for _, call := range calls {
		meta.WriteResult{Callback: call.Callback, Timestamp: 3, Sum: call.Delta}.Deliver()
	}
}

func (s *constantStore) ExecuteStep(_ meta.RangeID, _ *meta.StepRequest, done func(meta.Vote, *meta.Error)) {
	done(meta.Vote{Kind: meta.VoteFinal, Timestamp: 3}, nil)
}

func (s *constantStore) ReadPoints(reads []meta.PointRead, output meta.PointWriter) {
	for index := range reads {
		reads[index].IsAnswered = output.WritePoint(&reads[index], meta.PointResult{Timestamp: reads[index].Timestamp}, s.value, 1, 0)
	}
}

func (s *constantStore) FindRange([]byte) (meta.RangeInfo, bool) { return meta.RangeInfo{}, false }

func newTestService(store Store, maxPendingBytes int) *Service {
	return New(Config{
		ClusterID: "test", NodeID: testNodeID, Store: store, Time: hlc.NewClusterClock(hlc.NewSystemSource(), 0, 0),
		Registerer: prometheus.NewRegistry(), MaxPendingBytes: maxPendingBytes,
	})
}

func authorizeWriter(string) (security.Caller, *meta.Error) {
	return security.Caller{Role: security.RoleWriter}, nil
}

// testClient speaks the data protocol without routing or retries.
type testClient struct {
	tb     testing.TB
	stream net.Conn
	reader *dataprotocol.FrameReader
}

// dialTCP returns a loopback connection that service serves.
func dialTCP(tb testing.TB, service *Service, authorize AuthorizeFunc) net.Conn {
	tb.Helper()
	stream, accepted := connectSockets(tb)
	go service.ServeConnection(accepted, authorize)
	return stream
}

func connectSockets(tb testing.TB) (stream, accepted net.Conn) {
	tb.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(tb, err)
	defer listener.Close()
	stream, err = net.Dial("tcp", listener.Addr().String())
	testkit.RequireNoError(tb, err)
	accepted, err = listener.Accept()
	testkit.RequireNoError(tb, err)
	return stream, socket.New(accepted.(*net.TCPConn))
}

var validHello = dataprotocol.Hello{Versions: clusterversion.GetSupportedRange(), ClusterID: "test", NodeID: testNodeID}

func sendHello(tb testing.TB, stream net.Conn, hello dataprotocol.Hello) *testClient {
	tb.Helper()
	tb.Cleanup(func() { _ = stream.Close() })
	_ = stream.SetDeadline(time.Now().Add(testTimeout))
	c := &testClient{tb: tb, stream: stream, reader: dataprotocol.NewFrameReader(stream, dataprotocol.MaxReplyFrameBytes)}
	c.sendFrames(hello.AppendTo([]byte(dataprotocol.Preamble)))
	return c
}

func connectClient(tb testing.TB, stream net.Conn) *testClient {
	tb.Helper()
	c := sendHello(tb, stream, validHello)
	c.expectFrame(dataprotocol.KindPong)
	return c
}

func (c *testClient) sendFrames(frames []byte) {
	if _, err := c.stream.Write(frames); err != nil {
		c.tb.Fatal(err)
	}
}

func (c *testClient) expectFrame(kind dataprotocol.Kind) dataprotocol.Frame {
	frame, err := c.reader.ReadFrame()
	if err != nil || frame.Kind != kind {
		c.tb.Helper()
		c.tb.Fatalf("frame has kind %d, body %.200q and error %v, expected kind %d", frame.Kind, frame.Body, err, kind)
	}
	return frame
}

func (c *testClient) expectError(code meta.Code) {
	c.tb.Helper()
	if requestErr, err := dataprotocol.DecodeError(c.expectFrame(dataprotocol.KindError).Body); err != nil || requestErr.Code != code {
		c.tb.Fatalf("error is %v with decoding error %v, expected %s", requestErr, err, code)
	}
}

func encodeGet(keyCount int) []byte {
	request := dataprotocol.ReadRequest{Read: meta.Read{RangeID: 1, Mode: meta.ReadExact, Timestamp: 1}}
	for range keyCount {
		request.Keys = append(request.Keys, []byte("shipment/0000000042"))
	}
	return request.AppendTo(nil, 1)
}

func encodePut(key string, valueBytes int) []byte {
	request := dataprotocol.WriteRequest{Write: meta.Write{Key: []byte(key), Value: make([]byte, valueBytes)}}
	return request.AppendTo(nil, 2)
}
