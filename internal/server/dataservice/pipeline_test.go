package dataservice

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/inlinegrpc"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func authorizeAnyCall(context.Context, string) (security.Caller, *meta.Error) {
	return AuthorizeGateway("")
}

// pipelineHost is the listener and the service of a gRPC server that has only KV.Pipeline.
type pipelineHost struct {
	v1.UnimplementedKVServer
	*bufconn.Listener
	pipelines *PipelineServer
}

func (h pipelineHost) Pipeline(stream v1.KV_PipelineServer) error {
	return h.pipelines.ServeStream(stream)
}

func (h pipelineHost) Accept() (net.Conn, error) {
	conn, err := h.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return inlinegrpc.NewConn(conn, inlinegrpc.Config{
		StreamMethod: v1.KV_Pipeline_FullMethodName, Memory: budget.NewPool(1 << 20),
		CheckMessage: func(string, string, int) (bool, *meta.Error) { return false, nil },
	}), nil
}

func TestStreamThatOpensLateInAShutdownGetsItsNoticePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipelines := NewPipelineServer(nil, nil, nil, authorizeAnyCall)
		connection := dialPipelines(t, pipelines, func(conn net.Conn) net.Conn { return conn })

		pipelines.StartDraining()
		time.Sleep(2 * drainNoticePeriod)
		stream, err := v1.NewKVClient(connection).Pipeline(t.Context())
		testkit.RequireNoError(t, err)
		if response, err := stream.Recv(); !response.GetIsDraining() {
			t.Fatalf("received %v, %v, expected is_draining", response, err)
		}
		time.Sleep(drainNoticePeriod / 2)
		_ = stream.Send(&v1.PipelineRequest{Calls: []*v1.Call{{Id: 1}}})
		if response, err := stream.Recv(); len(response.GetReplies()) != 1 {
			t.Errorf("received %v, %v, expected a reply", response, err)
		}
	})
}

func TestStreamDeadlineDoesNotReplaceTheDefaultTimeoutOfACall(t *testing.T) {
	gateway := router.NewGateway(router.GatewayConfig{Time: hlc.NewSystemSource()})
	defer gateway.Close()
	call := pipelineCall{
		pipeline: &pipeline{PipelineServer: NewPipelineServer(gateway, nil, nil, authorizeAnyCall)}, requestField: putField, operation: kvOperations[putField],
		memory: budget.NewPool(1 << 20).NewShare().NewReservation(),
	}
	streamContext, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	ctx, err := call.admitCall(streamContext)
	testkit.RequireNoError(t, err)
	if timeout := gateway.GetTimeout(ctx, 0); timeout != router.DefaultTimeout {
		t.Errorf("the timeout is %s, expected %s", timeout, router.DefaultTimeout)
	}
}
