package placement

import (
	"cmp"
	"math"
	"slices"
)

// batchSize ranges follow one search for a destination, which divides the cost of searching.
const batchSize = 8

// drainedNodeCost puts a drained node after every other destination of a repair, except those in a spare region.
const drainedNodeCost = 0.01 / spareReplicaCount

// sharedZoneCost puts the second voter of a region in another zone than the first, whatever the balance.
const sharedZoneCost = drainedNodeCost / 10

// needsRepair reports whether the ranges of group must change their replicas. With too few
// members to replace a dead node, its replicas stay: the node may still return.
func (p *planner) needsRepair(group *groupState) bool {
	set := group.copyset
	if set.outage != nil {
		return !set.outage.isMetBy(set.nodes) || group.key.hasLearner
	}
	if p.replicaCount < min(VoterCount, len(set.nodes)) {
		return false
	}
	return !set.isValid || group.key.hasLearner || !p.isPreferenceMet(group, set.nodes)
}

// isPreferenceMet reports whether nodes include the region that group prefers for its leases,
// if it prefers one that has a member.
func (p *planner) isPreferenceMet(group *groupState, nodes []*nodeState) bool {
	name := group.key.preferredRegion
	return name == "" || hasRegion(nodes, name) || len(p.membersByRegion[name]) == 0
}

// repairRanges gives valid copysets to the ranges that need them, those with the fewest live voters first.
func (p *planner) repairRanges() {
	var groupsByLiveCount [][]*groupState
	for _, group := range p.groups {
		if p.needsRepair(group) {
			liveCount := countLiveNodes(group.copyset.nodes)
			for len(groupsByLiveCount) <= liveCount {
				groupsByLiveCount = append(groupsByLiveCount, nil)
			}
			groupsByLiveCount[liveCount] = append(groupsByLiveCount[liveCount], group)
		}
	}
	for _, groups := range groupsByLiveCount {
		// One batch per group and round uses all senders at once.
		// A later plan has only a few assignments to give, so the senders with the fewest come first.
		slices.SortStableFunc(groups, func(a, b *groupState) int {
			return cmp.Compare(a.leaseholder.snapshotsSent, b.leaseholder.snapshotsSent)
		})
		for len(groups) > 0 {
			groups = slices.DeleteFunc(groups, func(group *groupState) bool { return !p.repairBatch(group) })
		}
	}
}

// repairBatch adds assignments that repair some ranges of group, and reports whether it could.
func (p *planner) repairBatch(group *groupState) bool {
	return p.canSendReplica(group) && p.completeBatch(group, p.chooseSurvivors(group))
}

// relieveFullNodes replaces the replicas on nodes with a low disk, where another node can take their role.
// It goes on until the node has no excess, or reports space, which it then keeps from being refilled.
// The other nodes may lack the space for all those replicas, so the ranges with the most low disks go first.
func (p *planner) relieveFullNodes() {
	for lowCount := VoterCount; lowCount >= max(1, p.movingLowDiskCount); lowCount-- {
		for _, node := range p.members {
			if node.hasExcessReplicas() {
				p.relieveNode(node, lowCount)
			}
		}
	}
}

// relieveNode moves the replicas of node whose ranges have lowCount low disks.
func (p *planner) relieveNode(node *nodeState, lowCount int) {
	var groups []*groupState
	for _, set := range node.copysets {
		if set.countLowDisks() == lowCount {
			groups = append(groups, set.groups...)
		}
	}
	for len(groups) > 0 {
		groups = slices.DeleteFunc(groups, func(group *groupState) bool {
			others := slices.DeleteFunc(slices.Clone(group.copyset.nodes), func(other *nodeState) bool { return other == node })
			isPlaced := group.copyset.isValid || group.copyset.outage != nil
			return !node.hasExcessReplicas() || p.needsRepair(group) || !isPlaced || !p.canSendReplica(group) || !p.completeBatch(group, others)
		})
	}
}

func (c *copysetState) countLowDisks() int {
	lowCount := 0
	for _, node := range c.nodes {
		if node.Load.IsDiskLow && node.isMember() {
			lowCount++
		}
	}
	return min(lowCount, VoterCount)
}

// completeBatch assigns some ranges of group to target and enough further nodes, and reports whether it could.
func (p *planner) completeBatch(group *groupState, target []*nodeState) bool {
	for len(target) < p.countTargetVoters(group) {
		node := p.chooseReplacement(group, target)
		if node == nil {
			return false
		}
		target = append(target, node)
	}
	// A batch must be small beside a node's share, or it would unbalance a small cluster.
	rangeCount := min(batchSize, 1+int(tolerance*target[len(target)-1].evenReplicaCount/2))
	for i := range rangeCount {
		if !p.canSendReplica(group) || !canMoveRange(group.copyset.nodes, target) || !p.assignReplicas(group, target, p.listRemainingNonVoters(group, target)) {
			return i > 0
		}
	}
	return true
}

