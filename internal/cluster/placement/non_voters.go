package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Assignments of non-voters start only below this fraction of the bounds, so that a slow read-only region delays no repair.
const nonVoterBoundDivisor = 4

// CheckReadOnlyRegion returns an error if the other regions cannot hold all voters, or would no longer survive the loss of one of them.
func CheckReadOnlyRegion(nodes []Node, name meta.Region) error {
	var before, after []meta.NodeRecord
	for _, node := range nodes {
		if node.isMember() {
			if before = append(before, node.Record); node.Record.Region != name {
				after = append(after, node.Record)
			}
		}
	}
	if len(after) < VoterCount {
		return fmt.Errorf("%d nodes outside region %q can vote, expected at least %d; add nodes first", len(after), name, VoterCount)
	}
	if len(groupByRegion(before)) >= DataRegionCount && len(groupByRegion(after)) < DataRegionCount {
		return fmt.Errorf("region %q is one of only %d that vote, so the cluster would no longer survive the loss of a region", name, DataRegionCount)
	}
	return nil
}

// countRequiredNonVoters returns how many non-voters a range of group needs in a region, beside voters.
func (p *planner) countRequiredNonVoters(group *groupState, voters []*nodeState, name meta.Region) int {
	voterCount := countFunc(voters, func(node *nodeState) bool { return node.Record.Region == name && !node.Record.IsReadOnly })
	isReadOnly := len(p.readOnlyNodes[name]) > 0 ||
		slices.ContainsFunc(group.nonVoters, func(node *nodeState) bool { return node.Record.Region == name && node.Record.IsReadOnly })
	if voterCount == 0 && !isReadOnly {
		return 0
	}
	return max(0, p.policy.GetReplicasPerRegion()-voterCount) + group.key.extras.countExtras(name)
}

// hasMemberNonVoters reports whether the ranges of group may need non-voters in the regions that vote.
func (p *planner) hasMemberNonVoters(group *groupState) bool {
	return p.policy.HasStandbys || group.key.extras != nil
}

// listNonVoterRegions returns the regions in which a range of group may need non-voters. The read-only ones come last.
func (p *planner) listNonVoterRegions(group *groupState) []meta.Region {
	if !p.hasMemberNonVoters(group) {
		return p.readOnlyRegions
	}
	return append(slices.DeleteFunc(slices.Clone(p.votingRegions), func(name meta.Region) bool { return !hasRegion(group.copyset.nodes, name) }), p.readOnlyRegions...)
}

// listRegionNodes returns the nodes of a region that are expected to hold replicas.
func (p *planner) listRegionNodes(name meta.Region) []*nodeState {
	if nodes := p.readOnlyNodes[name]; len(nodes) > 0 {
		return nodes
	}
	return p.membersByRegion[name]
}

// placeNonVoters gives each range the non-voters that countRequiredNonVoters asks for, and no others.
func (p *planner) placeNonVoters() {
	// One range per group and round uses all senders at once.
	for groups := slices.Clone(p.groups); len(groups) > 0; {
		groups = slices.DeleteFunc(groups, func(group *groupState) bool { return !p.assignNonVoters(group) })
	}
}

// assignNonVoters changes the non-voters of one range of group, and reports whether it did.
// An assignment adds standbys, or else one non-voter of a read-only region, so that nothing else waits for that region.
func (p *planner) assignNonVoters(group *groupState) bool {
	isWithinBounds := group.leaseholder.snapshotsSent < group.leaseholder.getAssignmentLimit()/nonVoterBoundDivisor &&
		p.replicaAssignmentCount < maxReplicaAssignments/nonVoterBoundDivisor
	regions := p.listNonVoterRegions(group)
	if len(regions)+len(group.nonVoters) == 0 || !isWithinBounds || !p.canSendReplica(group) || !p.isSettled(group) {
		return false
	}
	target := p.dropSurplusNonVoters(group)
	hasSurplus, isChanged := len(target) < len(group.nonVoters), false
	for _, name := range regions {
		if hasSurplus || isChanged && len(p.readOnlyNodes[name]) > 0 {
			break
		}
		if current, next := p.planRegionNonVoter(group, target, name); next != nil {
			target, isChanged = append(slices.DeleteFunc(target, func(node *nodeState) bool { return node == current }), next), true
		}
	}
	if hasSurplus || isChanged {
		p.addAssignment(group, newAssignment(p.chooseRange(group), group.copyset.nodes, target, group.leaseholder))
	}
	return hasSurplus || isChanged
}

