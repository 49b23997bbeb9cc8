package cli

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// restartedNode learns during its first read that the cluster time is an hour behind its wall clock.
type restartedNode struct {
	tidemarkv1.UnimplementedDirectoryServer
	tidemarkv1.UnimplementedKVServer
	hasClusterTime atomic.Bool
	// estimateCount is the number of further topologies that have IsClockEstimated.
	estimateCount atomic.Int64
}

func (n *restartedNode) GetTopology(context.Context, *tidemarkv1.GetTopologyRequest) (*tidemarkv1.GetTopologyResponse, error) {
	topology := &tidemarkv1.Topology{NodeId: 1, IsClockEstimated: n.estimateCount.Add(-1) >= 0}
	if n.hasClusterTime.Load() {
		topology.ExcessClockOffset = durationpb.New(time.Hour)
	}
	return &tidemarkv1.GetTopologyResponse{Topology: topology}, nil
}

func (n *restartedNode) Get(context.Context, *tidemarkv1.GetRequest) (*tidemarkv1.GetResponse, error) {
	n.hasClusterTime.Store(true)
	return &tidemarkv1.GetResponse{Items: []*tidemarkv1.Item{{Key: []byte("a"), Value: []byte("delivered")}}}, nil
}

func (n *restartedNode) Scan(context.Context, *tidemarkv1.ScanRequest) (*tidemarkv1.ScanResponse, error) {
	n.hasClusterTime.Store(true)
	return &tidemarkv1.ScanResponse{Items: []*tidemarkv1.Item{{Key: []byte("a"), Value: []byte("delivered")}}}, nil
}

// requireTimeOfDayRefusal runs commandLine at an RFC 3339 time on a new restartedNode.
func requireTimeOfDayRefusal(t *testing.T, commandLine string, estimateCount int64, expectedMessage string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	server, node := grpc.NewServer(), &restartedNode{}
	node.estimateCount.Store(estimateCount)
	tidemarkv1.RegisterDirectoryServer(server, node)
	tidemarkv1.RegisterKVServer(server, node)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	stdout, stderr, exitCode := runCommandLine(t, commandLine+" --timestamp 2020-01-01T00:00:00Z --host "+listener.Addr().String())
	if exitCode == exitSuccess || stdout != "" || !strings.Contains(stderr, expectedMessage) {
		t.Errorf("%q prints %q and %q, expected a refusal with %q", commandLine, stdout, stderr, expectedMessage)
	}
}

func TestCommandChecksATimeOfDayAgainAfterTheRead(t *testing.T) {
	requireTimeOfDayRefusal(t, "get a --raw --timeout 1m", 0, "differs from the cluster time")
	requireTimeOfDayRefusal(t, "scan --timeout 1m", 0, "differs from the cluster time")
}

func TestCommandAtATimeOfDayWaitsForTheClusterTime(t *testing.T) {
	requireTimeOfDayRefusal(t, "get a --timeout 1m", 3, "differs from the cluster time")
	requireTimeOfDayRefusal(t, "get a --timeout 3s", 1000, "does not have the cluster time")
}
