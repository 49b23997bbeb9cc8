package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// leaveJointConfiguration demotes the outgoing voter, if any. If that one leads, it passes the lease on.
func (mv *replicaMover) leaveJointConfiguration(r *localReplica) {
	mv.scheduler.wakeAfter(r, retransmitTimeout)
	if !mv.availability.canProposeControl(r) {
		return
	}
	next := r.state.Descriptor.CloneNextVersion()
	if self, _ := next.FindReplica(r.group.GetID()); !next.IsNewVoter(self) {
		switch successor := mv.peers.chooseSuccessor(r, func(meta.NodeID) bool { return true }); {
		case successor == nil:
		case r.assignment != nil && mv.now < r.assignment.expiresAt:
			mv.passAssignment(r, successor.Replica)
		default:
			mv.leases.startTransfer(r, successor.Replica, nil)
		}
		return
	}
	for i, member := range next.Replicas {
		if member.IsVoter() && !next.IsNewVoter(member) {
			next.Replicas[i].Role = r.getDemotedRole(member.NodeID)
		}
	}
	next.Incoming, next.Outgoing = 0, 0
	mv.proposeDescriptor(r, next)
}

// getDemotedRole keeps a voter readable if the assignment makes it a non-voter. It may be down, and a learner would first have to catch up.
func (r *localReplica) getDemotedRole(nodeID meta.NodeID) meta.ReplicaRole {
	if r.assignment != nil && slices.Contains(r.assignment.NonVoters, nodeID) {
		return meta.RoleNonVoter
	}
	return meta.RoleLearner
}

// planReplicaChange returns the next descriptor on the way to the replicas of assignment, this one aside.
// Without one, isBlocked says whether there is a step that must wait. No change of the voters waits for a non-voter.
func (mv *replicaMover) planReplicaChange(r *localReplica, assignment meta.Assignment) (next *meta.Descriptor, isBlocked bool) {
	if next, isBlocked = mv.planVoterChange(r, assignment.Replicas, assignment.NonVoters); next != nil || isBlocked {
		return next, isBlocked
	}
	return mv.planNonVoterChange(r, assignment.NonVoters)
}

// planVoterChange is planReplicaChange for voters on exactly targets. It leaves the learners on nonVoters as they are.
//
// A voter is demoted before it is removed. Raft changes its quorum only at apply, so others may still
// need that vote; the entry that removes the learner tells a majority, durably, of the demotion.
func (mv *replicaMover) planVoterChange(r *localReplica, targets, nonVoters []meta.NodeID) (next *meta.Descriptor, isBlocked bool) {
	current := r.state.Descriptor
	isSurplus := func(member meta.Replica) bool {
		return !slices.Contains(targets, member.NodeID) && member.NodeID != mv.config.NodeID
	}
	next = current.CloneNextVersion()
	// After a recovery, a learner can be the only copy besides the leader's.
	isGrowing := !current.ToleratesVoterLoss() && len(targets) >= meta.MinRedundantVoterCount
	isUnassigned := func(member meta.Replica) bool {
		return member.IsLearner() && isSurplus(member) && !slices.Contains(nonVoters, member.NodeID)
	}
	if i := slices.IndexFunc(next.Replicas, isUnassigned); i >= 0 && !isGrowing {
		mv.removeReplica(next, i)
		return next, false
	}
	if addLearner(next, targets) {
		return next, false
	}
	isIncoming := func(member meta.Replica) bool { return !member.IsVoter() && !isSurplus(member) }
	// planGrowth promotes only learners.
	if i := slices.IndexFunc(next.Replicas, func(member meta.Replica) bool { return member.IsNonVoter() && isIncoming(member) }); i >= 0 && !current.ToleratesVoterLoss() {
		next.Replicas[i].Role = meta.RoleLearner
		return next, false
	}
	if !current.ToleratesVoterLoss() && len(current.Replicas)-len(current.ListNonVoters()) >= meta.MinRedundantVoterCount {
		if mv.planGrowth(r, next, isSurplus) {
			return next, false
		}
		return nil, true
	}
	isBehind := func(member meta.Replica) bool {
		return isIncoming(member) && !mv.canPromote(r, r.findFollower(member.ID))
	}
	for i, member := range current.Replicas {
		if member.IsVoter() || isSurplus(member) || isBehind(member) {
			continue
		}
		// A swap is joint. Promoting first would make the quorum need the new voter if the old one is dead,
		// and removing first would make it need both others if the old one is not.
		// That holds for the leader's own replica too: two of four voters would be in one region.
		isOutgoing := func(voter meta.Replica) bool { return voter.IsVoter() && !slices.Contains(targets, voter.NodeID) }
		if slices.ContainsFunc(current.Replicas, isOutgoing) {
			keepsSpread := func(outgoing meta.Replica) bool { return mv.keepsRegionSpread(current, targets, member, outgoing) }
			if next.Outgoing = mv.chooseOutgoing(listSwapMembers(current, targets), member, isOutgoing, keepsSpread); next.Outgoing == 0 {
				continue
			}
			next.Incoming = member.ID
		} else if current.ToleratesVoterLoss() && slices.ContainsFunc(current.Replicas, isBehind) {
			return nil, true // Four voters tolerate no more failures than three, so the fifth must be able to follow at once.
		}
		next.Replicas[i].Role = meta.RoleVoter
		mv.orderSwappedReplicas(next, nonVoters)
		return next, false
	}
	if slices.ContainsFunc(current.Replicas, isIncoming) {
		return nil, true
	}
	if !slices.Contains(targets, mv.config.NodeID) {
		return nil, false // The next leaseholder demotes all surplus voters, so no wait for a successor leaves four.
	}
	if mv.mustKeepExpansion(r, isSurplus) {
		return nil, true
	}
	return mv.planDemotion(r, next, isSurplus)
}

