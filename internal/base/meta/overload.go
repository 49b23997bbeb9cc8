package meta

import (
	"maps"
	"slices"
	"time"
)

// Reason names the resource whose shortage has caused CodeOverloaded. Users see it.
type Reason string

// The reasons. docs/troubleshooting.md says what to do about each.
const (
	// ReasonReads, ReasonWrites and ReasonTransactions mean that too many of those are in progress.
	ReasonReads        Reason = "reads"
	ReasonWrites       Reason = "writes"
	ReasonTransactions Reason = "transactions"
	// ReasonRange means that one range is behind, while the node admits the requests of others.
	ReasonRange Reason = "range"
	// ReasonMemory is that of a node, of a connection's share of it, or of the client.
	ReasonMemory Reason = "memory"
	// ReasonStorage means that checkpoints, merges or compactions are behind.
	ReasonStorage     Reason = "storage"
	ReasonDiskSpace   Reason = "disk_space"
	ReasonConnections Reason = "connections"
	// ReasonRate is the rate of an identity.
	ReasonRate Reason = "rate"
	// ReasonLimit is a count of lasting objects, such as watches, holds or deleted intervals.
	ReasonLimit Reason = "limit"
	// ReasonUnknown is that of a node of release 0.6 or earlier, which names none.
	ReasonUnknown Reason = "unknown"
)

// retryDelays holds the time after which each shortage may have ended.
var retryDelays = map[Reason]time.Duration{
	ReasonReads:        100 * time.Millisecond,
	ReasonWrites:       500 * time.Millisecond,
	ReasonTransactions: 500 * time.Millisecond,
	ReasonRange:        500 * time.Millisecond,
	ReasonMemory:       500 * time.Millisecond,
	ReasonStorage:      time.Second,
	ReasonDiskSpace:    10 * time.Second,
	ReasonConnections:  time.Second,
	ReasonRate:         time.Second,
	ReasonLimit:        10 * time.Second,
	ReasonUnknown:      time.Second,
}

// ListReasons returns all reasons in alphabetical order.
func ListReasons() []Reason { return slices.Sorted(maps.Keys(retryDelays)) }

// NewOverloadedError returns an Error with CodeOverloaded, a formatted message and the reason's RetryAfter.
func NewOverloadedError(reason Reason, format string, arguments ...any) *Error {
	overloaded := NewError(CodeOverloaded, format, arguments...)
	overloaded.SetReason(reason)
	return overloaded
}

// SetReason sets Reason, and its RetryAfter.
func (e *Error) SetReason(reason Reason) { e.Reason, e.RetryAfter = reason, retryDelays[reason] }

// Bounds of a computed RetryAfter. A shorter one would only cause more refusals, and the estimate of a longer one is unreliable.
const minRetryAfter, maxRetryAfter = 10 * time.Millisecond, 10 * time.Second

// WithRetryAfter returns a copy of e whose RetryAfter is the time in which the queue that has caused it drains.
func (e *Error) WithRetryAfter(drainTime time.Duration) *Error {
	refusal := *e
	refusal.RetryAfter = min(max(drainTime, minRetryAfter), maxRetryAfter).Round(time.Millisecond)
	return &refusal
}

// IsCapacityError reports whether e is a refusal that a sender avoids by having fewer requests in progress on the node.
func (e *Error) IsCapacityError() bool {
	return e.Code == CodeOverloaded && e.Reason != ReasonDiskSpace && e.Reason != ReasonRate && e.Reason != ReasonLimit
}
