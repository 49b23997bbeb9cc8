package system

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/placement"
)

const (
	// minVoterCount is the least number of voters that tolerates a failure.
	minVoterCount = 3
	// maxLearnerLagEntries is how far a learner may be behind when it is promoted.
	maxLearnerLagEntries = 32
)

// listTargetMembers returns the nodes that should vote.
func (s *state) listTargetMembers() []meta.NodeID {
	var current []meta.NodeID
	for _, node := range s.nodes {
		if node.isVoter || node.memberID != 0 && node.liveness.IsLive {
			current = append(current, node.id)
		}
	}
	return placement.ChooseSystemMembers(s.listPlacementNodes(), current)
}

// repairMembership proposes the next step toward the target membership: first learners, then promotions,
// then removals. Raft drops the proposal if the previous one has not applied.
func (l *leader) repairMembership(now hlc.Instant) {
	if l.settledVersion == l.state.viewVersion {
		return
	}
	l.isSurplus = false
	target := l.state.listTargetMembers()
	var learners, surplusVoters []*nodeState
	for _, node := range l.state.nodes {
		switch isTarget := slices.Contains(target, node.id); {
		case node.isVoter && !isTarget:
			surplusVoters = append(surplusVoters, node)
		case node.isVoter:
		case node.memberID != 0 && !isTarget:
			l.proposeMemberChange(raftpb.ConfChangeRemoveNode, node.memberID)
			return
		case node.memberID != 0:
			learners = append(learners, node)
		case isTarget:
			l.proposeMemberChange(raftpb.ConfChangeAddLearnerNode, newMemberID(node.id, l.state.viewVersion))
			return
		}
	}
	// Two voters fail if either does, so a single voter waits until two learners are ready.
	readyLearners := slices.DeleteFunc(slices.Clone(learners), func(node *nodeState) bool { return !l.isCaughtUp(node.memberID, now) })
	// A voter that has lost its disk leaves just before its replacement is promoted: with four voters, the quorum
	// would need the new one. Any other may return, and without it the quorum would need both remaining voters.
	lostVoters := slices.DeleteFunc(slices.Clone(surplusVoters), func(node *nodeState) bool { return !node.isReplaced() })
	if len(readyLearners) > 0 && len(l.voters) >= minVoterCount && len(lostVoters) > 0 {
		l.removeVoter(lostVoters, now)
		return
	}
	surplusVoters = slices.DeleteFunc(surplusVoters, func(node *nodeState) bool {
		return len(l.voters) <= minVoterCount && (len(l.voters) < minVoterCount || node.membership != meta.MembershipDecommissioning)
	})
	switch {
	case len(readyLearners) > 0 && len(l.voters)+len(readyLearners) >= minVoterCount:
		l.proposeMemberChange(raftpb.ConfChangeAddNode, readyLearners[0].memberID)
	case len(learners) > 0:
	case len(surplusVoters) > 0:
		l.removeVoter(surplusVoters, now)
	default:
		l.settledVersion = l.state.viewVersion
	}
}

// removeVoter removes one of candidates, an unresponsive one first, if a responsive majority remains.
func (l *leader) removeVoter(candidates []*nodeState, now hlc.Instant) {
	index := slices.IndexFunc(candidates, func(node *nodeState) bool { return !l.isResponsive(node.memberID, now) })
	surplus := candidates[max(index, 0)].memberID
	remaining := slices.DeleteFunc(slices.Clone(l.voters), func(id memberID) bool { return id == surplus })
	if l.isSurplus = surplus == l.id; !l.isSurplus && l.hasQuorum(remaining, now) {
		l.proposeMemberChange(raftpb.ConfChangeRemoveNode, surplus)
	}
}

// proposeMemberChange ignores a refusal during a leadership transfer: the next tick tries again.
func (l *leader) proposeMemberChange(changeType raftpb.ConfChangeType, id memberID) {
	_ = l.raft.ProposeConfChange(raftpb.ConfChange{Type: changeType, NodeID: uint64(id)})
}

func (l *leader) getProgress(id memberID) (found tracker.Progress) {
	l.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if memberID(raftID) == id {
			found = progress
		}
	})
	return found
}

func (l *leader) isCaughtUp(id memberID, now hlc.Instant) bool {
	progress := l.getProgress(id)
	return l.isResponsive(id, now) && progress.State == tracker.StateReplicate && progress.Match+maxLearnerLagEntries >= l.state.appliedIndex
}

// considerTransfer hands leadership to another voter if this node should not lead.
func (l *leader) considerTransfer(now hlc.Instant) {
	isStalled := l.writer.getSyncDuration(now) > l.config.StallTimeout
	successor := l.findSuccessor(isStalled, now)
	l.hasSuccessor.Store(successor != 0)
	var reason string
	switch {
	case successor == 0 || now < l.nextTransfer:
		return
	case isStalled:
		reason = "the disk is stalled"
	case l.clocks.IsLocalClockWrong(now):
		reason = "the clock disagrees with most nodes"
	case l.isDraining || l.isSurplus || l.state.getNode(l.config.NodeID).membership > meta.MembershipDraining:
		reason = "the node is leaving"
	default:
		return
	}
	l.Logger.Info("handing over leadership of the system group", "successor", successor.getNodeID(), "reason", reason)
	// Proposals flow for at least as long as a failed transfer blocks them.
	l.nextTransfer = now.Add(2 * transferTimeoutTicks * l.config.TickInterval)
	l.raft.TransferLeader(uint64(successor))
}

// findSuccessor returns the eligible voter with the longest log, or zero. If the leader's disk is stalled,
// its node records are out of date, and any voter whose disk has got further is eligible.
func (l *leader) findSuccessor(isStalled bool, now hlc.Instant) (successor memberID) {
	var bestMatch uint64
	if isStalled {
		bestMatch = l.getProgress(l.id).Match
	}
	for _, id := range l.voters {
		isEligible := id != l.id && l.isCaughtUp(id, now) && (isStalled || l.state.getNode(id.getNodeID()).isAvailable())
		if match := l.getProgress(id).Match; isEligible && match > bestMatch {
			successor, bestMatch = id, match
		}
	}
	return successor
}
