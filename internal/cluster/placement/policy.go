package placement

import (
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// The part of the replication policy that is the same in every cluster. None of it decides whether a write may be
// acknowledged: that is meta.MinRedundantVoterCount, which follows from Raft's quorums and not from a placement.
const (
	// DataRegionCount is the number of regions that store every range. It is the fewest of which none needs a majority.
	DataRegionCount = 3
	// VoterCount is the number of voters of a range whose regions are all present, in a cluster with enough nodes.
	VoterCount = DataRegionCount
	// MinSystemVoterCount and MaxSystemVoterCount are the sizes of the system group in a cluster with enough nodes.
	// The larger one survives the loss of a region, or of any two nodes.
	MinSystemVoterCount = meta.MinRedundantVoterCount
	MaxSystemVoterCount = expandedVoterCount

	// expandedVotersPerRegion is the number of voters in each present region of an expanded group; see outageShape.
	expandedVotersPerRegion = 2
	expandedVoterCount      = (DataRegionCount-1)*expandedVotersPerRegion + 1
)

// ReplicationPolicy is the part of the policy that depends on the cluster. Plan derives the shape of each range from it.
type ReplicationPolicy struct {
	// CanExpand lets a range get further voters while one of its regions is absent.
	CanExpand bool
	// HasStandbys gives a range a non-voter in each region in which it has only one other replica; see standbys.go.
	HasStandbys bool
	// CanAddExtras lets a hot range get further non-voters; see extras.go.
	CanAddExtras bool
}

// NewReplicationPolicy returns the policy of a cluster with activeVersion.
func NewReplicationPolicy(activeVersion clusterversion.Version, replicasPerRegion int) ReplicationPolicy {
	return ReplicationPolicy{
		CanExpand:    activeVersion >= clusterversion.ExpandedRanges,
		HasStandbys:  activeVersion >= clusterversion.Standbys && replicasPerRegion > 1,
		CanAddExtras: activeVersion >= clusterversion.Standbys,
	}
}

// GetReplicasPerRegion returns how many replicas a range has at least in each of its regions, if that has the nodes.
func (p ReplicationPolicy) GetReplicasPerRegion() int {
	if p.HasStandbys {
		return 2
	}
	return 1
}