// planRegionNonVoter returns the node of a region that should join nonVoters now, or nil, and the one that it replaces, or nil.
func (p *planner) planRegionNonVoter(group *groupState, nonVoters []*nodeState, name meta.Region) (current, next *nodeState) {
	held := selectRegion(nonVoters, name)
	if len(held) < p.countRequiredNonVoters(group, group.copyset.nodes, name) {
		return nil, p.chooseNonVoter(group, nonVoters, name, nil)
	}
	for _, current := range held {
		if next := p.chooseNonVoter(group, nonVoters, name, current); next != nil {
			return current, next
		}
	}
	return nil, nil
}

// canRepairNonVoters reports whether group has a surplus non-voter, or needs one that a node can take.
func (p *planner) canRepairNonVoters(group *groupState) bool {
	replicas := group.listReplicas()
	canAdd := func(node *nodeState) bool { return p.canTakeNonVoter(group, node) && !slices.Contains(replicas, node) }
	for _, name := range p.listNonVoterRegions(group) {
		keptCount := countFunc(selectRegion(group.nonVoters, name), canKeepNonVoter)
		if keptCount < p.countRequiredNonVoters(group, group.copyset.nodes, name) && slices.ContainsFunc(p.listRegionNodes(name), canAdd) {
			return true
		}
	}
	return len(p.dropSurplusNonVoters(group)) < len(group.nonVoters)
}

// canKeepNonVoter reports whether only balancing would move a non-voter from node, which may be nil.
func canKeepNonVoter(node *nodeState) bool {
	return node != nil && node.isStaying() && !node.hasExcessReplicas()
}

// isSettled reports whether the voters and the leases of group can stay where they are. Moving those has priority over non-voters.
func (p *planner) isSettled(group *groupState) bool {
	set := group.copyset
	areVotersPlaced := set.isValid && p.isPreferenceMet(group, set.nodes) || !p.canReplaceVoter(group)
	return areVotersPlaced && (len(set.nodes) == VoterCount || set.outage.isMetBy(set.nodes)) && !group.hasMisplacedLease()
}

// canReplaceVoter reports whether group needs a repair, and some other node can take one of its voters.
func (p *planner) canReplaceVoter(group *groupState) bool {
	voters := group.copyset.nodes
	return p.needsRepair(group) && slices.ContainsFunc(p.members, func(node *nodeState) bool {
		return !slices.Contains(voters, node) && node.canJoinCopyset(voters)
	})
}

// dropSurplusNonVoters returns the non-voters of group, except those that are removed without a replacement.
// One on a dead node stays while its region is absent, because that then needs only what it has missed.
func (p *planner) dropSurplusNonVoters(group *groupState) (kept []*nodeState) {
	replicas, ranked := group.listReplicas(), slices.Clone(group.nonVoters)
	slices.SortStableFunc(ranked, func(a, b *nodeState) int {
		return cmp.Or(compareTrueFirst(a.isActive(), b.isActive()),
			compareTrueFirst(slices.Contains(group.home.nodes, a), slices.Contains(group.home.nodes, b)),
			compareTrueFirst(slices.Contains(group.home.standbys, a), slices.Contains(group.home.standbys, b)),
			compareTrueFirst(hasOwnZone(a, replicas), hasOwnZone(b, replicas)))
	})
	for _, node := range ranked {
		name := node.Record.Region
		isLeaving := node.Record.Membership >= meta.MembershipDecommissioning ||
			node.IsDead && slices.ContainsFunc(selectRegion(replicas, name), (*nodeState).isRunningStably)
		isIrreplaceable := isLeaving && len(subtractNodes(p.listRegionNodes(name), replicas)) == 0
		if !isIrreplaceable && len(selectRegion(kept, name)) < p.countRequiredNonVoters(group, group.copyset.nodes, name) {
			kept = append(kept, node)
		}
	}
	return kept
}

