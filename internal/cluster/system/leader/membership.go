package leader

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// maxLearnerLagEntries is how far a learner may be behind when it is promoted.
const maxLearnerLagEntries = 32

// listTargetMembers returns the nodes that should vote.
//
// A second voter tolerates no failure, but lets neither node roll the log back or extend an epoch alone. It is added only
// once a range has the same two voters, so that the loss of either needs a recovery anyway.
func (l *Leader) listTargetMembers() []meta.NodeID {
	var current, voters []meta.NodeID
	s, nodes := l.state, l.state.ListPlacementNodes()
	for i, node := range s.Nodes {
		nodes[i].IsRejoining = l.mayRejoin(node)
		// Every request depends on the group, and a new voter needs little data, so it does not wait for the dead node timeout.
		if l.deps.History.outages.getOutage(node.ID).hasFailed {
			nodes[i].IsDead, nodes[i].IsReturning = !node.Liveness.IsLive, node.Liveness.IsLive
		}
		if node.IsVoter() {
			voters = append(voters, node.ID)
		}
		if node.IsVoter() || node.MemberID != 0 && node.Liveness.IsLive && !nodes[i].IsReturning {
			current = append(current, node.ID)
		}
	}
	target := l.chooseSpreadMembers(nodes, current)
	isTarget := func(rangeVoters []meta.NodeID) bool { return slices.Equal(rangeVoters, target) }
	if len(target) == 2 && !s.Counts.HasVoterSet(target[0], isTarget) {
		return voters
	}
	return target
}

// chooseSpreadMembers is placement.ChooseSystemMembers, except that one failed voter stays if its replacement would give
// a zone a majority. The ranges keep their voters in that zone until the dead node timeout, and so does the group.
func (l *Leader) chooseSpreadMembers(nodes []placement.Node, current []meta.NodeID) []meta.NodeID {
	target := placement.ChooseSystemMembers(nodes, current)
	if !l.hasZoneMajority(target) {
		return target
	}
	for i, node := range l.state.Nodes {
		if node.IsVoter() && nodes[i].IsDead && !node.IsDead {
			withVoter := slices.Clone(nodes)
			withVoter[i].IsDead = false
			if alternative := placement.ChooseSystemMembers(withVoter, current); !l.hasZoneMajority(alternative) {
				return alternative
			}
		}
	}
	return target
}

func (l *Leader) hasZoneMajority(voters []meta.NodeID) bool {
	countByZone := make(map[meta.ZoneID]int)
	for _, nodeID := range voters {
		zoneID := l.state.GetNode(nodeID).GetRecord().GetZoneID()
		if countByZone[zoneID]++; 2*countByZone[zoneID] > len(voters) {
			return true
		}
	}
	return false
}

// repairMembership proposes the next step toward the target membership. Raft drops the proposal if the previous one has not applied.
//
// Only learners are added and removed. Raft changes its quorum at apply, so others may still need the vote of
// a demoted replica; the entry that removes it tells a majority, durably, of the demotion.
func (l *Leader) repairMembership(now hlc.Instant) {
	// The target of a sole voter also depends on the directory, which has no part in the view version.
	if l.settledVersion == l.state.ViewVersion && len(l.replica.GetVoters().Current) > 1 {
		return
	}
	l.isSurplus = false
	if l.replica.GetVoters().IsJoint() {
		// An outgoing voter that has won an election hands over first, which saves another election.
		if l.isSurplus = l.replica.GetVoters().GetRole(l.id) == state.RoleOutgoing && l.hasRemainingSuccessor(now); !l.isSurplus {
			l.proposeMemberChange(raftpb.ConfChangeV2{})
		}
		return
	}
	target := l.listTargetMembers()
	var learners, surplusVoters []state.MemberID
	for _, node := range l.state.Nodes {
		switch isTarget := slices.Contains(target, node.ID); {
		case node.IsVoter() && !isTarget:
			surplusVoters = append(surplusVoters, node.MemberID)
		case node.IsVoter():
		case node.MemberID != 0 && !isTarget:
			l.proposeMemberChange(raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode, NodeID: uint64(node.MemberID)})
			return
		case node.MemberID != 0:
			learners = append(learners, node.MemberID)
		case isTarget:
			l.proposeMemberChange(raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode, NodeID: uint64(state.NewMemberID(node.ID, l.state.ViewVersion))})
			return
		}
	}
	if len(learners) > 0 || len(surplusVoters) > 0 {
		l.changeVoters(learners, surplusVoters, target, now)
	} else if l.replica.IsVoterChangeKnown() {
		l.settledVersion = l.state.ViewVersion
	}
}

