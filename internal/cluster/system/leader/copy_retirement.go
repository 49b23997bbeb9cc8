package leader

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// isDispensable reports whether the node has stopped, and every group has a majority of other voters that have sent a heartbeat since.
// That includes the ranges without the node, whose copy may have the last replica of one that has since left it.
func (l *Leader) isDispensable(node *state.Node) bool {
	session, now := l.getSession(node.ID), l.deps.Time.ReadMonotonic()
	if session.copyReportedAt <= session.renewedAt || now.Sub(session.copyReportedAt) > system.RequestTTL {
		session.copyReportedAt = now
	}
	losesMajority := func(voters []meta.NodeID) bool {
		return 2*l.countRenewed(voters, session.copyReportedAt) <= len(voters)
	}
	// A sole voter may have promoted the node, and restarted before it told the directory.
	return !node.Liveness.IsLive && l.state.Counts.GetRedundancyCounts().SoleVoterCount == 0 &&
		!losesMajority(state.ListMemberNodes(l.replica.GetVoters().Current)) && !l.state.Counts.HasAnyVoterSet(losesMajority)
}

// countRenewed returns the number of nodeIDs that are live, with a heartbeat from since on. An epoch outlasts its process by the TTL.
func (l *Leader) countRenewed(nodeIDs []meta.NodeID, since hlc.Instant) int {
	return len(slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID meta.NodeID) bool {
		node := l.state.GetNode(nodeID)
		return node == nil || !node.Liveness.IsLive || node.IsRevoked() || l.getSession(nodeID).renewedAt < since
	}))
}

// RetireCopy passes done nil if the copy may be set aside. It first revokes the ID of a copy at the recorded address.
func (l *Leader) RetireCopy(request system.RetireRequest, done func(error)) {
	node := l.state.GetNode(request.NodeID)
	switch {
	case node == nil || request.AcknowledgedCounter > node.Liveness.Counter || !l.isDispensable(node):
		done(meta.NewError(meta.CodeConditionFailed, "the cluster may need the copy of node %d", request.NodeID))
	case node.Identity.Address != request.Address:
		done(nil)
	default:
		l.proposals.enqueueUrgently(state.RevocationCommand{NodeID: node.ID, LastCounter: node.Liveness.Counter}, done)
	}
}