// listRemainingNonVoters returns the non-voters of a range of group whose voters move to target.
// An outgoing voter stays as a standby if its region would otherwise need a copy for one.
func (p *planner) listRemainingNonVoters(group *groupState, target []*nodeState) []*nodeState {
	nonVoters := subtractNodes(group.nonVoters, target)
	for _, node := range subtractNodes(group.copyset.nodes, target) {
		name := node.Record.Region
		canStay := p.policy.HasStandbys && node.Record.Membership < meta.MembershipDecommissioning && !node.Record.IsReadOnly && !node.hasExcessReplicas()
		if canStay && len(selectRegion(nonVoters, name)) < p.countRequiredNonVoters(group, target, name) {
			nonVoters = append(nonVoters, node)
		}
	}
	return nonVoters
}

// hasOwnZone reports whether no other of nodes is in the zone of node.
func hasOwnZone(node *nodeState, nodes []*nodeState) bool {
	return node.Record.Zone == "" ||
		!slices.ContainsFunc(nodes, func(other *nodeState) bool {
			return other != node && other.Record.GetZoneID() == node.Record.GetZoneID()
		})
}

// nonVoterCandidate describes a node that can take a non-voter of a range. The fields are in order of importance.
type nonVoterCandidate struct {
	node       *nodeState
	hasOwnZone bool
	// isPreferred is true if the choice keeps the peers few in the long run, and the node is below its share.
	isPreferred bool
	// cost is in the units of costs.go.
	cost float64
}

func compareCandidates(a, b nonVoterCandidate) int {
	return cmp.Or(compareTrueFirst(a.hasOwnZone, b.hasOwnZone), compareTrueFirst(a.isPreferred, b.isPreferred), cmp.Compare(a.cost, b.cost))
}

// chooseNonVoter returns the node of a region that should join nonVoters of a range of group now, or nil.
// current is the one that it would replace, or nil.
func (p *planner) chooseNonVoter(group *groupState, nonVoters []*nodeState, name meta.Region, current *nodeState) *nodeState {
	nodes, evenCount := p.listRegionNodes(name), p.getEvenNonVoterCount(name)
	others := slices.DeleteFunc(slices.Concat(group.copyset.nodes, nonVoters), func(node *nodeState) bool { return node == current })
	isOptional := canKeepNonVoter(current)
	if isOptional && !p.mayImproveNonVoter(group, current, others) {
		return nil
	}
	var best nonVoterCandidate
	members := selectMembers(others)
	isExtra := group.key.extras.countExtras(name) > 0 && len(selectRegion(others, name)) >= p.policy.GetReplicasPerRegion()
	for _, node := range nodes {
		if node == current || !p.canTakeNonVoter(group, node) || slices.Contains(others, node) {
			continue
		}
		candidate := nonVoterCandidate{node: node, hasOwnZone: hasOwnZone(node, others), cost: (float64(node.nonVoterCount) + 0.5) / evenCount}
		if isOptional && cmp.Or(compareTrueFirst(candidate.hasOwnZone, hasOwnZone(current, others)),
			compareTrueFirst(improvesBalance(current.nonVoterCount, node.nonVoterCount, evenCount), false)) >= 0 {
			continue
		}
		switch {
		case isExtra && node.isMember() && !isWithinPeerLimits(append(members, node)):
			continue
		case isExtra:
			candidate.hasOwnZone, candidate.cost = true, float64(node.Load.Reads.Total)
		case node.Record.IsReadOnly:
			// A node that is filled with the ranges of one voter has no more peers than that voter.
			candidate.isPreferred = float64(node.nonVoterCount) < evenCount && node.firstVoters[group.copyset.getFirstVoter()]
		case isOptional && candidate.hasOwnZone == hasOwnZone(current, others) && !isWithinPeerLimits(append(members, node)):
			continue
		default:
			candidate.isPreferred = !isOptional && candidate.cost < 1+tolerance && p.isPreferredStandby(group.home, node)
			candidate.cost = node.getStandbyCost() + getPeerCost(append(members, node))
		}
		if best.node == nil || compareCandidates(candidate, best) < 0 {
			best = candidate
		}
	}
	if best.node == nil || best.node.snapshotsReceived >= best.node.getAssignmentLimit() {
		return nil
	}
	if isOptional && current.isMember() && best.hasOwnZone == hasOwnZone(current, others) && best.cost+copyCost >= current.getStandbyRemovalGain() {
		return nil
	}
	return best.node
}

