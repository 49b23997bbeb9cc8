package server

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestNodeRefusesTheRecoverCommandOfAnotherRelease(t *testing.T) {
	n := startCluster(t, 1)[0]
	service := tidemarkv1.NewRecoveryClient(n.dialNode())
	_, inspectErr := service.Inspect(t.Context(), &tidemarkv1.InspectRequest{})
	_, suspendErr := service.Suspend(t.Context(), &tidemarkv1.SuspendRequest{AttemptId: 1})
	if status.Code(inspectErr) != codes.InvalidArgument || status.Code(suspendErr) != codes.InvalidArgument {
		t.Fatalf("Inspect returned %v and Suspend %v, expected invalid_argument", inspectErr, suspendErr)
	}
	n.putValue("a", "not suspended")
}
