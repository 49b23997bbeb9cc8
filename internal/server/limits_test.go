package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/server/memory"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// limitedNode is a cluster of one node with small, fixed limits.
type limitedNode struct {
	*testNode
	tlsConfig *tls.Config
}

const (
	limitedMemoryBytes     = 256 << 20
	limitedDescriptorCount = 64
)

func TestClientLimits(t *testing.T) {
	testkit.SkipInQuickRun(t)
	// The nodes of a process share one heap, so its headroom must not set their limits.
	t.Setenv("GOMEMLIMIT", "off")
	runWithAndWithoutTLS(t, "paused clients hold only their share and are disconnected", checkPausedClients)
	runWithAndWithoutTLS(t, "input beyond a limit is refused", checkOversizedInput)
	runWithAndWithoutTLS(t, "admin calls and peers get in at the connection limit", checkConnectionLimit)
}

// runWithAndWithoutTLS runs the test on two nodes. They have the value "large" of 1 MiB.
func runWithAndWithoutTLS(t *testing.T, name string, test func(limitedNode)) {
	t.Helper()
	for suffix, hasTLS := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name+", "+suffix, func(t *testing.T) {
			t.Parallel()
			n := limitedNode{testNode: newTestNode(t)}
			n.config.MemoryBytes, n.config.descriptorCount = limitedMemoryBytes, limitedDescriptorCount
			n.config.ShutdownTimeout = time.Second
			if hasTLS {
				options := security.IssueOptions{Directory: t.TempDir(), Lifetime: time.Hour}
				authority := requireValue(security.CreateAuthority(options))
				options.Lifetime /= 2
				testkit.RequireNoError(t, errors.Join(authority.IssueNode([]string{"127.0.0.1"}, options), authority.IssueClient("admin", security.RoleAdmin, options)))
				n.config.CertsDirectory, n.tlsConfig = options.Directory, requireValue(security.LoadClientTLS(options.Directory, "admin"))
			}
			n.startNode()
			connection := n.dialGRPC()
			requireValue(tidemarkv1.NewAdminClient(connection).Init(newContext(t), &tidemarkv1.InitRequest{ExpectedNodeCount: 1}))
			testkit.WaitUntil(t, testTimeout, "a put succeeds", func() bool {
				_, err := tidemarkv1.NewKVClient(connection).Put(t.Context(), &tidemarkv1.PutRequest{
					Key: []byte("large"), Value: []byte(strings.Repeat("v", meta.MaxValueBytes)),
				})
				return err == nil
			})
			_ = connection.Close()
			test(n)
		})
	}
}

