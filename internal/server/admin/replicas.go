package admin

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// ListReplicas implements tidemarkv1.DirectoryServer.
func (s *Service) ListReplicas(_ context.Context, request *tidemarkv1.ListReplicasRequest) (*tidemarkv1.ListReplicasResponse, error) {
	span := meta.Span{Start: request.GetStart(), End: request.GetEnd()}
	if requestErr := span.Validate(); requestErr != nil {
		return nil, requestErr
	}
	response, keyBytes := &tidemarkv1.ListReplicasResponse{}, 0
	for _, replica := range s.config.Node.Store.ListReplicas(span, defaultPageRanges) {
		response.Replicas = append(response.Replicas, &tidemarkv1.ReadableReplica{
			Start: replica.Span.Start, End: replica.Span.End, OldestTimestamp: int64(replica.Threshold), ClosedTimestamp: int64(replica.Closed),
		})
		if keyBytes += len(replica.Span.Start) + len(replica.Span.End); keyBytes > maxPageKeyBytes {
			break
		}
	}
	return response, nil
}
