package meta

import (
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// Code classifies an Error. A write that failed with any code but CodeOutcomeUnknown has no effect.
type Code string

// Codes that users see.
const (
	CodeInvalidArgument  Code = "invalid_argument"
	CodeConditionFailed  Code = "condition_failed"
	CodeTimestampRefused Code = "timestamp_refused"
	CodeNotClosed        Code = "not_closed"
	CodeNoLocalReplica   Code = "no_local_replica"
	CodeHistoryCollected Code = "history_collected"
	CodeUnavailable      Code = "unavailable"
	CodeOverloaded       Code = "overloaded"
	CodeUnauthenticated  Code = "unauthenticated"
	CodePermissionDenied Code = "permission_denied"
	CodeOutcomeUnknown   Code = "outcome_unknown"
)

// Codes that a router handles by retrying.
const (
	// CodeNotLeaseholder means that the request needs the leaseholder, and this node is not serving as one.
	CodeNotLeaseholder Code = "not_leaseholder"
	// CodeRangeMismatch means that a key is outside the range.
	CodeRangeMismatch Code = "range_mismatch"
	// CodeWriteExpired means that Write.Expiration is below the leaseholder's clock, or too far above it.
	CodeWriteExpired Code = "write_expired"
)

// CodeRequestIDExpired means that the range may have deleted the record of the write's RequestID, or the version that verifies it.
// The attempt has no effect, and a router reports CodeOutcomeUnknown without a retry.
const CodeRequestIDExpired Code = "request_id_expired"

// CodeRateExceeded refuses a request of the data protocol whose identity exceeds its rate.
// A router reports CodeOverloaded, but neither asks another replica nor avoids the node.
const CodeRateExceeded Code = "rate_exceeded"

// Error is an expected rejection or failure of a request.
type Error struct {
	Code    Code
	Message string
	// Timestamp is the closed timestamp for CodeNotClosed, the key's current version for
	// CodeConditionFailed, the threshold for CodeHistoryCollected and the clock for CodeWriteExpired.
	// For CodeOutcomeUnknown it is the expiration above which the write cannot commit, or zero if that is not known.
	// For CodeTimestampRefused it is nonzero only if the error is recorded under the write's Nonce or RequestID.
	Timestamp hlc.Timestamp
	// Key is the conflicting key for the CodeConditionFailed of a commit.
	Key []byte
	// Reason and RetryAfter are for CodeOverloaded: which resource is short, and how long to wait before a retry.
	Reason     Reason
	RetryAfter time.Duration
	// Ranges holds what the node knows of the ranges concerned, for the router's cache.
	Ranges []RangeInfo
}

// ErrNotCached refuses a Read with IsCacheOnly. It never leaves the node, and is compared by identity.
var ErrNotCached = NewError(CodeUnavailable, "the read cache cannot answer the read")

// NewError returns an Error with a formatted message.
func NewError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error implements the error interface.
func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// IsFinal reports whether a call to the system group ends with e, because no other node would answer it differently.
func (e *Error) IsFinal() bool { return e.Code != CodeUnavailable }

// Is makes errors.Is match errors by their Code.
func (e *Error) Is(target error) bool {
	other, isError := target.(*Error)
	return isError && other.Code == e.Code
}
