package placement

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// outageShape is the placement of a range that has voters in three regions, while fewer than three can take a voter.
//
// Replacing the voter of the absent region would give another region a majority, which acknowledges writes on its
// own disks. So that voter stays. If both other regions have a further node, the range is expanded to 2+2+1 voters,
// of which four run: any one of them may fail, and every quorum still spans two regions.
// See journal/region-outages.md.
type outageShape struct {
	// regions ends with the absent one.
	regions []*regionState
	// votersPerRegion applies to the others.
	votersPerRegion int
}

// regionState is a region as one copyset sees it.
type regionState struct {
	name meta.Region
	// voters are the nodes of the copyset, and members those of the cluster.
	voters, members []*nodeState
	// isUsable is true if the region has a voter that can stay, or a node that can take one now.
	isUsable bool
}

// findOutageShape returns nil if the ordinary rules apply to set: it has the ordinary shape or can get it,
// it has no third region to keep, or the cluster has none.
func (p *planner) findOutageShape(set *copysetState) *outageShape {
	isOrdinary := len(set.nodes) < expandedVoterCount && !slices.ContainsFunc(set.nodes, func(node *nodeState) bool { return !node.isMember() })
	if isOrdinary || !p.mustKeepRegions(set) {
		return nil
	}
	regions := p.describeRegions(set)
	if countFunc(regions, func(region *regionState) bool { return region.isUsable }) >= DataRegionCount {
		return nil
	}
	slices.SortStableFunc(regions, func(a, b *regionState) int {
		return cmp.Or(
			compareTrueFirst(a.isUsable || a.hasMemberVoter(), b.isUsable || b.hasMemberVoter()),
			cmp.Compare(len(b.voters), len(a.voters)),
			cmp.Compare(countLiveNodes(b.voters), countLiveNodes(a.voters)))
	})
	shape := &outageShape{regions: regions[:DataRegionCount], votersPerRegion: 1}
	if p.policy.CanExpand && shape.canExpand(set) {
		shape.votersPerRegion = expandedVotersPerRegion
	}
	return shape
}

// mustKeepRegions reports whether set and the cluster have enough regions for none to have a majority.
func (p *planner) mustKeepRegions(set *copysetState) bool {
	return len(p.votingRegions) >= DataRegionCount && countRegions(set.nodes) >= DataRegionCount
}

// ListIrreplaceableNodes returns the nodes that are no members, and whose voters could move only by giving a region a majority.
func ListIrreplaceableNodes(nodes []Node) (nodeIDs []meta.NodeID) {
	hasSpace := make(map[meta.Region]bool)
	for _, node := range nodes {
		if node.isMember() && node.hasSpace() {
			hasSpace[node.Record.Region] = true
		}
	}
	if len(hasSpace) >= DataRegionCount || len(ListVotingRegions(nodes)) < DataRegionCount {
		return nil
	}
	for _, node := range nodes {
		if !node.isMember() && !hasSpace[node.Record.Region] {
			nodeIDs = append(nodeIDs, node.Record.ID)
		}
	}
	return nodeIDs
}

// describeRegions returns the regions that have a member, or a node of set.
func (p *planner) describeRegions(set *copysetState) (regions []*regionState) {
	for _, name := range p.votingRegions {
		if members := p.membersByRegion[name]; len(members) > 0 {
			regions = append(regions, &regionState{name: name, members: members})
		}
	}
	for _, node := range set.nodes {
		index := slices.IndexFunc(regions, func(region *regionState) bool { return region.name == node.Record.Region })
		if index < 0 {
			index, regions = len(regions), append(regions, &regionState{name: node.Record.Region})
		}
		regions[index].voters = append(regions[index].voters, node)
	}
	for _, region := range regions {
		region.isUsable = region.checkUsable(set)
	}
	return regions
}

// checkUsable computes isUsable. The nodes of a returning region count only after their stable period. Until then an expanded
// range keeps its copies, and a voter that starts a little later than the others of its region is not replaced.
func (r *regionState) checkUsable(set *copysetState) bool {
	switch {
	case !r.hasMemberVoter():
		return slices.ContainsFunc(r.members, func(node *nodeState) bool { return node.isStable() && node.canJoinCopyset(set.nodes) })
	case len(set.nodes) >= expandedVoterCount:
		return slices.ContainsFunc(r.voters, (*nodeState).isStable)
	}
	return true
}

func (r *regionState) hasMemberVoter() bool {
	return slices.ContainsFunc(r.voters, (*nodeState).isMember)
}

// canExpand reports whether set should have expandedVoterCount voters. It gets them only for a voter that is dead and has no
// replacement in sight. It keeps them while a replacement for one of its other voters is only down.
func (s *outageShape) canExpand(set *copysetState) bool {
	absent, isExpanded := s.regions[DataRegionCount-1], len(set.nodes) >= expandedVoterCount
	isExpected := func(voter *nodeState) bool { return !voter.IsDead || voter.IsRejoining }
	mayRecover := slices.ContainsFunc(absent.voters, isExpected) || slices.ContainsFunc(absent.members, (*nodeState).hasSpace)
	if mayRecover && !isExpanded {
		return false
	}
	canVote := func(node *nodeState) bool {
		return slices.Contains(set.nodes, node) || node.canJoinCopyset(set.nodes) || isExpanded && node.hasSpace()
	}
	return !slices.ContainsFunc(s.regions[:DataRegionCount-1], func(region *regionState) bool {
		return countFunc(region.members, canVote) < expandedVotersPerRegion
	})
}

func (s *outageShape) countVoters() int { return (DataRegionCount-1)*s.votersPerRegion + 1 }

// keepsVoter reports whether a voter stays although its node is no member. s may be nil.
func (s *outageShape) keepsVoter(node *nodeState) bool {
	return s != nil && slices.ContainsFunc(s.regions, func(region *regionState) bool {
		return !region.isUsable && !region.hasMemberVoter() && slices.Contains(region.voters, node) && s.getVoterCount(region) == 1
	})
}

func (s *outageShape) getVoterCount(region *regionState) int {
	if region == s.regions[DataRegionCount-1] {
		return 1
	}
	return s.votersPerRegion
}

// canComplete reports whether adding nodes to partial can give it the shape.
func (s *outageShape) canComplete(partial []*nodeState) bool {
	placedCount := 0
	for _, region := range s.regions {
		isPlaced := func(node *nodeState) bool {
			return node.Record.Region == region.name && (node.isMember() || s.keepsVoter(node))
		}
		placedCount += min(countFunc(partial, isPlaced), s.getVoterCount(region))
	}
	return placedCount == len(partial)
}

// isMetBy is false if s is nil.
func (s *outageShape) isMetBy(nodes []*nodeState) bool {
	return s != nil && len(nodes) == s.countVoters() && s.canComplete(nodes)
}

func countFunc[T any](elements []T, isCounted func(T) bool) (count int) {
	for _, element := range elements {
		if isCounted(element) {
			count++
		}
	}
	return count
}
