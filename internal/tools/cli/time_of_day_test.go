package cli

import (
	"context"
	"net"
	"os"
	"path/filepath"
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

// startMockNode serves node until the test ends, and returns its address.
func startMockNode(t *testing.T, node *restartedNode, options ...grpc.ServerOption) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	server := grpc.NewServer(options...)
	tidemarkv1.RegisterDirectoryServer(server, node)
	tidemarkv1.RegisterKVServer(server, node)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// requireTimeOfDayRefusal runs commandLine at an RFC 3339 time on a new restartedNode.
func requireTimeOfDayRefusal(t *testing.T, commandLine string, estimateCount int64, expectedMessage string) {
	t.Helper()
	node := &restartedNode{}
	node.estimateCount.Store(estimateCount)
	stdout, stderr, exitCode := runCommandLine(t, commandLine+" --timestamp 2020-01-01T00:00:00Z --host "+startMockNode(t, node))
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

func TestCommandRefusesABoundedReadBelowAFloorThatRoseDuringIt(t *testing.T) {
	const readTimestamp = 1_700_000_000_000_000_000
	for _, commandLine := range []string{"get a", "scan", "scan --cursor c"} {
		for _, floor := range []int64{readTimestamp, readTimestamp + 1} {
			node := &restartedNode{}
			address := startMockNode(t, node, grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
				response, err := handle(ctx, request)
				switch typed := response.(type) {
				case *tidemarkv1.GetResponse:
					typed.ReadTimestamp = readTimestamp
				case *tidemarkv1.ScanResponse:
					typed.ReadTimestamp = readTimestamp
				case *tidemarkv1.GetTopologyResponse:
					if node.hasClusterTime.Load() {
						typed.Topology = &tidemarkv1.Topology{NodeId: 1, TimeOfDayFloor: floor}
					}
				}
				return response, err
			}))
			stdout, stderr, _ := runCommandLine(t, commandLine+" --timeout 1m --min-timestamp 2020-01-01T00:00:00Z --host "+address)
			if expectsRefusal := floor > readTimestamp && !strings.Contains(commandLine, "--cursor"); (stdout == "") != expectsRefusal || strings.Contains(stderr, "corrected during the read") != expectsRefusal {
				t.Errorf("%q prints %q and %q with a floor %d ns above the read timestamp", commandLine, stdout, stderr, floor-readTimestamp)
			}
		}
	}
}

func TestWaitForTheClusterTimeCountsTowardsTheCommandsTimeout(t *testing.T) {
	// The command sleeps for 50 ms after each estimate.
	const estimateCount, maxRemaining = 10, time.Minute - 400*time.Millisecond
	for _, commandLine := range []string{"get a", "scan"} {
		node := &restartedNode{}
		node.estimateCount.Store(estimateCount)
		address := startMockNode(t, node, grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if deadline, _ := ctx.Deadline(); node.estimateCount.Load() < 0 && time.Until(deadline) > maxRemaining {
				t.Errorf("%q calls %s with a timeout of %v after its wait, expected at most %v", commandLine, info.FullMethod, time.Until(deadline), maxRemaining)
			}
			return handle(ctx, request)
		}))
		_, stderr, _ := runCommandLine(t, commandLine+" --timeout 1m --timestamp 2020-01-01T00:00:00Z --host "+address)
		if !node.hasClusterTime.Load() {
			t.Errorf("%q sent no read: %s", commandLine, stderr)
		}
	}
}

func TestWriteCommandsRefuseATimeOfDayWhileTheWallClockIsOff(t *testing.T) {
	const timeOfDay = "2020-01-01T00:00:00Z"
	path := filepath.Join(t.TempDir(), "commit.json")
	testkit.RequireNoError(t, os.WriteFile(path, []byte(`{"writes": [{"key": "a", "value": "1"}], "read_timestamp": "`+timeOfDay+`"}`), 0o600))
	commandLines := []string{"commit --file " + path}
	for _, write := range []string{"put a 1", "delete a", "increment a", "commit put a 1", "delete-range a"} {
		commandLines = append(commandLines, write+" --min-timestamp "+timeOfDay, write+" --max-timestamp "+timeOfDay)
	}
	node := &restartedNode{}
	node.hasClusterTime.Store(true)
	address := startMockNode(t, node)
	for _, commandLine := range commandLines {
		if _, stderr, _ := runCommandLine(t, commandLine+" --timeout 1m --host "+address); !strings.Contains(stderr, "differs from the cluster time") {
			t.Errorf("%q prints %q, expected a refusal for the clock offset", commandLine, stderr)
		}
	}
}
