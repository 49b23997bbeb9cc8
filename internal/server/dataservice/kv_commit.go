package dataservice

import (
	"context"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func (s *kvServer) Commit(ctx context.Context, request *tidemarkv1.KVCommitRequest) (*tidemarkv1.KVCommitResponse, error) {
	decoded, err := decodeCommit(request)
	if err != nil {
		return nil, err
	}
	timestamp, err := s.gateway.Commit(ctx, decoded)
	if err != nil {
		return nil, apiconvert.ToStatus(err)
	}
	return &tidemarkv1.KVCommitResponse{Timestamp: int64(timestamp)}, nil
}

func (s *kvServer) Increment(ctx context.Context, request *tidemarkv1.IncrementRequest) (*tidemarkv1.IncrementResponse, error) {
	result, err := s.gateway.Increment(ctx, request.GetKey(), request.GetDelta(), decodeWriteOptions(request.GetOptions()))
	if err != nil {
		return nil, apiconvert.ToStatus(err)
	}
	return &tidemarkv1.IncrementResponse{Value: result.Value, Timestamp: int64(result.Timestamp)}, nil
}

// additionGuard is the value that an addition may have together with is_deleted, so that a release without delta refuses it.
const additionGuard = "delta"

func decodeCommit(encoded *tidemarkv1.KVCommitRequest) (router.CommitRequest, error) {
	request := router.CommitRequest{
		Writes:             make([]router.CommitWrite, len(encoded.GetWrites())),
		ReadTimestamp:      router.Timestamp(encoded.GetReadTimestamp()),
		ReadKeys:           encoded.GetReadKeys(),
		MinTimestamp:       router.Timestamp(encoded.GetMinTimestamp()),
		MaxTimestamp:       router.Timestamp(encoded.GetMaxTimestamp()),
		RequestID:          encoded.GetRequestId(),
		ConflictCount:      int(encoded.GetConflictCount()),
		FirstReadTimestamp: router.Timestamp(encoded.GetFirstReadTimestamp()),
	}
	for i, write := range encoded.GetWrites() {
		ttl, err := decodeTTL(write.GetTtl())
		if err != nil {
			return request, err
		}
		request.Writes[i] = router.CommitWrite{
			Key: write.GetKey(), Value: write.GetValue(), IsDelete: write.GetIsDeleted(), TTL: ttl, ExpiresAt: router.Timestamp(write.GetExpiresAt()),
			IsAddition: write.Delta != nil, Delta: write.GetDelta(),
		}
		if write.Delta != nil && write.GetIsDeleted() && string(write.GetValue()) == additionGuard {
			request.Writes[i].IsDelete, request.Writes[i].Value = false, nil
		}
	}
	for _, check := range encoded.GetChecks() {
		request.Checks = append(request.Checks, router.Check{Key: check.GetKey(), IfTimestamp: router.Timestamp(check.GetIfTimestamp())})
	}
	for _, read := range encoded.GetReadIntervals() {
		request.ReadIntervals = append(request.ReadIntervals, router.Interval{Prefix: read.GetPrefix(), Start: read.GetStart(), End: read.GetEnd()})
	}
	return request, nil
}

// EncodeCommit returns the gRPC message of request.
func EncodeCommit(request *router.CommitRequest) *tidemarkv1.KVCommitRequest {
	return &tidemarkv1.KVCommitRequest{
		Writes: encodeAll(request.Writes, func(message *tidemarkv1.CommitWrite, write *router.CommitWrite) {
			message.Key, message.Value, message.IsDeleted, message.ExpiresAt = write.Key, write.Value, write.IsDelete, int64(write.ExpiresAt)
			if write.IsAddition {
				message.Delta = new(write.Delta)
			}
			if write.IsAddition && !write.IsDelete && len(write.Value) == 0 {
				message.IsDeleted, message.Value = true, []byte(additionGuard)
			}
			if write.TTL != 0 {
				message.Ttl = durationpb.New(write.TTL)
			}
		}),
		Checks: encodeAll(request.Checks, func(message *tidemarkv1.Check, check *router.Check) {
			message.Key, message.IfTimestamp = check.Key, int64(check.IfTimestamp)
		}),
		ReadIntervals: encodeAll(request.ReadIntervals, func(message *tidemarkv1.Interval, read *router.Interval) {
			message.Prefix, message.Start, message.End = read.Prefix, read.Start, read.End
		}),
		ReadKeys:           request.ReadKeys,
		ReadTimestamp:      int64(request.ReadTimestamp),
		MinTimestamp:       int64(request.MinTimestamp),
		MaxTimestamp:       int64(request.MaxTimestamp),
		RequestId:          request.RequestID,
		ConflictCount:      uint32(request.ConflictCount),
		FirstReadTimestamp: int64(request.FirstReadTimestamp),
	}
}
