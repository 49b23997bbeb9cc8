package system

import (
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// Every node's liveness waits for the leader, so a degraded one hands over (journal/bug-slow-system-leader.md).

// isDegraded reports the verdict in the last heartbeat of the member's node.
func (l *leader) isDegraded(id memberID) bool {
	return l.getSession(id.getNodeID()).hints.degradation != nil
}

// findHealthySuccessor returns the healthy voter with the longest log if the leader is degraded, and otherwise zero.
// It need not have caught up, which none does behind a saturated link.
func (l *leader) findHealthySuccessor(now hlc.Instant) (successor memberID) {
	if !l.isDegraded(l.id) {
		return 0
	}
	var bestMatch uint64
	for _, id := range l.voters.current {
		hasReported := l.getSession(id.getNodeID()).confirmedVersion != 0
		isHealthy := hasReported && !l.isDegraded(id) && l.isResponsive(id, now) && l.state.getNode(id.getNodeID()).isAvailable()
		if progress := l.getProgress(id); isHealthy && progress.State == tracker.StateReplicate && progress.Match > bestMatch {
			successor, bestMatch = id, progress.Match
		}
	}
	return successor
}

// expediteTransfer sends a degraded leader's request to campaign behind its last entries.
// Raft would wait for their acknowledgement, which can take longer than transferTimeoutTicks.
func (l *leader) expediteTransfer() {
	if status := l.group.GetStatus(); status.LeadTransferee != 0 && l.isDegraded(l.id) {
		l.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow, From: uint64(l.id), To: status.LeadTransferee, Term: status.Term, Index: l.getLastIndex()})
	}
}
