package meta

// Redundancy says which of a cluster's Raft groups survive the loss of any one disk, as the system group's leader reports it.
// From RedundancyOfSystemGroup on, it only rises.
type Redundancy uint8

const (
	// RedundancyPending means that the cluster has three nodes and its system group depends on one disk, or that there is no report yet.
	// No write is proposed.
	RedundancyPending Redundancy = iota
	// RedundancyWaived means that the cluster has fewer than three nodes. Every range takes writes.
	RedundancyWaived
	// RedundancyOfSystemGroup means that the system group survives a loss. A range takes writes once it does too.
	RedundancyOfSystemGroup
	// RedundancyComplete means that the system group and all ranges of its directory survive a loss,
	// and that the node that gets the report has all its voting replicas.
	RedundancyComplete
)

// IsSettled reports whether the cluster is as redundant as its size allows.
func (r Redundancy) IsSettled() bool { return r == RedundancyWaived || r == RedundancyComplete }
