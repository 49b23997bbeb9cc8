package leader

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// listStandbyGaps omits the ranges that have no replica in a region, and returns nil without standbys.
func listStandbyGaps(s *state.State, liveNodes map[meta.NodeID]directory.NodeHealth) (gaps []system.StandbyGap) {
	policy := s.GetReplicationPolicy()
	if !policy.HasStandbys {
		return nil
	}
	rangeCounts, liveCounts := map[meta.Region]int{}, map[meta.Region]int{}
	s.Counts.VisitReplicaSets(func(nodeIDs []meta.NodeID, rangeCount int) {
		clear(liveCounts)
		for _, nodeID := range nodeIDs {
			if node := s.GetNode(nodeID); node != nil {
				liveCount := liveCounts[node.Identity.Region]
				if health, isLive := liveNodes[nodeID]; isLive && !health.IsUnconfirmed {
					liveCount++
				}
				liveCounts[node.Identity.Region] = liveCount
			}
		}
		for name, liveCount := range liveCounts {
			if liveCount < policy.GetReplicasPerRegion() {
				rangeCounts[name] += rangeCount
			}
		}
	})
	for _, name := range slices.Sorted(maps.Keys(rangeCounts)) {
		gap := system.StandbyGap{Region: name, RangeCount: rangeCounts[name]}
		for _, node := range s.Nodes {
			if node.Identity.Region == name && node.Membership < meta.MembershipDecommissioning {
				gap.NodeCount++
			}
		}
		gaps = append(gaps, gap)
	}
	return gaps
}
