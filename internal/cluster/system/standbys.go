package system

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
)

// StandbyGap describes a region in which ranges have fewer replicas on live nodes than the setting replicas-per-region asks for.
type StandbyGap struct {
	Region     meta.Region
	RangeCount int
	// NodeCount is the number of nodes of Region that are not being decommissioned.
	NodeCount int
}

// listStandbyGaps omits the ranges that have no replica in a region, and returns nil without standbys.
func (s *state) listStandbyGaps(liveNodes map[meta.NodeID]directory.NodeHealth) (gaps []StandbyGap) {
	policy := s.getReplicationPolicy()
	if !policy.HasStandbys {
		return nil
	}
	rangeCounts, liveCounts := map[meta.Region]int{}, map[meta.Region]int{}
	s.counts.VisitReplicaSets(func(nodeIDs []meta.NodeID, rangeCount int) {
		clear(liveCounts)
		for _, nodeID := range nodeIDs {
			if node := s.getNode(nodeID); node != nil {
				liveCount := liveCounts[node.identity.Region]
				if health, isLive := liveNodes[nodeID]; isLive && !health.IsUnconfirmed {
					liveCount++
				}
				liveCounts[node.identity.Region] = liveCount
			}
		}
		for name, liveCount := range liveCounts {
			if liveCount < policy.GetReplicasPerRegion() {
				rangeCounts[name] += rangeCount
			}
		}
	})
	for _, name := range slices.Sorted(maps.Keys(rangeCounts)) {
		gap := StandbyGap{Region: name, RangeCount: rangeCounts[name]}
		for _, node := range s.nodes {
			if node.identity.Region == name && node.membership < meta.MembershipDecommissioning {
				gap.NodeCount++
			}
		}
		gaps = append(gaps, gap)
	}
	return gaps
}
