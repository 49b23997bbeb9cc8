package cli

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestHoldReleaseWithoutTheLeadersAnswerHasAnUnknownOutcome(t *testing.T) {
	listHolds := func(_ any, stream grpc.ServerStream) error {
		if err := stream.RecvMsg(&emptypb.Empty{}); err != nil {
			return err
		}
		return stream.SendMsg(&tidemarkv1.ListHoldsResponse{Holds: []*tidemarkv1.Hold{{Id: 7}}})
	}
	failRelease := func(context.Context, any, *grpc.UnaryServerInfo, grpc.UnaryHandler) (any, error) {
		return nil, apiconvert.ToStatus(meta.NewError(meta.CodeUnavailable, "no answer from the system leader"))
	}
	address := startMockNode(t, &restartedNode{}, grpc.UnknownServiceHandler(listHolds), grpc.UnaryInterceptor(failRelease))
	if _, stderr, exitCode := runCommandLine(t, "hold release 7 --timeout 1m --host "+address); exitCode != exitOutcomeUnknown {
		t.Errorf("the exit code is %d with %q, expected %d", exitCode, stderr, exitOutcomeUnknown)
	}
}