func (p *planner) countTargetVoters(group *groupState) int {
	if outage := group.copyset.outage; outage != nil {
		return outage.countVoters()
	}
	return p.replicaCount
}

// chooseSurvivors returns the largest and cheapest subset of the voters of group that is part of a valid copyset.
// An expanded range prefers its former voters, which restores the balance and the peers without a further copy.
func (p *planner) chooseSurvivors(group *groupState) []*nodeState {
	var best []*nodeState
	bestCost, addedVoters := 0.0, group.key.addedVoters.ListNodes()
	isPreferred := func(node *nodeState) bool { return !slices.Contains(addedVoters, node.Record.ID) }
	if group.isAwayFromHome() {
		isPreferred = func(node *nodeState) bool { return slices.Contains(group.home.nodes, node) }
	}
	for mask := 1; mask < 1<<len(group.copyset.nodes); mask++ {
		var subset []*nodeState
		cost := 0.0
		for i, node := range group.copyset.nodes {
			switch {
			case mask&(1<<i) == 0:
			case node.isMember():
				subset, cost = append(subset, node), cost+node.getAdditionCost()
			case group.copyset.outage.keepsVoter(node):
				subset = append(subset, node)
			}
		}
		if p.canComplete(group, subset) && cmp.Or(
			cmp.Compare(len(subset), len(best)),
			cmp.Compare(countLiveNodes(subset), countLiveNodes(best)),
			cmp.Compare(countFunc(subset, isPreferred), countFunc(best, isPreferred)),
			cmp.Compare(bestCost, cost)) > 0 {
			best, bestCost = subset, cost
		}
	}
	return best
}

// chooseReplacement returns the cheapest node to add to partial that can take a range now.
// It returns nil if there is none, or if a much cheaper node is only busy with other assignments.
func (p *planner) chooseReplacement(group *groupState, partial []*nodeState) *nodeState {
	var best *nodeState
	bestCost, minCost := math.Inf(1), math.Inf(1)
	candidate, standbys := append(slices.Clone(partial), nil), selectMembers(group.nonVoters)
	keepsRegions := func(node *nodeState) bool {
		candidate[len(partial)] = node
		return p.canComplete(group, candidate)
	}
	// If a region has a majority anyway, a third copy anywhere is better than none. It moves on once its own region has space.
	isAnyRegionAllowed := p.canOmitRegion(group) && !slices.ContainsFunc(p.members, func(node *nodeState) bool {
		return node.hasSpace() && !slices.Contains(partial, node) && keepsRegions(node)
	})
	for _, node := range p.members {
		if !node.canJoinCopyset(group.copyset.nodes) || node.getAdditionCost() >= bestCost || slices.Contains(partial, node) || !keepsRegions(node) && !isAnyRegionAllowed {
			continue
		}
		cost := node.getAdditionCost() + getPeerCost(append(subtractNodes(standbys, candidate), candidate...))
		if !node.isAvailable() {
			cost += drainedNodeCost
		}
		if group.copyset.outage != nil && countZones(candidate) == countZones(partial) {
			cost += sharedZoneCost
		}
		minCost = min(minCost, cost)
		if cost < bestCost && canMoveRange(group.copyset.nodes, candidate) {
			best, bestCost = node, cost
		}
	}
	if bestCost > minCost+tolerance/2 {
		return nil
	}
	return best
}

// canOmitRegion reports whether the ranges of group may be assigned to too few regions: to replace
// a voter that will not return, or to remove the learner that such a swap has left.
func (p *planner) canOmitRegion(group *groupState) bool {
	if p.mustKeepRegions(group.copyset) {
		return false
	}
	leaving := slices.DeleteFunc(slices.Clone(group.copyset.nodes), (*nodeState).isMember)
	if len(leaving) == 0 {
		return group.key.hasLearner && !group.copyset.isValid
	}
	return countLiveNodes(leaving) < len(leaving)
}

// canComplete reports whether adding members to partial can make it a valid copyset for group.
func (p *planner) canComplete(group *groupState, partial []*nodeState) bool {
	if outage := group.copyset.outage; outage != nil {
		return outage.canComplete(partial)
	}
	missingRegionCount := p.regionCount - countRegions(partial)
	if !p.isPreferenceMet(group, partial) {
		missingRegionCount = max(1, missingRegionCount)
	}
	return len(partial)+max(0, missingRegionCount, p.zoneCount-countZones(partial)) <= p.replicaCount
}