// canPromote reports whether follower has caught up, and has passed its restart check.
// It reports no applied index before that check, and its leader forgets the report of an earlier process.
func (mv *replicaMover) canPromote(r *localReplica, follower *raftdriver.Follower) bool {
	return follower.Applied != 0 && mv.peers.isCaughtUp(r, follower) && mv.peers.IsReplicaLive(follower.NodeID, r.getRangeID())
}

// mustKeepExpansion reports whether a range with five voters must wait before it gives up two that could stay:
// until each of the other three has caught up, and has passed its restart check.
func (mv *replicaMover) mustKeepExpansion(r *localReplica, isSurplus func(meta.Replica) bool) bool {
	if r.state.Descriptor.CountVoters() <= meta.MinRedundantVoterCount+1 {
		return false
	}
	hasSurplus, isRemainingBehind := false, false
	for i := range r.leader.followers {
		follower := &r.leader.followers[i]
		record, _ := mv.deps.Cluster.GetNode(follower.NodeID)
		switch {
		case !follower.IsVoter():
		case !isSurplus(follower.Replica):
			isRemainingBehind = isRemainingBehind || !mv.canPromote(r, follower)
		case !mv.peers.IsLive(follower.NodeID) || record.Membership > meta.MembershipDraining || record.IsReadOnly:
			return false
		default:
			hasSurplus = true
		}
	}
	return hasSurplus && isRemainingBehind
}

// keepsRegionSpread is false if a swap would end a spread that the voters have before it, and that targets have too.
// It is also false while this node does not know a target's region, because an assignment can overtake the node's record.
func (mv *replicaMover) keepsRegionSpread(current *meta.Descriptor, targets []meta.NodeID, incoming, outgoing meta.Replica) bool {
	if slices.ContainsFunc(targets, func(nodeID meta.NodeID) bool { return mv.getRegion(nodeID) == "" }) {
		return false
	}
	voters := current.GetVoterSet().ListNodes()
	if !mv.isSpread(voters) || !mv.isSpread(targets) {
		return true
	}
	voters[slices.Index(voters, outgoing.NodeID)] = incoming.NodeID
	return mv.isSpread(voters)
}

// isSpread reports whether no region has a majority of voters, and they are in three regions or more.
// Four voters in two regions would have to give one of them a majority in order to shrink.
func (mv *replicaMover) isSpread(voters []meta.NodeID) bool {
	countByRegion := make(map[meta.Region]int)
	for _, nodeID := range voters {
		region := mv.getRegion(nodeID)
		if countByRegion[region]++; 2*countByRegion[region] > len(voters) {
			return false
		}
	}
	return len(countByRegion) >= meta.MinRedundantVoterCount
}

// planDemotion demotes a surplus voter of next, if a live quorum remains.
func (mv *replicaMover) planDemotion(r *localReplica, next *meta.Descriptor, isSurplus func(meta.Replica) bool) (_ *meta.Descriptor, isBlocked bool) {
	for i, member := range next.Replicas {
		if member.IsVoter() && isSurplus(member) {
			if next.Replicas[i].Role = r.getDemotedRole(member.NodeID); mv.peers.HasLiveQuorum(next) {
				return next, false
			}
			next.Replicas[i].Role, isBlocked = meta.RoleVoter, true
		}
	}
	return nil, isBlocked
}

// planNonVoterChange is planReplicaChange for non-voters on exactly targets.
// A new one is a learner until it has caught up, so that clients send it no read that it cannot answer.
func (mv *replicaMover) planNonVoterChange(r *localReplica, targets []meta.NodeID) (next *meta.Descriptor, isBlocked bool) {
	if next = r.state.Descriptor.CloneNextVersion(); addLearner(next, targets) {
		return next, false
	}
	for i, member := range next.Replicas {
		if member.IsLearner() && mv.peers.isCaughtUp(r, r.findFollower(member.ID)) {
			next.Replicas[i].Role = meta.RoleNonVoter
			return next, false
		}
	}
	if slices.ContainsFunc(next.Replicas, meta.Replica.IsLearner) {
		return nil, true
	}
	for i, member := range next.Replicas {
		if member.IsNonVoter() && !slices.Contains(targets, member.NodeID) {
			mv.removeReplica(next, i)
			return next, false
		}
	}
	return nil, false
}

