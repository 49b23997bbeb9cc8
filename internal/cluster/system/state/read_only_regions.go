package state

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// ReadOnlyRegionCommand makes a region read-only, or lets it vote again.
type ReadOnlyRegionCommand struct {
	Region     meta.Region
	IsReadOnly bool
}

func (c ReadOnlyRegionCommand) applyTo(s *State) error {
	if c.IsReadOnly && !slices.Contains(s.ReadOnlyRegions, c.Region) {
		if len(s.ReadOnlyRegions) >= placement.MaxReadOnlyRegions {
			return meta.NewError(meta.CodeConditionFailed, "the cluster has %d read-only regions, which is the limit", len(s.ReadOnlyRegions))
		}
		for _, preference := range s.Preferences {
			if preference.Region == c.Region {
				return meta.NewError(meta.CodeConditionFailed, "prefix %q has a lease preference for region %q; remove that first", preference.Prefix, c.Region)
			}
		}
		if err := placement.CheckReadOnlyRegion(s.ListPlacementNodes(), c.Region); err != nil {
			return meta.NewError(meta.CodeConditionFailed, "%v", err)
		}
	}
	s.setReadOnly(c.Region, c.IsReadOnly)
	return nil
}

func (s *State) setReadOnly(region meta.Region, isReadOnly bool) {
	switch index, wasReadOnly := slices.BinarySearch(s.ReadOnlyRegions, region); {
	case isReadOnly == wasReadOnly:
		return
	case isReadOnly:
		s.ReadOnlyRegions = slices.Insert(s.ReadOnlyRegions, index, region)
	default:
		s.ReadOnlyRegions = slices.Delete(s.ReadOnlyRegions, index, index+1)
	}
	for _, node := range s.Nodes {
		if node.Identity.Region == region {
			node.isReadOnly = isReadOnly
			s.markChanged(node)
		}
	}
}

// SummarizeReadOnlyRegions counts the ranges that each read-only region lacks on liveNodes.
func (s *State) SummarizeReadOnlyRegions(liveNodes map[meta.NodeID]directory.NodeHealth) (regions []system.ReadOnlyRegion) {
	for _, region := range s.ReadOnlyRegions {
		servedCount := s.Counts.CountRangesWithNonVoter(func(nodeID meta.NodeID) bool {
			health, isLive := liveNodes[nodeID]
			return isLive && !health.IsUnconfirmed && s.GetNode(nodeID).Identity.Region == region
		})
		regions = append(regions, system.ReadOnlyRegion{Region: region, MissingRangeCount: s.Directory.CountRanges() - servedCount})
	}
	return regions
}