func (n limitedNode) dialGRPC(options ...grpc.DialOption) *grpc.ClientConn {
	transportCredentials := insecure.NewCredentials()
	if n.tlsConfig != nil {
		transportCredentials = credentials.NewTLS(n.tlsConfig)
	}
	connection := requireValue(grpc.NewClient(n.config.ListenAddress, append(options, grpc.WithTransportCredentials(transportCredentials))...))
	n.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// httpConn sends raw HTTP/1 requests.
type httpConn struct {
	net.Conn
	reader *bufio.Reader
}

func (n limitedNode) dialHTTP() httpConn {
	conn := requireValue(net.Dial("tcp", n.config.HTTPAddress))
	n.t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	if n.tlsConfig != nil {
		config := n.tlsConfig.Clone()
		config.ServerName = "127.0.0.1"
		conn = tls.Client(conn, config)
	}
	return httpConn{conn, bufio.NewReader(conn)}
}

func formatGet(target string) string { return "GET " + target + " HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n" }

// sendRequest returns the status code and the body, or the error.
func (c httpConn) sendRequest(request string) string {
	go io.WriteString(c, request) //nolint:errcheck // The node may answer and close before it has read all.
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return fmt.Sprintf("%d %s", response.StatusCode, body)
}

func expectPrefix(t *testing.T, actual, expected string) {
	t.Helper()
	if !strings.HasPrefix(actual, expected) {
		t.Fatalf("the response is %.200q, expected the prefix %q", actual, expected)
	}
}

func (n limitedNode) waitForMetric(expected string) {
	n.t.Helper()
	conn := n.dialHTTP()
	defer conn.Close()
	testkit.WaitUntil(n.t, testTimeout, "the metrics have "+expected, func() bool { return strings.Contains(conn.sendRequest(formatGet("/metrics")), expected) })
}

const (
	overloadedResponse = `429 {"error":{"code":"overloaded"`
	noReservedBytes    = "tidemark_request_bytes{protocol=\"gateway\"} 8" // That of the request for the metrics.
)

var largeGet = &tidemarkv1.GetRequest{Keys: [][]byte{[]byte("large")}, Options: &tidemarkv1.ReadOptions{
	Time: &tidemarkv1.ReadOptions_MaxStaleness{MaxStaleness: durationpb.New(time.Minute)},
}}

// pauseClient starts gets of the large value, and takes no reply. It returns once the node has refused one.
func (n limitedNode) pauseClient() *grpc.ClientConn {
	connection := n.dialGRPC(grpc.WithStaticStreamWindowSize(64 << 10))
	request := &tidemarkv1.GetRequest{Keys: largeGet.GetKeys(), Options: &tidemarkv1.ReadOptions{Route: tidemarkv1.Route_ROUTE_LOCAL, Time: largeGet.GetOptions().GetTime()}}
	for heldCount := 0; ; {
		stream := requireValue(connection.NewStream(n.t.Context(), &grpc.StreamDesc{}, tidemarkv1.KV_Get_FullMethodName))
		_ = stream.SendMsg(request)
		// An error has only trailers.
		if header, _ := stream.Header(); header == nil {
			expectCode(n.t, stream.RecvMsg(&tidemarkv1.GetResponse{}), meta.CodeOverloaded, "share")
			return connection
		}
		if heldCount++; heldCount > 300 {
			n.t.Fatalf("the node holds %d replies for one client", heldCount)
		}
	}
}

func checkPausedClients(n limitedNode) {
	t := n.t
	kv := tidemarkv1.NewKVClient(n.dialGRPC())
	testkit.WaitUntil(t, testTimeout, "the value's timestamp is closed", func() bool {
		response, _ := kv.Get(newContext(t), largeGet)
		return len(response.GetItems()) == 1
	})
	paused := []*grpc.ClientConn{n.pauseClient(), n.pauseClient(), n.pauseClient()}
	requireValue(kv.Get(newContext(t), largeGet))
	expectPrefix(t, n.dialHTTP().sendRequest(formatGet("/v1/scan?max_staleness=1m&timeout=3m")), "200 ")
	for _, connection := range paused {
		_ = connection.Close()
	}
	n.waitForMetric(noReservedBytes)
	n.waitForMetric(`tidemark_dropped_connections_total{reason="stalled"} 0`)

	n.pauseClient()
	// An error of this strong get would be too short to stall, so the client reads the header.
	stalled := n.dialHTTP()
	_, _ = io.WriteString(stalled, formatGet("/v1/get?timeout="+testTimeout.String()+strings.Repeat("&key=large", 16)))
	if response := requireValue(http.ReadResponse(stalled.reader, nil)); response.StatusCode != http.StatusOK { //nolint:bodyclose // Close would read the body.
		t.Fatalf("the strong get has status %d: %s", response.StatusCode, requireValue(io.ReadAll(response.Body)))
	}
	_, _ = io.WriteString(n.dialHTTP(), "POST /v1/put HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 1000000\r\n\r\n{")
	n.waitForMetric(`tidemark_dropped_connections_total{reason="stalled"} 3`)
	n.waitForMetric(noReservedBytes)
}

func checkOversizedInput(n limitedNode) {
	t := n.t
	kv := tidemarkv1.NewKVClient(n.dialGRPC())
	newBatch := func(count, valueBytes int) *tidemarkv1.WriteRequest {
		put := &tidemarkv1.Mutation_Put{Put: &tidemarkv1.PutRequest{Key: []byte("k"), Value: make([]byte, valueBytes)}}
		return &tidemarkv1.WriteRequest{Mutations: slices.Repeat([]*tidemarkv1.Mutation{{Operation: put}}, count)}
	}
	_, err := kv.Write(newContext(t), newBatch(21, meta.MaxValueBytes))
	expectCode(t, err, meta.CodeInvalidArgument, "gRPC message")
	// Decoded, these would exceed the node's memory for requests, which is a different error.
	_, err = kv.Write(newContext(t), newBatch(200_000, 0))
	expectCode(t, err, meta.CodeInvalidArgument, "200000 keys")
	for _, result := range requireValue(kv.Write(newContext(t), newBatch(15, 1_000_000))).GetResults() {
		if result.GetError() != nil {
			t.Fatalf("a write of a lone large batch failed: %v", result.GetError())
		}
	}
	largestGet := formatGet("/v1/get?timeout=3m" + strings.Repeat("&key="+strings.Repeat("k", 1600), meta.MaxRequestKeys))
	expectPrefix(t, n.dialHTTP().sendRequest(largestGet), "200 ")
	oversizedGet := formatGet("/v1/get?key=" + strings.Repeat("k", 17<<20))
	expectPrefix(t, n.dialHTTP().sendRequest(oversizedGet), `400 {"error":{"code":"invalid_argument","message":"key has`)
	// This node's memory for requests ends below the limit of a header.
	expectPrefix(t, n.dialHTTP().sendRequest(formatGet("/v1/get?key="+strings.Repeat("k", 66<<20))), overloadedResponse)
	// These 2 MB take over ten times as much once they are parsed.
	var fields strings.Builder
	for index := range 250_000 {
		fmt.Fprintf(&fields, "%x:\r\n", index)
	}
	expectPrefix(t, n.dialHTTP().sendRequest("GET /healthz HTTP/1.1\r\nHost: 127.0.0.1\r\n"+fields.String()+"\r\n"), overloadedResponse)

	// Unfinished bodies take the memory, and the requests that follow are refused before they are buffered.
	// On a slow machine the bodies can reach their stall timeout first, and are then replaced.
	expectRequestError := func(name string, isRefused func() bool) {
		const unfinishedPut = "POST /v1/put HTTP/1.1\r\nHost: 127.0.0.1\r\nExpect: 100-continue\r\nContent-Length: 6000000\r\n\r\n"
		testkit.WaitUntil(t, testTimeout, name+" is refused", func() bool {
			for count := 0; !strings.HasPrefix(n.dialHTTP().sendRequest(unfinishedPut), overloadedResponse); count++ {
				if count > 10 {
					t.Fatalf("the node has admitted %d bodies", count)
				}
			}
			return isRefused()
		})
	}
	const chunkedPut = "POST /v1/put HTTP/1.1\r\nHost: 127.0.0.1\r\nTransfer-Encoding: chunked\r\n\r\n600000\r\n"
	for name, request := range map[string]string{"a long URL": oversizedGet, "a chunked body": chunkedPut + strings.Repeat(" ", 0x600000) + "\r\n0\r\n\r\n"} {
		expectRequestError(name, func() bool { return strings.HasPrefix(n.dialHTTP().sendRequest(request), overloadedResponse) })
	}
	expectRequestError("a large batch", func() bool {
		_, err := kv.Write(newContext(t), newBatch(15, 1_000_000))
		return strings.Contains(fmt.Sprint(err), budget.ErrExhausted.Message)
	})
	requireValue(kv.Write(newContext(t), newBatch(2, 1000)))
}

func checkConnectionLimit(n limitedNode) {
	t := n.t
	// A single node admits another only if its --join names one. This seed has no --join, so it never joins.
	seed := newTestNode(t, func(c *Config) { c.CertsDirectory = n.config.CertsDirectory }).startNode()
	n.restartWithSeeds(seed)
	n.waitForMetric("tidemark_live 1\n")
	// Each of these connections has a request in progress, for as long as it sends its body.
	ctx, cancel := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer cancel()
	n.waitForMetric("tidemark_client_connections 0\n")
	for range memory.NewDescriptorPlan(limitedDescriptorCount, limitedMemoryBytes).Connections.SlotCount {
		conn := n.dialHTTP()
		expectPrefix(t, conn.sendRequest("POST /v1/put HTTP/1.1\r\nHost: 127.0.0.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n"), "100 ")
		senders.Go(func() {
			defer conn.Close()
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				_, _ = io.WriteString(conn, "800\r\n"+strings.Repeat(" ", 0x800)+"\r\n")
			}
		})
	}
	silent := n.dialHTTP()
	for range limitedDescriptorCount {
		n.dialHTTP()
	}

	expectPrefix(t, n.dialHTTP().sendRequest(formatGet("/v1/get?key=a")), overloadedResponse)
	connection := n.dialGRPC()
	_, err := tidemarkv1.NewKVClient(connection).Get(newContext(t), largeGet)
	expectCode(t, err, meta.CodeOverloaded, "client connections")
	db := requireValue(client.Dial(newContext(t), client.Config{Addresses: []string{n.config.ListenAddress}, TLS: n.tlsConfig, Timeout: testTimeout}))
	defer db.Close()
	_, err = db.Get(newContext(t), []byte("a"), client.ReadOptions{})
	expectCode(t, err, meta.CodeOverloaded, "client connections")
	if response := silent.sendRequest(formatGet("/healthz")); strings.HasPrefix(response, "200") {
		t.Error("the oldest silent connection is still open")
	}

	requireValue(tidemarkv1.NewAdminClient(connection).GetNodeStatus(newContext(t), nil))
	expectPrefix(t, n.dialHTTP().sendRequest(formatGet("/healthz")), "200 ")
	joining := limitedNode{newTestNode(t, func(c *Config) {
		c.JoinAddresses, c.CertsDirectory = []string{n.config.ListenAddress}, n.config.CertsDirectory
	}).startNode(), n.tlsConfig}
	joining.waitForMetric("tidemark_live 1\n")
	testkit.WaitUntil(t, testTimeout, "the new node reads through the full one", func() bool {
		return strings.HasPrefix(joining.dialHTTP().sendRequest(formatGet("/v1/get?key=large")), "200 ")
	})
	joining.cancel()
	n.cancel()
}