// mayImproveNonVoter reports whether another node may be better than current for a non-voter of group, beside the replicas on others.
func (p *planner) mayImproveNonVoter(group *groupState, current *nodeState, others []*nodeState) bool {
	if !group.hasUnpinnedRange() || !current.Record.IsReadOnly && (group.isAwayFromHome() || !group.copyset.isValid || group.isRetiring) {
		return false
	}
	return float64(current.nonVoterCount) > p.getEvenNonVoterCount(current.Record.Region) || !hasOwnZone(current, others)
}

// getEvenNonVoterCount returns a node's share of the non-voters that a region needs.
func (p *planner) getEvenNonVoterCount(name meta.Region) float64 {
	if nodes := p.readOnlyNodes[name]; len(nodes) > 0 {
		return float64(p.policy.GetReplicasPerRegion()*p.index.rangeCount) / float64(len(nodes))
	}
	if p.standbyCounts == nil {
		p.countStandbys()
	}
	return float64(p.standbyCounts[name]) / float64(len(p.membersByRegion[name]))
}

// improvesBalance reports whether to move a non-voter between two nodes. Each move lowers the sum of the squared counts.
func improvesBalance(sourceCount, targetCount int, evenCount float64) bool {
	return sourceCount >= targetCount+2 && float64(sourceCount) > evenCount && float64(targetCount) < evenCount &&
		(isOutsideTolerance(sourceCount, evenCount) || isOutsideTolerance(targetCount, evenCount))
}

// canTakeNonVoter omits a returning member. The nodes of a region start at different moments, and the first would get the standbys of the others.
func (p *planner) canTakeNonVoter(group *groupState, node *nodeState) bool {
	return node.isActive() && node.hasSpace() && (node.Record.IsReadOnly || p.hasMemberNonVoters(group) && !node.IsReturning)
}

// getFirstVoter returns the node of the copyset whose region is first by name.
func (c *copysetState) getFirstVoter() *nodeState {
	return slices.MinFunc(c.nodes, func(a, b *nodeState) int { return cmp.Compare(a.Record.Region, b.Record.Region) })
}

// addNonVoters counts delta ranges whose home is the copyset at those of their replicas that it lacks.
func (c *copysetState) addNonVoters(replicas []*nodeState, delta int) {
	for _, node := range replicas {
		if slices.Contains(c.nodes, node) {
			continue
		}
		if node.nonVoterCount += delta; node.Record.IsReadOnly {
			if node.firstVoters == nil {
				node.firstVoters = make(map[*nodeState]bool)
			}
			node.firstVoters[c.getFirstVoter()] = true
		}
	}
}

// canChangeNonVoters reports whether the non-voters that assignment adds to a range of group should still be added.
func (p *planner) canChangeNonVoters(group *groupState, assignment meta.Assignment) bool {
	return !slices.ContainsFunc(assignment.NonVoters, func(nodeID meta.NodeID) bool {
		node := p.getNode(nodeID)
		hasReplica := slices.Contains(group.nonVoters, node) || p.policy.HasStandbys && slices.Contains(group.copyset.nodes, node)
		return !hasReplica && !p.canTakeNonVoter(group, node)
	})
}
