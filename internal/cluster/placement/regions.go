package placement

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// spareReplicaCount is the evenReplicaCount of a node in a spare region. It is so low that every other node is a cheaper
// destination, and that a replica leaves as soon as it can.
const spareReplicaCount = 1e-6

// findSpareRegions returns the regions with a member, except the DataRegionCount oldest. Each of those stores every range,
// so a spare region could get a replica only by taking it from one of them. It does for a lease preference, or for a repair without another destination.
//
// A region is as old as its first node since it last had none, even if that has been removed. meta.DefaultRegion counts as the newest.
// The regions of init have no order of age, so one of a single node is a spare if DataRegionCount of them have several: its name may be mistyped.
func findSpareRegions(nodes []Node) []meta.Region {
	firstIDs := make(map[meta.Region]meta.NodeID)
	nodeCounts := make(map[meta.Region]int)
	hasJoined := make(map[meta.Region]bool)
	var names []meta.Region
	for _, node := range nodes {
		name := node.Record.Region
		if node.Record.StartsRegion {
			firstIDs[name], hasJoined[name] = max(firstIDs[name], node.Record.ID), true
		} else if !hasJoined[name] {
			firstIDs[name] = min(cmp.Or(firstIDs[name], node.Record.ID), node.Record.ID)
		}
		if node.Record.Membership != meta.MembershipRemoved {
			nodeCounts[name]++
		}
		if node.isMember() && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	multiNodeNames := slices.DeleteFunc(slices.Clone(names), func(name meta.Region) bool {
		return nodeCounts[name] == 1 || name == meta.DefaultRegion || hasJoined[name]
	})
	isPreferred := func(name meta.Region) bool {
		return name != meta.DefaultRegion && (nodeCounts[name] > 1 || len(multiNodeNames) < DataRegionCount)
	}
	slices.SortFunc(names, func(a, b meta.Region) int {
		return cmp.Or(compareTrueFirst(isPreferred(a), isPreferred(b)), cmp.Compare(firstIDs[a], firstIDs[b]))
	})
	return names[min(DataRegionCount, len(names)):]
}

// ListVotingRegions returns the regions that hold voters, or will again when their dead nodes return.
// Only an operator's decommission of all its nodes, or making it read-only, removes a region from the list.
func ListVotingRegions(nodes []Node) (names []meta.Region) {
	for _, node := range nodes {
		isStaying := node.Record.Membership < meta.MembershipDecommissioning || node.IsRejoining
		if isStaying && !node.Record.IsReadOnly && !slices.Contains(names, node.Record.Region) {
			names = append(names, node.Record.Region)
		}
	}
	return names
}

// ListSpareRegions returns the regions that get no share of the replicas while none of records is dead.
func ListSpareRegions(records []meta.NodeRecord) []meta.Region {
	nodes := make([]Node, len(records))
	for i, record := range records {
		nodes[i].Record = record
	}
	return findSpareRegions(nodes)
}
