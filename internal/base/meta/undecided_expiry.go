package meta

import (
	"strings"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// ExpiryCheck is a RowWriter that detects the rows whose expiry is undecided: they exist at the timestamp At,
// but have expired if a pending step of the cluster time is right.
type ExpiryCheck struct {
	// Through is the result of hlc.ClusterClock.GetUndecidedThrough for At.
	At, Through hlc.Timestamp
	// Rows receives all rows, unless it is nil.
	Rows            RowWriter
	HasUndecidedRow bool
}

// WriteRow implements RowWriter.
func (c *ExpiryCheck) WriteRow(key, value []byte, timestamp, expiresAt hlc.Timestamp) {
	if c.At < expiresAt && expiresAt <= c.Through {
		c.HasUndecidedRow = true
	}
	if c.Rows != nil {
		c.Rows.WriteRow(key, value, timestamp, expiresAt)
	}
}

// NewUndecidedExpiryError refuses a request that depends on an undecided expiry. through is ExpiryCheck.Through.
func NewUndecidedExpiryError(through hlc.Timestamp) *Error {
	if through == hlc.MaxTimestamp {
		return NewError(CodeUnavailable, "the node cannot tell whether a row with a TTL has expired, because its heartbeats are not answered; "+
			"read from another node, or restart this one if no other is left")
	}
	return NewError(CodeUnavailable, "the request depends on a TTL, and most wall clocks are far ahead of the cluster time, as after a long outage; %s", ClockStepAdvice)
}

// AwaitsClockDecision reports whether every node would repeat e until an operator has decided on a pending step.
func (e *Error) AwaitsClockDecision() bool { return strings.HasSuffix(e.Message, ClockStepAdvice) }

// ClockStepAdvice tells an operator how to end a pending step of the cluster time.
const ClockStepAdvice = "run 'tidemark clock confirm' if those clocks are right, and otherwise correct them or run 'tidemark clock reject'"