// addLearner adds one on the first of targets that has no replica, and reports whether there is such a node.
func addLearner(next *meta.Descriptor, targets []meta.NodeID) bool {
	i := slices.IndexFunc(targets, func(nodeID meta.NodeID) bool { return !hasNode(next, nodeID) })
	if i >= 0 {
		next.Replicas = append(next.Replicas, meta.Replica{NodeID: targets[i], ID: next.NextReplicaID, Role: meta.RoleLearner})
		next.NextReplicaID++
	}
	return i >= 0
}

// listSwapMembers returns the voters, and the other replicas on targets. No voter may wait to be replaced by a future non-voter.
func listSwapMembers(descriptor *meta.Descriptor, targets []meta.NodeID) []meta.Replica {
	return slices.DeleteFunc(slices.Clone(descriptor.Replicas), func(member meta.Replica) bool {
		return !member.IsVoter() && !slices.Contains(targets, member.NodeID)
	})
}

// chooseOutgoing returns the surplus voter that incoming replaces: a failed one, else one of its region, else one that no learner
// of its own region will replace, else zero. Any other swap would leave two of three voters in one region until the next.
// Within a region, the same holds for zones. It considers only the voters for which isAllowed is true.
func (mv *replicaMover) chooseOutgoing(members []meta.Replica, incoming meta.Replica, isSurplus, isAllowed func(meta.Replica) bool) (outgoing meta.ReplicaID) {
	isSameZone := func(a, b meta.Replica) bool { return mv.getZoneID(a.NodeID) == mv.getZoneID(b.NodeID) }
	hasSwapInZone := func(member meta.Replica) bool {
		return slices.ContainsFunc(members, func(other meta.Replica) bool {
			return other.IsVoter() != member.IsVoter() && (!other.IsVoter() || isSurplus(other)) && isSameZone(member, other)
		})
	}
	for _, voter := range members {
		isReplacement := func(member meta.Replica) bool {
			return !member.IsVoter() && mv.getRegion(member.NodeID) == mv.getRegion(voter.NodeID) &&
				(isSameZone(member, voter) || !hasSwapInZone(member) && !hasSwapInZone(voter))
		}
		switch {
		case !isSurplus(voter) || !isAllowed(voter):
		case !mv.peers.IsLive(voter.NodeID):
			return voter.ID
		case isReplacement(incoming) || outgoing == 0 && !slices.ContainsFunc(members, isReplacement):
			outgoing = voter.ID
		}
	}
	return outgoing
}

// proposeDescriptor tells a removed replica so, because Raft sends it nothing more.
func (mv *replicaMover) proposeDescriptor(r *localReplica, next *meta.Descriptor) {
	previous := r.state.Descriptor
	mv.proposer.proposeCommand(r, &replica.Command{Kind: replica.CommandChangeReplicas, Descriptor: next}, 0, proposal{done: func(requestErr *meta.Error) {
		for _, member := range previous.Replicas {
			if requestErr == nil && next.HasRemoved(member.ID) && mv.peers.IsLive(member.NodeID) {
				mv.outboxes.sendRemovalNotice(r, member)
			}
		}
	}})
}

// planGrowth promotes learners of next, which has too few voters to survive a loss and enough replicas to do so.
// It reports whether it could.
//
// Two copies of the data suffice, so the third voter is promoted before it has its snapshot: the other two were both
// needed anyway, and the survivor of a loss sends the snapshot as a candidate. A sole voter is joined by two in
// one joint configuration, because two voters would stop for good at the loss of the new one.
func (mv *replicaMover) planGrowth(r *localReplica, next *meta.Descriptor, isSurplus func(meta.Replica) bool) bool {
	promoteLearner := func(isEligible func(meta.Replica) bool) bool {
		i := slices.IndexFunc(next.Replicas, func(member meta.Replica) bool { return member.IsLearner() && isEligible(member) })
		if i >= 0 {
			next.Replicas[i].Role = meta.RoleVoter
		}
		return i >= 0
	}
	isCaughtUp := func(member meta.Replica) bool { return mv.peers.isCaughtUp(r, r.findFollower(member.ID)) }
	if next.CountVoters() == 1 {
		if !promoteLearner(isCaughtUp) {
			return false
		}
		next.Incoming, next.Outgoing = r.group.GetID(), r.group.GetID()
	}
	return promoteLearner(isCaughtUp) || promoteLearner(func(member meta.Replica) bool { return !isSurplus(member) })
}
