package placement

import "github.com/tidemark-db/tidemark/internal/base/meta"

// The replication policy. None of it decides whether a write may be acknowledged: that is
// meta.MinRedundantVoterCount, which follows from Raft's quorums and not from a placement.
const (
	// DataRegionCount is the number of regions that store every range. It is the fewest of which none needs a majority.
	DataRegionCount = 3
	// VoterCount is the number of voters of a range whose regions are all present, in a cluster with enough nodes.
	VoterCount = DataRegionCount
	// MinSystemVoterCount and MaxSystemVoterCount are the sizes of the system group in a cluster with enough nodes.
	// The larger one survives the loss of a region, or of any two nodes.
	MinSystemVoterCount = meta.MinRedundantVoterCount
	MaxSystemVoterCount = 5
)
