package clients

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const reportInterval = 100 * time.Millisecond

// fakeNode is a client's only address. Its pipelines can differ, like those of the nodes behind a load balancer.
// Each nil hook behaves like a healthy node.
type fakeNode struct {
	v1.UnimplementedKVServer
	v1.UnimplementedDirectoryServer
	v1.UnimplementedChangesServer

	// interceptCall may answer call itself, and then returns true. An error ends the stream.
	interceptCall func(stream *fakeStream, call *v1.Call) (bool, error)
	// admitStream runs before a pipeline is read. An error ends the stream.
	admitStream func(stream *fakeStream) error
	// admitWatch runs before a watch gets its cursor. An error ends the watch.
	admitWatch func(stream v1.Changes_WatchServer) error
	listRanges func(ctx context.Context, limit uint32)
	// isOutdated is called for each topology. stream is nil for the unary method.
	isOutdated func(stream *fakeStream) bool
	// readClock returns the cluster time. Without it, the topology has none.
	readClock func() int64
	// getTopologyFields returns fields to add to a topology. Without restarts, the node checks no history, like an earlier release.
	getTopologyFields func() *v1.Topology
	isBeforeFinalize  bool
	// omitsHistoryCheck reports whether topology is from a node of release 0.6, which lists restarts and checks no history.
	omitsHistoryCheck func(topology *v1.Topology) bool
	// isAdvertised makes address that of the node, and not that of a load balancer.
	isAdvertised bool

	address     string
	streamCount atomic.Int32
}

type fakeStream struct {
	v1.KV_PipelineServer
	// index counts from 0 in the order of opening.
	index     int32
	sendMutex sync.Mutex
}

func (n *fakeNode) startServer(t *testing.T) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	n.address = listener.Addr().String()
	const nginxStreamLimit, windowBytes = 128, 64 << 10
	server := grpc.NewServer(grpc.MaxConcurrentStreams(nginxStreamLimit), grpc.StaticStreamWindowSize(windowBytes))
	v1.RegisterKVServer(server, n)
	v1.RegisterDirectoryServer(server, n)
	v1.RegisterChangesServer(server, n)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
}

func (n *fakeNode) newTopology(stream *fakeStream, request *v1.GetTopologyRequest) *v1.GetTopologyResponse {
	// A client dials no removed node.
	node := &v1.Node{Id: 1, Region: "us-east", IsSystemMember: true, Membership: v1.Membership_MEMBERSHIP_REMOVED}
	if n.isAdvertised {
		node.Address = n.address
	}
	topology := &v1.Topology{ClusterId: "fake", NodeId: node.GetId(), Nodes: []*v1.Node{node}}
	if n.getTopologyFields != nil {
		proto.Merge(topology, n.getTopologyFields())
	}
	if n.readClock != nil {
		topology.AgeClock = n.readClock()
	}
	response := &v1.GetTopologyResponse{Topology: topology, IsOutdated: n.isOutdated != nil && n.isOutdated(stream)}
	if topology.GetRestarts() != nil && (n.omitsHistoryCheck == nil || !n.omitsHistoryCheck(topology)) {
		history := apiconvert.GetTopologyHistory(topology)
		response.HistoryCheck = apiconvert.CheckHistory(history, request.GetSeenHistory())
		response.HistoryCheck.IsRequired = !n.isBeforeFinalize
	}
	return response
}

func (n *fakeNode) GetTopology(_ context.Context, request *v1.GetTopologyRequest) (*v1.GetTopologyResponse, error) {
	return n.newTopology(nil, request), nil
}

func (n *fakeNode) ListRanges(ctx context.Context, request *v1.ListRangesRequest) (*v1.ListRangesResponse, error) {
	if n.listRanges != nil {
		n.listRanges(ctx, request.GetLimit())
	}
	return &v1.ListRangesResponse{}, nil
}

func (n *fakeNode) Watch(_ *v1.WatchRequest, stream v1.Changes_WatchServer) error {
	if n.admitWatch != nil {
		if err := n.admitWatch(stream); err != nil {
			return err
		}
	}
	for stream.Send(&v1.WatchResponse{Cursor: "cursor"}) == nil {
		_ = retry.SleepFor(stream.Context(), time.Second) // The next Send fails too.
	}
	return nil
}

func (n *fakeNode) Pipeline(server v1.KV_PipelineServer) error {
	stream := &fakeStream{KV_PipelineServer: server, index: n.streamCount.Add(1) - 1}
	if n.admitStream != nil {
		if err := n.admitStream(stream); err != nil {
			return err
		}
	}
	for request, err := stream.Recv(); err == nil; request, err = stream.Recv() {
		for _, call := range request.GetCalls() {
			if n.interceptCall != nil {
				if isAnswered, err := n.interceptCall(stream, call); err != nil {
					return err
				} else if isAnswered {
					continue
				}
			}
			stream.sendResponse(n.newResponse(stream, call))
		}
	}
	return nil
}

func (n *fakeNode) newResponse(stream *fakeStream, call *v1.Call) *v1.PipelineResponse {
	switch {
	case call.GetGetTopology() != nil:
		result := &v1.Reply_GetTopology{GetTopology: n.newTopology(stream, call.GetGetTopology())}
		return &v1.PipelineResponse{Replies: []*v1.Reply{{Id: call.GetId(), Result: result}}}
	case call.GetPut() != nil:
		return &v1.PipelineResponse{Replies: []*v1.Reply{{Id: call.GetId(), Result: &v1.Reply_Put{Put: &v1.PutResponse{Timestamp: 1}}}}}
	}
	return newGetResponse(call, &v1.Item{Key: []byte("key"), Value: []byte("value"), Timestamp: 1})
}

func newGetResponse(call *v1.Call, items ...*v1.Item) *v1.PipelineResponse {
	result := &v1.GetResponse{Items: items, ReadTimestamp: 1, ServedBy: []*v1.ServedBy{{NodeId: 1}}}
	return &v1.PipelineResponse{Replies: []*v1.Reply{{Id: call.GetId(), Result: &v1.Reply_Get{Get: result}}}}
}

func (s *fakeStream) sendResponse(response *v1.PipelineResponse) {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	_ = s.Send(response) // The client's result shows a failure.
}

func (s *fakeStream) sendError(call *v1.Call, code meta.Code) {
	encoded := apiconvert.EncodeError(meta.NewError(code, "the fake node refuses call %d", call.GetId()))
	s.sendResponse(&v1.PipelineResponse{Replies: []*v1.Reply{{Id: call.GetId(), Result: &v1.Reply_Error{Error: encoded}}}})
}

// reportProgress waits for reportInterval, and sends response if the client has asked for reports.
func (s *fakeStream) reportProgress(response *v1.PipelineResponse) {
	if retry.SleepFor(s.Context(), reportInterval) == nil && len(metadata.ValueFromIncomingContext(s.Context(), "tidemark-report-progress")) > 0 {
		s.sendResponse(response)
	}
}
