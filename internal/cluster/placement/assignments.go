package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// isAssignmentPending reports whether an assignment for a range of group is unfinished, and can still finish.
func (p *planner) isAssignmentPending(group *groupState, assignment meta.Assignment) bool {
	leaseholder := p.getNode(assignment.Leaseholder)
	if _, hasAssignment := p.assignedLeaseholders[assignment.RangeID]; hasAssignment || !group.canCommit(assignment.RangeID) || !leaseholder.isAvailable() {
		return false
	}
	if len(assignment.Replicas) == 0 {
		return leaseholder != group.leaseholder && p.canHoldLease(group, leaseholder) && !p.needsRepair(group)
	}
	target := p.getCopyset(meta.NewVoterSet(assignment.Replicas))
	if group.hasReplicasOf(assignment) && leaseholder == group.leaseholder || !p.canChangeNonVoters(group, assignment) {
		return false
	}
	if promoted := p.planPromotion(group); promoted != nil {
		return assignment.Leaseholder == group.key.leaseholder && target == p.getCopyset(meta.NewVoterSet(listNodeIDs(promoted)))
	}
	if p.isRoleChange(group, assignment) && len(group.copyset.nodes)%2 == 0 {
		// The range is between the two commits of a swap, an expansion or a shrink.
		return !slices.ContainsFunc(subtractNodes(target.nodes, group.copyset.nodes), func(node *nodeState) bool { return !node.canBePromoted() })
	}
	if target == group.copyset && len(target.nodes) <= VoterCount && !p.canReplaceVoter(group) {
		return true // It changes only non-voters.
	}
	return p.isAcceptableTarget(group, target) && !slices.ContainsFunc(subtractNodes(target.nodes, group.copyset.nodes), func(node *nodeState) bool {
		return !node.canJoinCopyset(group.copyset.nodes) && (!node.canBePromoted() || !slices.Contains(group.nonVoters, node))
	})
}

// isAcceptableTarget reports whether the voters of a range of group may move to target.
func (p *planner) isAcceptableTarget(group *groupState, target *copysetState) bool {
	if outage := group.copyset.outage; outage != nil {
		return outage.isMetBy(target.nodes)
	}
	return target.isValid ||
		len(target.nodes) == p.replicaCount && countFunc(target.nodes, (*nodeState).isMember) == p.replicaCount && p.canOmitRegion(group)
}

func (g *groupState) hasReplicasOf(assignment meta.Assignment) bool {
	return meta.NewVoterSet(assignment.Replicas) == g.key.voters && meta.NewVoterSet(assignment.NonVoters) == g.key.nonVoters && !g.key.hasLearner
}

// keepAssignment adds a pending assignment. Once its replicas have moved, it counts toward the bounds of lease assignments:
// a new node takes no lease until it is ready, which it is only with all its replicas.
func (p *planner) keepAssignment(group *groupState, assignment meta.Assignment) {
	if len(assignment.Replicas) == 0 || !group.hasReplicasOf(assignment) {
		p.addAssignment(group, assignment)
	} else if leaseholder := p.getNode(assignment.Leaseholder); p.canTransferLease(group.leaseholder, leaseholder) {
		p.assignLease(group, assignment.RangeID, leaseholder)
	}
}

// addAssignment appends an assignment for a range of group, and counts the range at its destination.
func (p *planner) addAssignment(group *groupState, assignment meta.Assignment) {
	leaseholder := p.getNode(assignment.Leaseholder)
	p.assignments = append(p.assignments, assignment)
	p.assignedLeaseholders[assignment.RangeID] = leaseholder
	group.freeCount--
	group.leaseholder.leaseCount--
	leaseholder.leaseCount++
	if len(assignment.Replicas) == 0 {
		p.leaseAssignmentCount++
		group.leaseholder.leaseAssignmentCount++
		leaseholder.leaseAssignmentCount++
		return
	}
	if p.isRoleChange(group, assignment) {
		p.roleChangeCount++
		group.leaseholder.roleChangeCount++
	} else {
		p.replicaAssignmentCount++
		group.leaseholder.snapshotsSent++
		p.movingLowDiskCount = max(p.movingLowDiskCount, group.copyset.countLowDisks())
	}
	previous, next := group.listReplicas(), p.listAssignedNodes(assignment)
	isCopied := false
	for _, node := range next {
		if !slices.Contains(previous, node) {
			node.snapshotsReceived, isCopied = node.snapshotsReceived+1, true
		}
	}
	home := p.findNextHome(group, p.getCopyset(meta.NewVoterSet(assignment.Replicas)), next)
	p.addRanges(group, home, next, 1)
	p.addRanges(group, group.home, previous, -1)
	if p.policy.HasStandbys && home.standbys == nil && home != group.home && group.key.extras == nil {
		home.standbys = selectMembers(subtractNodes(next, home.nodes))
	}
	if home != group.home || isCopied {
		peers := p.selectPeers(group, home, next)
		addContacts(p.selectPeers(group, group.home, previous), peers)
		addContacts(peers, peers)
	}
}

func (p *planner) listAssignedNodes(assignment meta.Assignment) []*nodeState {
	return p.getNodes(slices.Concat(assignment.Replicas, assignment.NonVoters))
}

// canGrow reports whether the node may get more replicas.
func (n *nodeState) canGrow() bool {
	return n.isAvailable() && n.hasSpace()
}

