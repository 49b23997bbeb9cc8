package dataservice

import (
	"context"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func (s *kvServer) Put(ctx context.Context, request *tidemarkv1.PutRequest) (*tidemarkv1.PutResponse, error) {
	options, err := decodePutOptions(request)
	if err != nil {
		return nil, err
	}
	timestamp, err := s.gateway.Put(ctx, request.GetKey(), request.GetValue(), options)
	if err != nil {
		return nil, apiconvert.ToStatus(err)
	}
	return &tidemarkv1.PutResponse{Timestamp: int64(timestamp)}, nil
}

func decodePutOptions(request *tidemarkv1.PutRequest) (options router.WriteOptions, err error) {
	options = decodeWriteOptions(request.GetOptions())
	options.ExpiresAt = router.Timestamp(request.GetExpiresAt())
	options.TTL, err = decodeTTL(request.GetTtl())
	return options, err
}

// decodeTTL returns zero for nil. Its error is a gRPC status.
func decodeTTL(encoded *durationpb.Duration) (time.Duration, error) {
	if encoded == nil {
		return 0, nil
	}
	if err := meta.ValidateTTL(encoded.AsDuration()); err != nil {
		return 0, apiconvert.ToStatus(err)
	}
	return encoded.AsDuration(), nil
}

func (s *kvServer) Delete(ctx context.Context, request *tidemarkv1.DeleteRequest) (*tidemarkv1.DeleteResponse, error) {
	timestamp, err := s.gateway.Delete(ctx, request.GetKey(), decodeWriteOptions(request.GetOptions()))
	if err != nil {
		return nil, apiconvert.ToStatus(err)
	}
	return &tidemarkv1.DeleteResponse{Timestamp: int64(timestamp)}, nil
}

func (s *kvServer) Write(ctx context.Context, request *tidemarkv1.WriteRequest) (*tidemarkv1.WriteResponse, error) {
	writes := make([]router.Write, len(request.GetMutations()))
	for i, mutation := range request.GetMutations() {
		if put := mutation.GetPut(); put != nil {
			options, err := decodePutOptions(put)
			if err != nil {
				return nil, err
			}
			writes[i] = router.Write{Key: put.GetKey(), Value: put.GetValue(), WriteOptions: options}
		} else if deletion := mutation.GetDelete(); deletion != nil {
			writes[i] = router.Write{Key: deletion.GetKey(), IsDelete: true, WriteOptions: decodeWriteOptions(deletion.GetOptions())}
		} else {
			return nil, apiconvert.ToStatus(meta.NewError(meta.CodeInvalidArgument, "mutation %d has neither put nor delete", i))
		}
	}
	results, err := s.gateway.WriteBatch(ctx, writes)
	if err != nil {
		return nil, apiconvert.ToStatus(err)
	}
	return encodeWriteResults(results), nil
}

// encodeWriteResults shortens the messages of many errors, so that the reply stays below gRPC's default limit of 4 MiB.
func encodeWriteResults(results []router.WriteResult) *tidemarkv1.WriteResponse {
	const maxTotalMessageBytes = 3 << 20
	response := &tidemarkv1.WriteResponse{Results: make([]*tidemarkv1.WriteResult, len(results))}
	for i, result := range results {
		response.Results[i] = &tidemarkv1.WriteResult{Timestamp: int64(result.Timestamp)}
		if result.Err != nil {
			encoded := apiconvert.EncodeError(result.Err)
			encoded.Message = strings.ToValidUTF8(encoded.GetMessage()[:min(len(encoded.GetMessage()), maxTotalMessageBytes/len(results))], "")
			response.Results[i].Error = encoded
		}
	}
	return response
}
