package apiconvert

import (
	"errors"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/refusals"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

type statusPair struct {
	grpcCode   codes.Code
	httpStatus int
}

// statuses has an entry for each code that users see. Proxies and libraries retry on Unavailable, on every 5xx
// and on several 4xx, so an unknown outcome must map to none of them. See journal/unknown-outcome-status.md.
var statuses = map[meta.Code]statusPair{
	meta.CodeInvalidArgument:  {codes.InvalidArgument, http.StatusBadRequest},
	meta.CodeConditionFailed:  {codes.FailedPrecondition, http.StatusPreconditionFailed},
	meta.CodeTimestampRefused: {codes.OutOfRange, http.StatusConflict},
	meta.CodeNotClosed:        {codes.Unavailable, http.StatusConflict},
	meta.CodeNoLocalReplica:   {codes.FailedPrecondition, http.StatusMisdirectedRequest},
	meta.CodeHistoryCollected: {codes.OutOfRange, http.StatusGone},
	meta.CodeUnavailable:      {codes.Unavailable, http.StatusServiceUnavailable},
	meta.CodeOverloaded:       {codes.ResourceExhausted, http.StatusTooManyRequests},
	meta.CodeUnauthenticated:  {codes.Unauthenticated, http.StatusUnauthorized},
	meta.CodePermissionDenied: {codes.PermissionDenied, http.StatusForbidden},
	meta.CodeOutcomeUnknown:   {codes.Unknown, http.StatusFailedDependency},
}

// ToUserError returns err as an error with a code that users see. Any other error becomes CodeUnavailable.
func ToUserError(err error) *meta.Error {
	requestErr := FromStatus(err)
	if _, isPublic := statuses[requestErr.Code]; !isPublic {
		return &meta.Error{Code: meta.CodeUnavailable, Message: requestErr.Error()}
	}
	if requestErr.Code == meta.CodeOverloaded && requestErr.Reason == "" {
		return meta.NewOverloadedError(meta.ReasonUnknown, "%s", requestErr.Message)
	}
	return requestErr
}

// GetHTTPStatus returns the HTTP status of a code that users see.
func GetHTTPStatus(code meta.Code) int { return statuses[code].httpStatus }

// EncodeError converts a non-nil error, and counts it if it is a refusal.
func EncodeError(err error) *tidemarkv1.Error {
	requestErr := ToUserError(err)
	refusals.CountError(requestErr)
	encoded := &tidemarkv1.Error{
		Code: string(requestErr.Code), Message: strings.ToValidUTF8(requestErr.Message, "?"), Timestamp: int64(requestErr.Timestamp),
		Key: requestErr.Key, Reason: string(requestErr.Reason),
	}
	if requestErr.RetryAfter != 0 {
		encoded.RetryAfter = durationpb.New(requestErr.RetryAfter)
	}
	return encoded
}

// DecodeError is the inverse of EncodeError.
func DecodeError(encoded *tidemarkv1.Error) *meta.Error {
	return &meta.Error{
		Code: meta.Code(encoded.GetCode()), Message: encoded.GetMessage(), Timestamp: hlc.Timestamp(encoded.GetTimestamp()),
		Key: encoded.GetKey(), Reason: meta.Reason(encoded.GetReason()), RetryAfter: encoded.GetRetryAfter().AsDuration(),
	}
}

// ToStatus returns a non-nil err as a gRPC status that has a tidemarkv1.Error as its detail.
func ToStatus(err error) error {
	encoded := EncodeError(err)
	plain := status.New(statuses[meta.Code(encoded.GetCode())].grpcCode, encoded.GetCode()+": "+encoded.GetMessage())
	detailed, detailErr := plain.WithDetails(encoded)
	if detailErr != nil {
		return plain.Err()
	}
	return detailed.Err()
}

// FromStatus returns the meta.Error that a non-nil err wraps, or carries as the detail of a gRPC status.
// Any other failure, such as a broken connection, becomes CodeUnavailable.
func FromStatus(err error) *meta.Error {
	if requestErr, isRequestError := errors.AsType[*meta.Error](err); isRequestError {
		return requestErr
	}
	failure := status.Convert(err)
	for _, detail := range failure.Details() {
		if encoded, isError := detail.(*tidemarkv1.Error); isError {
			return DecodeError(encoded)
		}
	}
	code := meta.CodeUnavailable
	if failure.Code() == codes.Unauthenticated {
		code = meta.CodeUnauthenticated
	} else if failure.Code() == codes.PermissionDenied {
		code = meta.CodePermissionDenied
	}
	return &meta.Error{Code: code, Message: failure.Message()}
}
