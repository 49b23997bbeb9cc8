package apiconvert

import (
	"context"

	"google.golang.org/grpc/metadata"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const clusterIDHeader = "tidemark-cluster-id"

// WithClusterID returns a context whose gRPC calls only a node of clusterID accepts. An empty clusterID matches any.
func WithClusterID(ctx context.Context, clusterID string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, clusterIDHeader, clusterID)
}

// CheckClusterID refuses a gRPC call that is meant for another cluster than clusterID, whose node once had this address.
func CheckClusterID(ctx context.Context, clusterID string) error {
	for _, expectedID := range metadata.ValueFromIncomingContext(ctx, clusterIDHeader) {
		if expectedID != "" && expectedID != clusterID {
			return ToStatus(meta.NewError(meta.CodeUnavailable, "the node is in cluster %q, expected %.64q", clusterID, expectedID))
		}
	}
	return nil
}
