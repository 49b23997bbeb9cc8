package meta

import "time"

// OperationID identifies an Operation among those of one connection. Zero is an operation of a single request.
type OperationID uint64

// Operation describes the call of a user to which a large read belongs, such as a count of many ranges.
// A node admits, orders and cancels the reads of one operation together.
type Operation struct {
	ID OperationID
	// Age is the time since the call began, and Timeout the time until its deadline, or zero if it has none.
	// Both are durations, so no two clocks are compared.
	Age, Timeout time.Duration
	// IsLong is true if the call reads whole ranges, so that no page bounds its work.
	IsLong bool
	// HasResults is true if some node has already answered a read of the call. A refusal would waste that work.
	HasResults bool
	// IsNewRequest is true for the first step of a request to the node's own gateway, unless that continues a scan.
	IsNewRequest bool
	// Canceled is closed when the caller has stopped waiting. It is nil unless the caller is in the same process.
	Canceled <-chan struct{}
}