// canJoinCopyset is canGrow for a range on source. A drained node takes a replica that the range needs,
// and a scarce disk takes one of a range that has never had enough voters.
func (n *nodeState) canJoinCopyset(source []*nodeState) bool {
	switch {
	case n.canGrow():
		return true
	case !n.isMember() || !n.Record.IsLive || n.Load.IsDiskLow:
		return false
	}
	return len(source) < meta.MinRedundantVoterCount || n.hasSpace() && slices.ContainsFunc(source, func(node *nodeState) bool { return !node.isMember() })
}

func (n *Node) hasSpace() bool { return !n.Load.IsDiskLow && !n.Load.IsBelowPlacementReserve }

// hasExcessReplicas reports whether the node's disk stays low after all assignments so far.
func (n *nodeState) hasExcessReplicas() bool {
	return n.Load.IsDiskLow && n.replicaCount+n.nonVoterCount > n.Load.KeptReplicaCount
}

// acceptsLeases reports whether the node may get more leases. A degraded node sheds its own.
func (n *nodeState) acceptsLeases() bool {
	return n.isAvailable() && !n.Load.IsDiskLow && !n.Load.IsDegraded
}

// getAssignmentLimit bounds the replica assignments that the node receives, and separately those that it sends.
func (n *Node) getAssignmentLimit() int {
	return min(max(n.FinishedAssignmentCount, minReplicaAssignmentsPerNode), maxReplicaAssignmentsPerNode)
}

// canReceiveReplica reports whether the node may be the destination of one more replica assignment.
func (n *nodeState) canReceiveReplica() bool {
	return n.canGrow() && n.snapshotsReceived < n.getAssignmentLimit()
}

// canMoveRange reports whether the nodes involved allow one more replica assignment from source to target.
func canMoveRange(source, target []*nodeState) bool {
	for _, node := range target {
		canReceive := node.canJoinCopyset(source) && node.snapshotsReceived < node.getAssignmentLimit()
		if !canReceive && !slices.Contains(source, node) {
			return false
		}
	}
	return canAddContacts(source, target)
}

// canSendReplica reports whether a range of group may get a replica assignment.
func (p *planner) canSendReplica(group *groupState) bool {
	return p.canChangeRoles(group) &&
		group.leaseholder.snapshotsSent < group.leaseholder.getAssignmentLimit() && p.replicaAssignmentCount < maxReplicaAssignments
}

// canTransferLease reports whether the bounds allow one more lease assignment between the nodes.
func (p *planner) canTransferLease(from, to *nodeState) bool {
	return max(from.leaseAssignmentCount, to.leaseAssignmentCount) < maxLeaseAssignmentsPerNode && p.leaseAssignmentCount < maxLeaseAssignments
}

// assignReplicas moves the voters of one range of group to target, and the rest to nonVoters. It does nothing, and returns false,
// if no node of target can hold the lease.
func (p *planner) assignReplicas(group *groupState, target, nonVoters []*nodeState) bool {
	leaseholder := chooseLeaseholder(group, target)
	if !leaseholder.isAvailable() {
		return false
	}
	p.addAssignment(group, newAssignment(p.chooseRange(group), target, nonVoters, leaseholder))
	return true
}

func newAssignment(rangeID meta.RangeID, voters, nonVoters []*nodeState, leaseholder *nodeState) meta.Assignment {
	return meta.Assignment{RangeID: rangeID, Replicas: listNodeIDs(voters), NonVoters: listNodeIDs(nonVoters), Leaseholder: leaseholder.Record.ID}
}

// assignLease moves the lease of a range of group to another of its voters.
func (p *planner) assignLease(group *groupState, rangeID meta.RangeID, leaseholder *nodeState) {
	p.addAssignment(group, meta.Assignment{RangeID: rangeID, Leaseholder: leaseholder.Record.ID})
}

// chooseLeaseholder returns the best of nodes for the lease of a range of group.
func chooseLeaseholder(group *groupState, nodes []*nodeState) *nodeState {
	countOtherLeases := func(node *nodeState) int {
		if node == group.leaseholder {
			return node.leaseCount - 1
		}
		return node.leaseCount
	}
	return slices.MinFunc(nodes, func(a, b *nodeState) int {
		return cmp.Or(
			compareTrueFirst(a.isAvailable(), b.isAvailable()),
			compareTrueFirst(a.acceptsLeases(), b.acceptsLeases()),
			compareTrueFirst(a.Record.Region == group.key.preferredRegion, b.Record.Region == group.key.preferredRegion),
			cmp.Compare(countOtherLeases(a), countOtherLeases(b)),
			compareTrueFirst(a == group.leaseholder, b == group.leaseholder))
	})
}

// chooseRange returns a range of group that has no assignment: if possible one that is not pinned, and then the least hot.
// Successive choices are spread over the group, because adjacent ranges tend to be busy together.
func (p *planner) chooseRange(group *groupState) meta.RangeID {
	seed := float64(group.freeCount) + float64(group.ranges[len(group.ranges)-1])
	start := int(math.Mod(seed*math.Phi, 1) * float64(len(group.ranges)))
	var best meta.RangeID
	for i := range group.ranges {
		rangeID := group.ranges[(start+i)%len(group.ranges)]
		if _, hasAssignment := p.assignedLeaseholders[rangeID]; hasAssignment {
			continue
		}
		if p.hotRanges[rangeID] == 0 && !p.index.isPinned(rangeID) {
			return rangeID
		}
		if best == 0 || cmp.Or(compareTrueFirst(p.index.isPinned(best), p.index.isPinned(rangeID)), cmp.Compare(p.hotRanges[rangeID], p.hotRanges[best])) < 0 {
			best = rangeID
		}
	}
	return best
}
