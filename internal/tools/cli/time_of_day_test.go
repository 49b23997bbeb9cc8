package cli

import (
	"context"
	"fmt"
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
}

func (n *restartedNode) GetTopology(context.Context, *tidemarkv1.GetTopologyRequest) (*tidemarkv1.GetTopologyResponse, error) {
	topology := &tidemarkv1.Topology{NodeId: 1}
	if n.hasClusterTime.Load() {
		topology.ExcessClockOffset = durationpb.New(time.Hour)
	}
	return &tidemarkv1.GetTopologyResponse{Topology: topology}, nil
}

func (n *restartedNode) Get(context.Context, *tidemarkv1.GetRequest) (*tidemarkv1.GetResponse, error) {
	n.hasClusterTime.Store(true)
	return &tidemarkv1.GetResponse{Items: []*tidemarkv1.Item{{Key: []byte("a"), Value: []byte("delivered")}}}, nil
}

func TestKnownIssueCommandChecksATimeOfDayOnlyBeforeTheRead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	server, node := grpc.NewServer(), &restartedNode{}
	tidemarkv1.RegisterDirectoryServer(server, node)
	tidemarkv1.RegisterKVServer(server, node)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	commandLine := "get a --raw --timeout 1m --timestamp 2020-01-01T00:00:00Z --host " + listener.Addr().String()
	var violation error
	if stdout, _, exitCode := runCommandLine(t, commandLine); exitCode == exitSuccess {
		violation = fmt.Errorf("the first command prints %q, expected a refusal", stdout)
	}
	if _, stderr, _ := runCommandLine(t, commandLine); !strings.Contains(stderr, "differs from the cluster time") {
		t.Fatalf("the second command prints %q, expected a refusal", stderr)
	}
	testkit.RequireKnownIssue(t, violation)
}
