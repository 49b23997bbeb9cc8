package placement

import (
	"cmp"
	"fmt"
	"maps"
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

// placeNonVoters gives each range one non-voter in each read-only region, and none elsewhere.
func (p *planner) placeNonVoters() {
	regions := slices.Sorted(maps.Keys(p.readOnlyNodes))
	// One range per group and round uses all senders at once.
	for groups := slices.Clone(p.groups); len(groups) > 0; {
		groups = slices.DeleteFunc(groups, func(group *groupState) bool { return !p.assignNonVoters(group, regions) })
	}
}

// assignNonVoters changes the non-voters of one range of group, and reports whether it did.
// An assignment adds at most one, so that it waits for only one region.
func (p *planner) assignNonVoters(group *groupState, regions []meta.Region) bool {
	isWithinBounds := group.leaseholder.snapshotsSent < group.leaseholder.getAssignmentLimit()/nonVoterBoundDivisor &&
		p.replicaAssignmentCount < maxReplicaAssignments/nonVoterBoundDivisor
	if len(regions)+len(group.nonVoters) == 0 || !isWithinBounds || !p.canSendReplica(group) || !p.isSettled(group) {
		return false
	}
	target := slices.DeleteFunc(slices.Clone(group.nonVoters), func(node *nodeState) bool { return p.isSurplusNonVoter(group, node) })
	isChanged := len(target) < len(group.nonVoters)
	for i := 0; i < len(regions) && !isChanged; i++ {
		current := findBestNonVoter(target, regions[i])
		if next := p.chooseNonVoter(group, p.readOnlyNodes[regions[i]], current); next != nil {
			target, isChanged = append(slices.DeleteFunc(target, func(node *nodeState) bool { return node == current }), next), true
		}
	}
	if isChanged {
		p.addAssignment(group, meta.Assignment{
			RangeID: p.chooseRange(group), Replicas: listNodeIDs(group.copyset.nodes), NonVoters: listNodeIDs(target), Leaseholder: group.key.leaseholder,
		})
	}
	return isChanged
}

// canRepairNonVoters reports whether group has a surplus non-voter, or needs one that a node can take.
func (p *planner) canRepairNonVoters(group *groupState) bool {
	for name, nodes := range p.readOnlyNodes {
		if !canKeepNonVoter(findBestNonVoter(group.nonVoters, name)) && slices.ContainsFunc(nodes, (*nodeState).canTakeNonVoter) {
			return true
		}
	}
	return slices.ContainsFunc(group.nonVoters, func(node *nodeState) bool { return p.isSurplusNonVoter(group, node) })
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

// isSurplusNonVoter reports whether a non-voter of group is removed without a replacement.
// One on a dead node stays until another node can replace it, because a region that was cut off then needs only what it has missed.
func (p *planner) isSurplusNonVoter(group *groupState, node *nodeState) bool {
	isLeaving := node.Record.Membership >= meta.MembershipDecommissioning
	return !node.Record.IsReadOnly || isLeaving && len(p.readOnlyNodes[node.Record.Region]) == 0 ||
		node != findBestNonVoter(group.nonVoters, node.Record.Region)
}

// findBestNonVoter returns the one of nodes that a region keeps after an interrupted move, or nil if it has none.
func findBestNonVoter(nodes []*nodeState, name meta.Region) (best *nodeState) {
	for _, node := range nodes {
		if node.Record.Region == name && (best == nil || node.isActive() && !best.isActive()) {
			best = node
		}
	}
	return best
}

// chooseNonVoter returns the one of a region's nodes that should get a non-voter of a range of group now, or nil.
// current is the node that has it, or nil.
func (p *planner) chooseNonVoter(group *groupState, nodes []*nodeState, current *nodeState) *nodeState {
	evenCount, firstVoter := float64(p.index.rangeCount)/float64(len(nodes)), group.copyset.getFirstVoter()
	isOptional := canKeepNonVoter(current)
	var best *nodeState
	for _, node := range nodes {
		if !node.canTakeNonVoter() || isOptional && !improvesBalance(current.nonVoterCount, node.nonVoterCount, evenCount) {
			continue
		}
		// A node that is filled with the ranges of one voter has no more peers than that voter.
		if best == nil || cmp.Or(
			compareTrueFirst(float64(node.nonVoterCount) < evenCount, float64(best.nonVoterCount) < evenCount),
			compareTrueFirst(node.firstVoters[firstVoter], best.firstVoters[firstVoter]),
			cmp.Compare(node.nonVoterCount, best.nonVoterCount)) < 0 {
			best = node
		}
	}
	if best == nil || best.snapshotsReceived >= best.getAssignmentLimit() {
		return nil
	}
	return best
}

// improvesBalance reports whether to move a non-voter between two nodes. Each move lowers the sum of the squared counts.
func improvesBalance(sourceCount, targetCount int, evenCount float64) bool {
	return sourceCount >= targetCount+2 && float64(sourceCount) > evenCount && float64(targetCount) < evenCount &&
		(isOutsideTolerance(sourceCount, evenCount) || isOutsideTolerance(targetCount, evenCount))
}

func (n *nodeState) canTakeNonVoter() bool {
	return n.Record.IsReadOnly && n.isActive() && n.hasSpace()
}

// getFirstVoter returns the node of the copyset whose region is first by name.
func (c *copysetState) getFirstVoter() *nodeState {
	return slices.MinFunc(c.nodes, func(a, b *nodeState) int { return cmp.Compare(a.Record.Region, b.Record.Region) })
}

// addNonVoters counts non-voters on the node, of rangeCount ranges whose voters are set.
func (n *nodeState) addNonVoters(set *copysetState, rangeCount int) {
	if n.nonVoterCount += rangeCount; n.firstVoters == nil {
		n.firstVoters = make(map[*nodeState]bool)
	}
	n.firstVoters[set.getFirstVoter()] = true
}

// canChangeNonVoters reports whether the non-voters that assignment adds to a range of group should still be added.
func (p *planner) canChangeNonVoters(group *groupState, assignment meta.Assignment) bool {
	return !slices.ContainsFunc(assignment.NonVoters, func(nodeID meta.NodeID) bool {
		node := p.getNode(nodeID)
		return !slices.Contains(group.nonVoters, node) && !node.canTakeNonVoter()
	})
}

// countNonVoterChange counts the non-voters of a range of group at their destinations.
func (p *planner) countNonVoterChange(group *groupState, assignment meta.Assignment) {
	for _, node := range group.nonVoters {
		node.nonVoterCount--
	}
	for _, nodeID := range assignment.NonVoters {
		node := p.getNode(nodeID)
		if node.addNonVoters(group.copyset, 1); !slices.Contains(group.nonVoters, node) {
			node.snapshotsReceived++
		}
	}
}
