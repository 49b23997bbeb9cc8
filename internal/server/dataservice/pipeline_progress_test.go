package dataservice

import (
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/inlinegrpc"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const largeMessageBytes = 200_000

// largeDirectory has a topology of largeMessageBytes.
type largeDirectory struct {
	v1.UnimplementedDirectoryServer
}

func (largeDirectory) GetTopology(context.Context, *v1.GetTopologyRequest) (*v1.GetTopologyResponse, error) {
	return &v1.GetTopologyResponse{Topology: &v1.Topology{ClusterId: strings.Repeat("c", largeMessageBytes)}}, nil
}

// slowUplink writes 100 kB a second.
type slowUplink struct{ net.Conn }

func (c slowUplink) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * 10 * time.Microsecond)
	return c.Conn.Write(data)
}

func TestPipelineReportsProgressOnRequest(t *testing.T) {
	for name, test := range map[string]struct {
		version            clusterversion.Version
		header             string
		areReportsExpected bool
	}{
		"requested":       {clusterversion.PipelineLiveness, reportProgressHeader, true},
		"not requested":   {clusterversion.PipelineLiveness, "other", false},
		"earlier version": {clusterversion.PipelineLiveness - 1, reportProgressHeader, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				versions := clusterversion.NewTracker(clusterversion.Range{Min: test.version, Max: clusterversion.Latest}, nil)
				connection := dialPipelines(t, NewPipelineServer(nil, largeDirectory{}, versions, authorizeAnyCall), func(conn net.Conn) net.Conn { return slowUplink{conn} })
				stream, err := v1.NewKVClient(connection).Pipeline(metadata.AppendToOutgoingContext(t.Context(), test.header, "1"))
				testkit.RequireNoError(t, err)
				// The last request of a call replaces the earlier one, which is only padding.
				padding, _ := (&v1.Call{Request: &v1.Call_Put{Put: &v1.PutRequest{Value: make([]byte, largeMessageBytes)}}}).MarshalVT()
				probe, _ := (&v1.Call{Request: &v1.Call_GetTopology{GetTopology: &v1.GetTopologyRequest{}}}).MarshalVT()
				call := &v1.Call{}
				call.ProtoReflect().SetUnknown(append(padding, probe...))
				testkit.RequireNoError(t, stream.Send(&v1.PipelineRequest{Calls: []*v1.Call{call}}))

				var response v1.PipelineResponse
				var fragments []byte
				var maxSilence time.Duration
				maxResponseBytes := 0
				for len(response.GetReplies()) == 0 {
					startTime := time.Now()
					testkit.RequireNoError(t, stream.RecvMsg(&response))
					maxSilence, maxResponseBytes = max(maxSilence, time.Since(startTime)), max(maxResponseBytes, response.SizeVT())
					if fragments = append(fragments, response.GetFragment()...); response.GetIsLastFragment() {
						testkit.RequireNoError(t, response.UnmarshalVT(fragments))
					}
				}
				if reply := response.GetReplies()[0]; test.version < clusterversion.PipelineLiveness {
					if reply.GetError().GetCode() != string(meta.CodeInvalidArgument) {
						t.Errorf("the error is %v, expected invalid_argument", reply.GetError())
					}
				} else if size := len(reply.GetGetTopology().GetTopology().GetClusterId()); size != largeMessageBytes {
					t.Errorf("the cluster ID has %d bytes, expected %d", size, largeMessageBytes)
				}
				if (maxSilence < 700*time.Millisecond) != test.areReportsExpected {
					t.Errorf("the longest silence is %s, and areReportsExpected is %t", maxSilence, test.areReportsExpected)
				}
				if (len(fragments) > 0) != test.areReportsExpected || test.areReportsExpected && maxResponseBytes > 2*laterFragmentBytes {
					t.Errorf("the fragments have %d bytes, and the largest response %d", len(fragments), maxResponseBytes)
				}
			})
		})
	}
}

// dialPipelines serves pipelines until the end of the test. wrapConn is applied to the client's side.
func dialPipelines(t *testing.T, pipelines *PipelineServer, wrapConn func(net.Conn) net.Conn) *grpc.ClientConn {
	t.Helper()
	host := pipelineHost{Listener: bufconn.Listen(1 << 20), pipelines: pipelines}
	server := grpc.NewServer(grpc.ForceServerCodecV2(apiconvert.Codec{}), grpc.InTapHandle(inlinegrpc.AttachCall))
	v1.RegisterKVServer(server, host)
	go func() { _ = server.Serve(host) }()
	t.Cleanup(server.Stop)
	connection, err := grpc.NewClient("passthrough:///node", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			conn, err := host.DialContext(ctx)
			return wrapConn(conn), err
		}))
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}
