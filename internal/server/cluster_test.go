package server

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// testTimeout bounds every wait, and every request that must succeed. Only a failing test reaches it.
const testTimeout = 3 * time.Minute

// dataPathPattern matches the endpoints that have a timeout parameter.
var dataPathPattern = regexp.MustCompile(`^/v1/(nodes/\d+/)?(get|scan|put)\b`)

var testRegions = []meta.Region{"us-east", "us-west", "eu-west"}

// testNode is a call of Run in the test's process. Its config holds the bound addresses, so a restart reuses them.
type testNode struct {
	t      *testing.T
	config Config
	cancel context.CancelFunc
	// waitForExit returns the result of Run.
	waitForExit func() error
}

var allocatedPortCount atomic.Int32

// allocateAddress returns a free port below those of local clusters, and below the ephemeral range, from which
// any other process could take the port of a node while it restarts. The UDP port of the same number reserves it against
// other processes that run these tests.
func allocateAddress(t *testing.T) string {
	t.Helper()
	const firstPort, portCount, portsPerProcess = 2000, 5000, 200
	for {
		address := fmt.Sprint("127.0.0.1:", firstPort+(os.Getpid()*portsPerProcess+int(allocatedPortCount.Add(1)))%portCount)
		reservation, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		t.Cleanup(func() { _ = reservation.Close() })
		if listener, err := net.Listen("tcp", address); err == nil && listener.Close() == nil {
			return address
		}
	}
}

func newTestNode(t *testing.T, options ...func(*Config)) *testNode {
	t.Helper()
	config := NewConfig()
	config.DataDirectory, config.ListenAddress, config.HTTPAddress = t.TempDir(), allocateAddress(t), allocateAddress(t)
	config.HasFaultInjection, config.WaitsWhenCutOff = true, true
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	for _, option := range options {
		option(&config)
	}
	return &testNode{t: t, config: config}
}

// startNode returns once the node listens or has failed.
func (n *testNode) startNode() *testNode {
	ctx, cancel := context.WithCancel(context.Background())
	started, result := make(chan struct{}), make(chan error, 1)
	markStarted := sync.OnceFunc(func() { close(started) })
	config := n.config
	if config.markerDirectory == "" {
		config.markerDirectory = n.t.TempDir() // Each start follows a reboot.
	}
	config.OnListening = func(address, httpAddress string) {
		n.config.ListenAddress, n.config.HTTPAddress = address, httpAddress
		markStarted()
	}
	go func() {
		err := Run(ctx, config)
		n.t.Logf("Run returned %v", err)
		result <- err
		markStarted()
	}()
	waitForExit := sync.OnceValue(func() error { return <-result })
	n.cancel, n.waitForExit = cancel, waitForExit
	n.t.Cleanup(func() {
		cancel()
		_ = waitForExit()
	})
	<-started
	return n
}

func stopNodes(nodes ...*testNode) {
	for _, n := range nodes {
		n.cancel()
	}
	for _, n := range nodes {
		if err := n.waitForExit(); err != nil {
			n.t.Errorf("Run returned %v", err)
		}
	}
}

// startNodes starts nodes that all name the first one as their seed. A single node has none.
func startNodes(t *testing.T, count int, options ...func(*Config)) (nodes []*testNode) {
	t.Helper()
	if count > 1 {
		testkit.SkipInQuickRun(t)
	}
	for i := range count {
		n := newTestNode(t, options...)
		n.config.Region = testRegions[i%len(testRegions)]
		if nodes = append(nodes, n); count > 1 {
			n.config.JoinAddresses = []string{nodes[0].config.ListenAddress}
		}
		n.startNode()
	}
	t.Cleanup(func() {
		for _, n := range nodes {
			n.cancel()
		}
	})
	return nodes
}

// startCluster makes t parallel, and calls createCluster.
func startCluster(t *testing.T, count int) []*testNode {
	t.Helper()
	t.Parallel()
	return createCluster(t, count)
}

// createCluster returns ready nodes, with ranges that start at "", "b", "c" and "d".
func createCluster(t *testing.T, count int) []*testNode {
	t.Helper()
	nodes := startNodes(t, count)
	request := &tidemarkv1.InitRequest{ExpectedNodeCount: uint32(count), SplitKeys: [][]byte{{'b'}, {'c'}, {'d'}}}
	if _, err := nodes[count-1].getAdmin().Init(newContext(t), request); err != nil {
		t.Fatal(err)
	}
	waitUntilReady(nodes...)
	return nodes
}

