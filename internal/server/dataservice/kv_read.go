package dataservice

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func (s *kvServer) Get(ctx context.Context, request *tidemarkv1.GetRequest) (*tidemarkv1.GetResponse, error) {
	options, err := decodeReadOptions(request.GetOptions())
	if err != nil {
		return nil, apiconvert.ToStatus(err)
	}
	result, err := s.gateway.GetMany(ctx, request.GetKeys(), options)
	if err != nil {
		return nil, apiconvert.ToStatus(err)
	}
	return &tidemarkv1.GetResponse{
		ReadTimestamp: int64(result.ReadTimestamp), Items: encodeItems(result.Items), ServedBy: encodeServedBy(result.ServedBy),
		Generation: router.GetReadGeneration(&result),
	}, nil
}

func (s *kvServer) Scan(ctx context.Context, request *tidemarkv1.ScanRequest) (*tidemarkv1.ScanResponse, error) {
	options, err := decodeReadOptions(request.GetOptions())
	if err != nil {
		return nil, apiconvert.ToStatus(err)
	}
	page, err := s.gateway.ScanPage(ctx, router.ScanRequest{
		Prefix: request.GetPrefix(), Start: request.GetStart(), End: request.GetEnd(), Limit: int(request.GetLimit()), Cursor: request.GetCursor(),
		Reverse: request.GetReverse(), KeysOnly: request.GetKeysOnly(),
	}, options)
	if err != nil {
		return nil, apiconvert.ToStatus(err)
	}
	return &tidemarkv1.ScanResponse{
		ReadTimestamp: int64(page.ReadTimestamp), Items: encodeItems(page.Items), ServedBy: encodeServedBy(page.ServedBy), Cursor: page.Cursor,
		Generation: router.GetReadGeneration(&page),
	}, nil
}

func (s *kvServer) Count(ctx context.Context, request *tidemarkv1.CountRequest) (*tidemarkv1.CountResponse, error) {
	options, err := decodeReadOptions(request.GetOptions())
	if err != nil {
		return nil, apiconvert.ToStatus(err)
	}
	result, err := s.gateway.Count(ctx, router.Interval{Prefix: request.GetPrefix(), Start: request.GetStart(), End: request.GetEnd()}, options)
	if err != nil {
		return nil, apiconvert.ToStatus(err)
	}
	return &tidemarkv1.CountResponse{ReadTimestamp: int64(result.ReadTimestamp), Count: result.Count}, nil
}
