package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// ChooseSystemMembers returns the sorted nodes that should vote in the system group: five, or
// three in a cluster of three or four, or all, spread evenly over the regions, and then over their zones and hosts. It returns three
// where five would give one region or zone a majority and three do not. It keeps as many
// of the current voters as it can. current is empty for a new cluster, whose nodes must be
// marked as live.
//
// While a third region has no candidate, one of its voters stays; see outageShape.
// A returning node is added only in place of a voter that cannot stay, so a node that fails again and again changes the group once.
func ChooseSystemMembers(nodes []Node, current []meta.NodeID) []meta.NodeID {
	hasFailed := func(nodeID meta.NodeID) bool {
		return !slices.ContainsFunc(nodes, func(node Node) bool { return node.Record.ID == nodeID && node.isMember() })
	}
	members := chooseMembers(nodes, current, func(node Node) bool { return node.Record.IsLive })
	stableMembers := chooseMembers(nodes, current, func(node Node) bool { return node.isStable() })
	isShrinkAvoidable := len(current) >= MaxSystemVoterCount && len(stableMembers) < len(members)
	if len(stableMembers) >= MinSystemVoterCount && !isShrinkAvoidable && countFunc(stableMembers, hasFailed) <= countFunc(members, hasFailed) {
		return stableMembers
	}
	return members
}

// chooseMembers is ChooseSystemMembers among current and the nodes for which canJoin is true.
func chooseMembers(nodes []Node, current []meta.NodeID, canJoin func(Node) bool) []meta.NodeID {
	var candidates []Node
	for _, node := range nodes {
		if node.isMember() && (canJoin(node) || slices.Contains(current, node.Record.ID)) {
			candidates = append(candidates, node)
		}
	}
	candidates = appendAbsentVoters(candidates, nodes, current)
	// Removing a dead voter without a replacement would tolerate no more failures, and it may return.
	if len(candidates) < max(1, min(MinSystemVoterCount, len(current))) {
		return slices.Sorted(slices.Values(current))
	}
	return spreadMembers(candidates, current)
}

// appendAbsentVoters adds one of current for each region that candidates lack to have DataRegionCount, if the cluster has that many.
func appendAbsentVoters(candidates, nodes []Node, current []meta.NodeID) []Node {
	if len(ListVotingRegions(nodes)) < DataRegionCount {
		return candidates
	}
	var regions []meta.Region
	for _, node := range candidates {
		if !slices.Contains(regions, node.Record.Region) {
			regions = append(regions, node.Record.Region)
		}
	}
	voters := slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return !slices.Contains(current, node.Record.ID) })
	slices.SortStableFunc(voters, func(a, b Node) int {
		return cmp.Or(compareTrueFirst(a.Record.IsLive, b.Record.IsLive), cmp.Compare(a.Record.Membership, b.Record.Membership))
	})
	for _, voter := range voters {
		if len(regions) < DataRegionCount && !slices.Contains(regions, voter.Record.Region) {
			candidates, regions = append(candidates, voter), append(regions, voter.Record.Region)
		}
	}
	return candidates
}

// spreadMembers returns the sorted voters among candidates, which it modifies.
func spreadMembers(candidates []Node, current []meta.NodeID) []meta.NodeID {
	memberCount := MaxSystemVoterCount
	if len(candidates) < MaxSystemVoterCount {
		memberCount = min(MinSystemVoterCount, len(candidates)) // Four voters tolerate no more failures than three.
	}
	var members []meta.NodeID
	countByRegion, countByZone := make(map[meta.Region]int), make(map[meta.ZoneID]int)
	countByHost := make(map[string]int)
	for range memberCount {
		best := slices.MinFunc(candidates, func(a, b Node) int {
			return cmp.Or(
				cmp.Compare(countByRegion[a.Record.Region], countByRegion[b.Record.Region]),
				cmp.Compare(countByZone[a.Record.GetZoneID()], countByZone[b.Record.GetZoneID()]),
				cmp.Compare(countByHost[getHost(a.Record)], countByHost[getHost(b.Record)]),
				compareTrueFirst(slices.Contains(current, a.Record.ID), slices.Contains(current, b.Record.ID)),
				compareTrueFirst(a.isAvailable(), b.isAvailable()),
				cmp.Compare(a.Record.ID, b.Record.ID))
		}).Record
		members = append(members, best.ID)
		countByRegion[best.Region]++
		countByZone[best.GetZoneID()]++
		countByHost[getHost(best)]++
		candidates = slices.DeleteFunc(candidates, func(node Node) bool { return node.Record.ID == best.ID })
	}
	// The first three members are in as many regions and zones as possible.
	if hasAvoidableMajority(countByRegion, len(members)) || hasAvoidableMajority(countByZone, len(members)) {
		members = members[:MinSystemVoterCount]
	}
	slices.Sort(members)
	return members
}

// getHost returns the host of the node's address, or "" if it has none.
func getHost(record meta.NodeRecord) string {
	return record.Address[:max(strings.LastIndexByte(record.Address, ':'), 0)]
}

// hasAvoidableMajority reports whether one of at least DataRegionCount failure domains has most of memberCount.
func hasAvoidableMajority[Domain comparable](countByDomain map[Domain]int, memberCount int) bool {
	return len(countByDomain) >= DataRegionCount && 2*slices.Max(slices.Collect(maps.Values(countByDomain))) > memberCount
}

// CheckDecommission returns an error if decommissioning nodeIDs would leave the ranges with
// fewer replicas, or in fewer regions, than the cluster can give them now.
func CheckDecommission(nodes []Node, nodeIDs ...meta.NodeID) error {
	for _, nodeID := range nodeIDs {
		if !slices.ContainsFunc(nodes, func(node Node) bool { return node.Record.ID == nodeID }) {
			return fmt.Errorf("node %d is not in the cluster", nodeID)
		}
	}
	if !slices.ContainsFunc(nodes, func(node Node) bool { return !node.Record.IsReadOnly && slices.Contains(nodeIDs, node.Record.ID) }) {
		return nil
	}
	var before, after []meta.NodeRecord
	nodeCount := 0
	for _, node := range nodes {
		// Dead and decommissioning nodes count: their replicas need a destination too.
		if node.Record.Membership != meta.MembershipRemoved {
			nodeCount++
		}
		if node.isMember() {
			before = append(before, node.Record)
			if !slices.Contains(nodeIDs, node.Record.ID) {
				after = append(after, node.Record)
			}
		}
	}
	if replicaCount := min(VoterCount, nodeCount); len(after) < replicaCount {
		return fmt.Errorf("decommissioning nodes %v would leave %d nodes for %d replicas of each range; add a node first",
			nodeIDs, len(after), replicaCount)
	}
	expectedCount := min(DataRegionCount, len(groupByRegion(before)))
	if regionCount := len(groupByRegion(after)); regionCount < expectedCount {
		return fmt.Errorf("decommissioning nodes %v would leave %d regions for ranges that are stored in %d; add a node to the region first",
			nodeIDs, regionCount, expectedCount)
	}
	return nil
}

// compareTrueFirst orders true before false.
func compareTrueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return 1
	}
}
