package rpcclient

import (
	"context"
	"errors"
	"net"
	"testing"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// failingNode refuses deletes, and stops its server when it receives a put or a get.
type failingNode struct {
	tidemarkv1.UnimplementedKVServer
	server *grpc.Server
}

func (n failingNode) stopWithoutReply(ctx context.Context) error {
	go n.server.Stop()
	<-ctx.Done()
	return ctx.Err()
}

func (n failingNode) Put(ctx context.Context, _ *tidemarkv1.PutRequest) (*tidemarkv1.PutResponse, error) {
	return nil, n.stopWithoutReply(ctx)
}

func (n failingNode) Get(ctx context.Context, _ *tidemarkv1.GetRequest) (*tidemarkv1.GetResponse, error) {
	return nil, n.stopWithoutReply(ctx)
}

func (failingNode) Delete(context.Context, *tidemarkv1.DeleteRequest) (*tidemarkv1.DeleteResponse, error) {
	return nil, apiconvert.ToStatus(meta.NewError(meta.CodeUnavailable, "the range has no leaseholder"))
}

func connectToFailingNode(t *testing.T) (*Client, net.Listener) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	server := grpc.NewServer()
	tidemarkv1.RegisterKVServer(server, failingNode{server: server})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	node, err := New(Config{Address: listener.Addr().String()})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = node.Close() })
	return node, listener
}

func requireCode(t *testing.T, err error, expected meta.Code) {
	t.Helper()
	if failure, isFailure := errors.AsType[*meta.Error](err); !isFailure || failure.Code != expected {
		t.Fatalf("got %v, expected the code %s", err, expected)
	}
}

func TestOnlyAnUnansweredWriteHasAnUnknownOutcome(t *testing.T) {
	node, _ := connectToFailingNode(t)
	_, err := node.Delete(t.Context(), &tidemarkv1.DeleteRequest{})
	requireCode(t, err, meta.CodeUnavailable)
	_, err = node.Put(t.Context(), &tidemarkv1.PutRequest{})
	requireCode(t, err, meta.CodeOutcomeUnknown)

	node, _ = connectToFailingNode(t)
	_, err = node.Get(t.Context(), &tidemarkv1.GetRequest{})
	requireCode(t, err, meta.CodeUnavailable)

	node, listener := connectToFailingNode(t)
	testkit.RequireNoError(t, listener.Close())
	_, err = node.Put(t.Context(), &tidemarkv1.PutRequest{})
	requireCode(t, err, meta.CodeUnavailable)
	if failure, isConnectError := errors.AsType[*ConnectError](err); !isConnectError || !failure.IsRefused() {
		t.Errorf("got %v, expected a refused connection", err)
	}
}