func newContext(t *testing.T) context.Context {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func (n *testNode) dialNode() *grpc.ClientConn {
	connection, err := grpc.NewClient(n.config.ListenAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (n *testNode) getAdmin() tidemarkv1.AdminClient { return tidemarkv1.NewAdminClient(n.dialNode()) }

// callHTTP sends a POST if body is not empty. The status is zero if there was no reply.
// It obtains the tickets of the commands that require them, and sends all other requests without any.
func (n *testNode) callHTTP(path, body string) (status int, reply string) {
	if path != "/v1/admin/setting" && path != "/v1/admin/decommission" && path != "/v1/admin/clock-step" {
		status, reply, _ = n.sendHTTP(path, body, nil)
		return status, reply
	}
	for tickets := []string{"none"}; ; {
		status, reply, ticket := n.sendHTTP(path, body, tickets)
		if ticket == "" {
			return status, reply
		}
		tickets = append(tickets, ticket)
	}
}

// sendHTTP is one attempt of callHTTP. It also returns the ticket of a refusal.
func (n *testNode) sendHTTP(path, body string, tickets []string) (status int, reply, ticket string) {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(n.t.Context(), method, "http://"+n.config.HTTPAddress+path, strings.NewReader(body))
	if err != nil {
		return 0, err.Error(), ""
	}
	if request.Close = true; tickets != nil {
		request.Header.Set(commandticket.Header, strings.Join(tickets, ", "))
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error(), ""
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content), response.Header.Get(commandticket.Header)
}

// awaitHTTPResult keeps the node's timeouts from deciding the result of a request. A read or write that must succeed is sent once,
// with testTimeout unless it has its own. Any other request is repeated while it gets an unexpected status 503, which means that it had no effect.
func awaitHTTPResult(
	callHTTP func(path, body string) (int, string), path, body string, expectedStatus int, expectedText string,
) (status int, reply string) {
	if expectedStatus == http.StatusOK && dataPathPattern.MatchString(path) {
		if endpoint, query, _ := strings.Cut(path, "?"); !strings.Contains(query+body, "timeout") {
			path = strings.TrimSuffix(fmt.Sprint(endpoint, "?timeout=", testTimeout, "&", query), "&")
		}
		return callHTTP(path, body)
	}
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(25 * time.Millisecond) {
		status, reply = callHTTP(path, body)
		isExpected := status == expectedStatus && strings.Contains(reply, expectedText)
		if isExpected || status != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return status, reply
		}
	}
}

func (n *testNode) expectHTTP(path, body string, expectedStatus int, expectedText string) string {
	n.t.Helper()
	status, reply := awaitHTTPResult(n.callHTTP, path, body, expectedStatus, expectedText)
	if status != expectedStatus || !strings.Contains(reply, expectedText) {
		n.t.Fatalf("%s %s: status %d and reply %.500s, expected %d and %q", path, body, status, reply, expectedStatus, expectedText)
	}
	return reply
}

func (n *testNode) waitForHTTP(path, body, expectedText string) {
	n.t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(25 * time.Millisecond) {
		_, reply := n.callHTTP(path, body)
		if strings.Contains(reply, expectedText) {
			return
		}
		if time.Now().After(deadline) {
			n.t.Fatalf("%s %s: reply %.2000s, expected %q", path, body, reply, expectedText)
		}
	}
}

func waitUntilReady(nodes ...*testNode) {
	for _, n := range nodes {
		n.t.Helper()
		n.waitForHTTP("/readyz", "", "ok\n")
	}
}

func (n *testNode) getID() uint32 {
	n.t.Helper()
	var reply struct {
		Status struct{ Node struct{ ID uint32 } }
	}
	if err := json.Unmarshal([]byte(n.expectHTTP("/v1/status/node", "", http.StatusOK, "")), &reply); err != nil {
		n.t.Fatal(err)
	}
	return reply.Status.Node.ID
}

func (n *testNode) putValue(key, value string) {
	n.t.Helper()
	n.expectHTTP("/v1/put", fmt.Sprintf(`{"key": %q, "value": %q}`, key, value), http.StatusOK, "timestamp")
}

func (n *testNode) expectValue(key, value string) {
	n.t.Helper()
	n.expectHTTP("/v1/get?key="+key, "", http.StatusOK, fmt.Sprintf(`"value":%q`, value))
}

// waitForLocalValue waits until the node's own replica serves the value.
func (n *testNode) waitForLocalValue(key, value string) {
	n.t.Helper()
	n.waitForHTTP("/v1/get?route=local&max_staleness=3s&key="+key, "", fmt.Sprintf(`"value":%q`, value))
}
