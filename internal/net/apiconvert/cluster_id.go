package apiconvert

import (
	"context"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// ClusterIDHeader names the cluster for which a gRPC call is meant.
const ClusterIDHeader = "tidemark-cluster-id"

// WithClusterID returns a context whose gRPC calls only a node of clusterID accepts. An empty clusterID matches any.
func WithClusterID(ctx context.Context, clusterID string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, ClusterIDHeader, clusterID)
}

// otherClusterPrefix starts the message of CheckClusterID in every release. The Python and Node.js clients match it too.
const otherClusterPrefix = "the node is in cluster "

// IsFromOtherCluster reports whether err is that of CheckClusterID.
func IsFromOtherCluster(err *meta.Error) bool {
	return err.Code == meta.CodeUnavailable && strings.HasPrefix(err.Message, otherClusterPrefix)
}

// CheckClusterID refuses a gRPC call that is meant for another cluster than clusterID, whose node once had this address.
func CheckClusterID(ctx context.Context, clusterID string) error {
	for _, expectedID := range metadata.ValueFromIncomingContext(ctx, ClusterIDHeader) {
		if expectedID != "" && expectedID != clusterID {
			return ToStatus(meta.NewError(meta.CodeUnavailable, otherClusterPrefix+"%q, expected %.64q", clusterID, expectedID))
		}
	}
	return nil
}
