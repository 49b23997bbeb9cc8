package leader

import (
	"math/bits"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
)

const (
	// transferTimeoutTicks is how long a leadership transfer may block proposals. Only leaders tick.
	// It covers ElectionTimeout from the tick of prioritizeTransfer. An entry after that would cost the successor this replica's vote.
	transferTimeoutTicks = 7
	// SlowTransferTimeoutTicks replaces it for a leader with penaltySlowAnswers, and covers GetMaxRoundTrip.
	SlowTransferTimeoutTicks = 13
)

// leadershipPenalty is a set of reasons why a voter should not lead. The leader hands over only to a voter with a numerically
// lower value, so the leadership cannot return to a voter unless a value has changed (journal/system-leadership.md).
type leadershipPenalty uint8

const (
	// penaltyProbation only ranks successors. A handover for it would needlessly delay the end of a failed node's epoch.
	penaltyProbation leadershipPenalty = 1 << iota
	penaltyDegraded
	// penaltyUntrustedClock means that the voter would step the cluster time.
	penaltyUntrustedClock
	// penaltySlowAnswers means that the voter's answers may be too slow to make another clock trusted.
	penaltySlowAnswers
	// penaltyUnreported means that the leader has had no heartbeat from within an epoch of the voter, so its health is unknown.
	penaltyUnreported
	penaltyLeaving
	penaltyStalledDisk
)

var penaltyMessages = map[leadershipPenalty]string{
	penaltyDegraded:       "the node is degraded",
	penaltyUntrustedClock: "the clock is not trusted",
	penaltySlowAnswers:    "the node is degraded, and too slow to distribute the cluster time",
	penaltyLeaving:        "the node is leaving",
	penaltyStalledDisk:    "the disk is stalled",
}

// getPenalty uses the last heartbeat of the voter's node.
func (l *Leader) getPenalty(id state.MemberID, now hlc.Instant) (penalty leadershipPenalty) {
	node, session, isOwn := l.state.GetNode(id.GetNodeID()), l.getSession(id.GetNodeID()), id == l.id
	addPenalty := func(bit leadershipPenalty, isSet bool) {
		if isSet {
			penalty |= bit
		}
	}
	degradation := session.hints.Degradation
	if degradation.IsOngoing() {
		delaysMessages := degradation.Cause == peerhealth.CauseNetwork || degradation.Cause == peerhealth.CauseCPU
		penalty = penaltyDegraded
		addPenalty(penaltySlowAnswers, delaysMessages && degradation.Measured > hlc.MaxSampleError/2)
	}
	addPenalty(penaltyLeaving, node.Membership > meta.MembershipDraining)
	if isOwn {
		addPenalty(penaltyUntrustedClock, !l.timekeeper.IsRunning())
		addPenalty(penaltyLeaving, l.replica.IsDraining() || l.isSurplus)
		addPenalty(penaltyStalledDisk, l.replica.IsDiskStalled(now))
		return penalty
	}
	addPenalty(penaltyProbation, degradation != nil && degradation.HasEnded)
	if !l.timekeeper.CanHandOverTo(node.ID) {
		penalty |= penaltyUntrustedClock
		addPenalty(penaltyUnreported, !session.hasReported)
	}
	// The record of a restarted node stays MembershipDraining while the cluster time is stopped.
	addPenalty(penaltyLeaving, session.isDraining || !session.hints.IsReceived && node.Membership == meta.MembershipDraining)
	return penalty
}

// findSuccessor returns the eligible voter with the lowest penalty, and of those the one with the longest log, or zero.
func (l *Leader) findSuccessor(now hlc.Instant) (successor state.MemberID, lowestPenalty leadershipPenalty) {
	ownPenalty := l.getPenalty(l.id, now)
	for _, id := range l.replica.GetVoters().Current {
		if id == l.id || !l.isEligibleSuccessor(id, ownPenalty, now) {
			continue
		}
		penalty := l.getPenalty(id, now)
		if successor == 0 || penalty < lowestPenalty || penalty == lowestPenalty && l.getProgress(id).Match > l.getProgress(successor).Match {
			successor, lowestPenalty = id, penalty
		}
	}
	return successor, lowestPenalty
}

func (l *Leader) isEligibleSuccessor(id state.MemberID, ownPenalty leadershipPenalty, now hlc.Instant) bool {
	progress := l.getProgress(id)
	switch {
	case ownPenalty&penaltyStalledDisk != 0: // The node records are out of date.
		return l.isCaughtUp(id, now) && progress.Match > l.getProgress(l.id).Match
	case !l.state.GetNode(id.GetNodeID()).Liveness.IsLive && !l.timekeeper.CanHandOverTo(id.GetNodeID()):
		return false
	case ownPenalty&penaltyDegraded != 0: // No voter catches up behind a saturated link.
		return l.replica.IsResponsive(id, now) && progress.State == tracker.StateReplicate
	}
	return l.isCaughtUp(id, now) && progress.Match > 0
}

// hasRemainingSuccessor reports whether a voter that is not leaving could take over.
func (l *Leader) hasRemainingSuccessor(now hlc.Instant) bool {
	successor, penalty := l.findSuccessor(now)
	return successor != 0 && penalty < penaltyLeaving
}

// considerTransfer hands the leadership to a voter with a lower penalty.
func (l *Leader) considerTransfer(now hlc.Instant) {
	l.hasSuccessor = l.hasRemainingSuccessor(now)
	ownPenalty := l.getPenalty(l.id, now)
	if now < l.nextTransfer {
		if ownPenalty&penaltyDegraded != 0 {
			l.prioritizeTransfer()
		}
		return
	}
	successor, penalty := l.findSuccessor(now)
	if successor == 0 || penalty >= ownPenalty {
		return
	}
	decisiveBit := leadershipPenalty(1) << (bits.Len8(uint8(ownPenalty&^penalty)) - 1)
	l.deps.Logger.Info("handing over leadership of the system group", "successor", successor.GetNodeID(), "reason", penaltyMessages[decisiveBit])
	if l.remainingTransferTicks = transferTimeoutTicks; ownPenalty&penaltySlowAnswers != 0 {
		l.remainingTransferTicks = SlowTransferTimeoutTicks
	}
	// Proposals flow for at least as long as a failed transfer blocks them.
	l.nextTransfer = now.Add(2 * time.Duration(l.remainingTransferTicks) * l.config.TickInterval)
	l.group.TransferLeadership(meta.ReplicaID(successor))
}

// expireTransfer runs at each tick, and resumes the proposals after a failed transfer.
func (l *Leader) expireTransfer() {
	if l.group.GetStatus().LeadTransferee == 0 {
		return
	}
	if l.remainingTransferTicks--; l.remainingTransferTicks == 0 {
		l.group.CancelLeadershipTransfer()
	}
}

// prioritizeTransfer sends a degraded leader's request to campaign behind its last entries. Raft would wait for
// their acknowledgement, which can take longer than transferTimeoutTicks (journal/bugs/slow-system-leader.md).
func (l *Leader) prioritizeTransfer() {
	if status := l.group.GetStatus(); status.LeadTransferee != 0 {
		l.replica.SendRaftMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow, From: uint64(l.id), To: status.LeadTransferee, Term: status.Term, Index: uint64(l.group.Log.GetLastIndex())})
	}
}