// changeVoters promotes the learners that are ready and demotes surplus voters, in one joint configuration.
// Separate steps would pass through an even number of voters, whose quorum may need a node that the others do not.
func (l *Leader) changeVoters(learners, surplusVoters []state.MemberID, target []meta.NodeID, now hlc.Instant) {
	learners = slices.DeleteFunc(learners, func(id state.MemberID) bool { return !l.isCaughtUp(id, now) })
	next := slices.Concat(l.replica.GetVoters().Current, learners)
	if len(next) < placement.MinSystemVoterCount && len(next) != len(target) {
		return
	}
	change := raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit}
	for _, id := range learners {
		change.Changes = append(change.Changes, raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode, NodeID: uint64(id)})
	}
	// Unresponsive voters go first. The leader's own replica is left to its successor.
	keptCount := max(placement.MinSystemVoterCount, min(len(target), len(next)-1+len(next)%2))
	for _, isResponsive := range []bool{false, true} {
		for _, id := range surplusVoters {
			if len(next) > keptCount && id != l.id && l.replica.IsResponsive(id, now) == isResponsive {
				next = slices.DeleteFunc(next, func(other state.MemberID) bool { return other == id })
				change.Changes = append(change.Changes, raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddLearnerNode, NodeID: uint64(id)})
			}
		}
	}
	// A partial change waits for the other learners, or for the successor, if it would make the quorum depend on one region.
	isPremature := l.toleratesRegionLoss(state.ListMemberNodes(l.replica.GetVoters().Current)) && l.toleratesRegionLoss(target) && !l.toleratesRegionLoss(state.ListMemberNodes(next))
	if len(change.Changes) == 0 || isPremature {
		l.isSurplus = len(next) > keptCount && slices.Contains(surplusVoters, l.id)
	} else if (state.VoterConfig{Current: next}).HasQuorum(func(id state.MemberID) bool { return l.replica.IsResponsive(id, now) }) {
		l.proposeMemberChange(change)
	}
}

// toleratesRegionLoss reports whether every region has fewer than half of voters.
func (l *Leader) toleratesRegionLoss(voters []meta.NodeID) bool {
	countByRegion := make(map[meta.Region]int)
	for _, nodeID := range voters {
		region := l.state.GetNode(nodeID).Identity.Region
		if countByRegion[region]++; 2*countByRegion[region] >= len(voters) {
			return false
		}
	}
	return true
}

// proposeMemberChange ignores an error during a leadership transfer: the next tick tries again.
func (l *Leader) proposeMemberChange(change raftpb.ConfChangeI) { l.group.ProposeConfigChange(change) }

func (l *Leader) isCaughtUp(id state.MemberID, now hlc.Instant) bool {
	progress := l.getProgress(id)
	return l.replica.IsResponsive(id, now) && progress.State == tracker.StateReplicate && progress.Match+maxLearnerLagEntries >= l.state.AppliedIndex
}

func (l *Leader) getProgress(id state.MemberID) tracker.Progress {
	return l.group.GetProgress(meta.ReplicaID(id))
}

// IsMembershipSettled reports whether the group's membership needs no change for the current node records.
func (l *Leader) IsMembershipSettled() bool { return l.settledVersion == l.state.ViewVersion }

// ReviewMembership follows an UpdateNodes that has returned true.
func (l *Leader) ReviewMembership() { l.settledVersion = 0 }
