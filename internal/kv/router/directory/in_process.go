package directory

import (
	"context"

	"google.golang.org/grpc"

	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// inProcessDirectory presents a gateway's own Directory service as a gRPC client.
type inProcessDirectory struct {
	server tidemarkv1.DirectoryServer
}

func (d inProcessDirectory) GetTopology(
	ctx context.Context, request *tidemarkv1.GetTopologyRequest, _ ...grpc.CallOption,
) (*tidemarkv1.GetTopologyResponse, error) {
	return d.server.GetTopology(ctx, request)
}

func (d inProcessDirectory) ListRanges(
	ctx context.Context, request *tidemarkv1.ListRangesRequest, _ ...grpc.CallOption,
) (*tidemarkv1.ListRangesResponse, error) {
	return d.server.ListRanges(ctx, request)
}

func (d inProcessDirectory) ListReplicas(
	ctx context.Context, request *tidemarkv1.ListReplicasRequest, _ ...grpc.CallOption,
) (*tidemarkv1.ListReplicasResponse, error) {
	return d.server.ListReplicas(ctx, request)
}

func (d inProcessDirectory) CreateHold(
	ctx context.Context, request *tidemarkv1.CreateHoldRequest, _ ...grpc.CallOption,
) (*tidemarkv1.CreateHoldResponse, error) {
	return d.server.CreateHold(ctx, request)
}

func (d inProcessDirectory) RenewHold(
	ctx context.Context, request *tidemarkv1.RenewHoldRequest, _ ...grpc.CallOption,
) (*tidemarkv1.RenewHoldResponse, error) {
	return d.server.RenewHold(ctx, request)
}

func (d inProcessDirectory) ReleaseHold(
	ctx context.Context, request *tidemarkv1.ReleaseHoldRequest, _ ...grpc.CallOption,
) (*tidemarkv1.ReleaseHoldResponse, error) {
	return d.server.ReleaseHold(ctx, request)
}
