package meta

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// CollectionReport says how much history a node has collected, and asks to collect.
type CollectionReport struct {
	// HighestThreshold is the highest collection threshold that a replica has had in the node's process.
	HighestThreshold hlc.Timestamp
	// RequestedThreshold is the highest one that the node's retention allows.
	RequestedThreshold hlc.Timestamp
}

// NewPartialHoldError refuses a hold of timestamp, which is below the oldest one that every replica keeps.
func NewPartialHoldError(timestamp, oldest hlc.Timestamp) *Error {
	requestErr := NewError(CodeHistoryCollected, "timestamp %s cannot be held, because a replica may have collected the history before %s; "+
		"hold a timestamp while it is within the retention period", timestamp, oldest)
	requestErr.Timestamp = oldest
	return requestErr
}

// NewUnreportedThresholdError refuses a hold of timestamp until nodeID has sent a heartbeat. It is final.
func NewUnreportedThresholdError(timestamp hlc.Timestamp, nodeID NodeID) *Error {
	requestErr := NewError(CodeUnavailable, "timestamp %s cannot be held yet, because node %d has not reported its collection threshold since the upgrade", timestamp, nodeID)
	requestErr.Timestamp = max(timestamp, 1)
	return requestErr
}
