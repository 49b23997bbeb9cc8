// Package faults describes the faults that POST /v1/faults injects, and simulates those of the disk and the network.
package faults

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// maxClockOffset keeps the shifted clock a valid timestamp.
	maxClockOffset = 10 * 365 * 24 * time.Hour
	// maxBlockedNodes bounds each list of nodes.
	maxBlockedNodes = 10_000
	// Within these bounds, the request that clears a fault still gets through.
	maxNetworkDelay   = 10 * time.Second
	maxCloseDelay     = time.Second
	maxLossPercent    = 50
	minBytesPerSecond = 16 << 10
)

// Faults is the complete set of faults of one node. The zero value is a healthy node.
type Faults struct {
	// BlockedNodes are cut off in both directions, BlockedOutgoing and BlockedIncoming in one.
	BlockedNodes    []meta.NodeID `json:"blocked_nodes,omitempty"`
	BlockedOutgoing []meta.NodeID `json:"blocked_outgoing,omitempty"`
	BlockedIncoming []meta.NodeID `json:"blocked_incoming,omitempty"`
	// DropConnections closes the connections to other nodes, once.
	DropConnections bool `json:"drop_connections,omitempty"`
	// ClockOffset is added to the clock that the node was started with.
	ClockOffset Duration   `json:"clock_offset,omitempty"`
	HoldWrites  *WriteHold `json:"hold_writes,omitempty"`
	ApplyDelay  Duration   `json:"apply_delay,omitempty"`
	NetworkFaults
	DiskFaults
}

// WriteHold holds the replication of a range for Duration, after a write to Key has its timestamp and index.
type WriteHold struct {
	Key      string   `json:"key"`
	Duration Duration `json:"duration"`
}

// Validate returns an error with meta.CodeInvalidArgument if a field is out of range.
func (f *Faults) Validate() error {
	blocked := slices.Concat(f.BlockedNodes, f.BlockedOutgoing, f.BlockedIncoming)
	switch {
	case len(blocked) > maxBlockedNodes || slices.Contains(blocked, 0):
		return meta.NewError(meta.CodeInvalidArgument, "blocked nodes must be at most %d nonzero node IDs", maxBlockedNodes)
	case time.Duration(f.ClockOffset).Abs() > maxClockOffset:
		return meta.NewError(meta.CodeInvalidArgument, "clock_offset %s exceeds %s", time.Duration(f.ClockOffset), maxClockOffset)
	case f.ApplyDelay < 0:
		return meta.NewError(meta.CodeInvalidArgument, "apply_delay %s is negative", time.Duration(f.ApplyDelay))
	case f.NetworkDelay < 0 || time.Duration(f.NetworkDelay) > maxNetworkDelay:
		return meta.NewError(meta.CodeInvalidArgument, "network_delay is %s, expected 0 to %s", time.Duration(f.NetworkDelay), maxNetworkDelay)
	case f.NetworkLossPercent < 0 || f.NetworkLossPercent > maxLossPercent:
		return meta.NewError(meta.CodeInvalidArgument, "network_loss_percent is %g, expected 0 to %d", f.NetworkLossPercent, maxLossPercent)
	case f.DiskCloseDelay < 0 || time.Duration(f.DiskCloseDelay) > maxCloseDelay:
		return meta.NewError(meta.CodeInvalidArgument, "disk_close_delay is %s, expected 0 to %s", time.Duration(f.DiskCloseDelay), maxCloseDelay)
	case f.DiskOperationsPerSecond < 0:
		return meta.NewError(meta.CodeInvalidArgument, "disk_operations_per_second %d is negative", f.DiskOperationsPerSecond)
	case !isValidBandwidth(f.NetworkBytesPerSecond) || !isValidBandwidth(f.DiskBytesPerSecond):
		return meta.NewError(meta.CodeInvalidArgument, "network_bytes_per_second is %d and disk_bytes_per_second is %d, expected 0 or at least %d",
			f.NetworkBytesPerSecond, f.DiskBytesPerSecond, minBytesPerSecond)
	case f.HoldWrites != nil && (f.HoldWrites.Key == "" || f.HoldWrites.Duration <= 0):
		return meta.NewError(meta.CodeInvalidArgument, "hold_writes needs a key and a positive duration, and has %q and %s",
			f.HoldWrites.Key, time.Duration(f.HoldWrites.Duration))
	}
	return nil
}

func isValidBandwidth(bytesPerSecond int64) bool {
	return bytesPerSecond == 0 || bytesPerSecond >= minBytesPerSecond
}

// ListBlockedNodes returns the nodes to which, and from which, traffic is dropped.
func (f *Faults) ListBlockedNodes() (outgoing, incoming []meta.NodeID) {
	return slices.Concat(f.BlockedNodes, f.BlockedOutgoing), slices.Concat(f.BlockedNodes, f.BlockedIncoming)
}

// Duration is a time.Duration that JSON represents as a string such as "-2s".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("%q is not a duration such as 10s or -500ms", text)
	}
	*d = Duration(parsed)
	return nil
}
