package dataservice

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func (s *kvServer) Aggregate(ctx context.Context, request *tidemarkv1.AggregateRequest) (*tidemarkv1.AggregateResponse, error) {
	options, err := decodeReadOptions(request.GetOptions())
	if err != nil {
		return nil, apiconvert.ToStatus(err)
	}
	result, err := s.gateway.Aggregate(ctx, router.AggregateRequest{
		Prefix: request.GetPrefix(), Start: request.GetStart(), End: request.GetEnd(),
		GroupSegments: int(request.GetGroupSegments()), Separator: request.GetSeparator(), Values: request.GetValues(),
	}, options)
	if err != nil {
		return nil, apiconvert.ToStatus(err)
	}
	response := &tidemarkv1.AggregateResponse{ReadTimestamp: int64(result.ReadTimestamp), Groups: make([]*tidemarkv1.Group, len(result.Groups))}
	messages := make([]tidemarkv1.Group, len(result.Groups))
	for i, group := range result.Groups {
		messages[i] = tidemarkv1.Group{Key: group.Key, Count: group.Count, Sum: group.Sum, Min: group.Min, Max: group.Max}
		response.Groups[i] = &messages[i]
	}
	return response, nil
}
