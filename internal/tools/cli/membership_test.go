package cli

import (
	"context"
	"testing"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// The mock starts the decommission of node 1, and refuses that of other nodes and every poll.
func TestFailedDecommissionThatHasStartedExitsWith5(t *testing.T) {
	refusal := apiconvert.ToStatus(meta.NewError(meta.CodeOverloaded, "the mock refuses the call"))
	address := startMockNode(t, &restartedNode{}, grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		request := &tidemarkv1.DecommissionRequest{}
		if stream.RecvMsg(request) != nil || request.GetNodeId() != 1 || request.GetIsCheckOnly() {
			return refusal
		}
		return stream.SendMsg(&tidemarkv1.DecommissionResponse{Progress: &tidemarkv1.Progress{ReplicaCount: 1}})
	}), grpc.UnaryInterceptor(func(context.Context, any, *grpc.UnaryServerInfo, grpc.UnaryHandler) (any, error) {
		nodes := []*tidemarkv1.Node{{Id: 1, Region: "us-east"}, {Id: 2, Region: "us-east"}, {Id: 3, Region: "eu-west"}}
		return &tidemarkv1.GetTopologyResponse{Topology: &tidemarkv1.Topology{Nodes: nodes}}, nil
	}))
	for arguments, expected := range map[string]int{"1": exitOutcomeUnknown, "2": exitUnavailable, "--region us-east": exitOutcomeUnknown, "--region eu-west": exitUnavailable} {
		if _, stderr, exitCode := runCommandLine(t, "decommission "+arguments+" --timeout 5m --host "+address); exitCode != expected {
			t.Errorf("decommission %s exits with %d and %q, expected %d", arguments, exitCode, stderr, expected)
		}
	}
}
