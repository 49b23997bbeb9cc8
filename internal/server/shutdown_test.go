package server

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/net/http2"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/server/frontend"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestShutdownFinishesAPutThatIsBeingReceived(t *testing.T) {
	testkit.SkipInQuickRun(t)
	const body = `{"key": "a", "value": "booked"}`
	n := limitedNode{testNode: startCluster(t, 1)[0]}
	conn := n.dialHTTP()
	expectPrefix(t, conn.sendRequest(fmt.Sprintf("POST /v1/put?timeout=3m HTTP/1.1\r\nHost: 127.0.0.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", len(body))), "100")
	idle := n.dialHTTP()
	expectPrefix(t, idle.sendRequest(formatGet("/healthz")), "200")
	n.cancel()
	_, _ = io.Copy(io.Discard, idle) // The shutdown closes it.
	time.Sleep(requestGracePeriod + time.Second)
	expectPrefix(t, conn.sendRequest(body), "200")
}

func TestShutdownEndsAnIdleStream(t *testing.T) {
	testkit.SkipInQuickRun(t)
	n := startCluster(t, 1)[0]
	stream := requireValue(reflectionv1.NewServerReflectionClient(n.dialNode()).ServerReflectionInfo(t.Context()))
	_ = stream.Send(&reflectionv1.ServerReflectionRequest{MessageRequest: &reflectionv1.ServerReflectionRequest_ListServices{}})
	requireValue(stream.Recv())
	n.cancel()
	_, err := stream.Recv()
	expectCode(t, err, meta.CodeUnavailable, "the node is shutting down")
}

func TestIncompleteHandshakeDoesNotOutlastTheShutdownTimeout(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, func(config *Config) { config.ShutdownTimeout = time.Second }).startNode()
	requireValue(n.getAdmin().Init(newContext(t), &v1.InitRequest{ExpectedNodeCount: 1}))
	conn := requireValue(net.Dial("tcp", n.config.ListenAddress))
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	requireValue(io.WriteString(conn, http2.ClientPreface))
	requireValue(conn.Read(make([]byte, 1))) // The server has sent its SETTINGS, and waits for the client's.
	n.cancel()
	if _, err := io.Copy(io.Discard, conn); err != nil {
		t.Errorf("the node has not closed the connection: %v", err)
	}
}

func TestRequestsWaitForARestartingNode(t *testing.T) {
	n := startCluster(t, 1)[0]
	stopNodes(n)
	startedAt := time.Now()
	status, reply := n.startNode().callHTTP("/v1/put?timeout=3m", `{"key": "a", "value": "booked"}`)
	if status != http.StatusOK && time.Since(startedAt) < frontend.MaxStartupWait {
		t.Errorf("a put failed without waiting: %s", reply)
	}
}
