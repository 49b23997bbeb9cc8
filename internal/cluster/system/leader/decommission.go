package leader

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// revokeAwaitedNodes takes the nodes that the replicas of one node wait for.
func (l *Leader) revokeAwaitedNodes(nodeIDs []meta.NodeID) {
	for _, nodeID := range nodeIDs {
		if node := l.state.GetNode(nodeID); node != nil && node.Revocation == state.RevocationPermitted && !node.Liveness.IsLive {
			l.changeNode(node, state.LostNodeCommand{NodeID: nodeID})
		}
	}
}

// listAbsentVerifiers returns the nodes that the replicas of a live node wait for, and that need a start or a decommission.
func (l *Leader) listAbsentVerifiers() []meta.NodeID {
	var nodeIDs []meta.NodeID
	for _, node := range l.state.Nodes {
		if node.Liveness.IsLive {
			nodeIDs = append(nodeIDs, l.getSession(node.ID).hints.AwaitedNodes...)
		}
	}
	slices.Sort(nodeIDs)
	return slices.DeleteFunc(slices.Compact(nodeIDs), func(nodeID meta.NodeID) bool {
		node := l.state.GetNode(nodeID)
		return node == nil || node.Liveness.IsLive || node.Revocation != state.RevocationNone
	})
}

// SetMembership passes done the result of the command.
func (l *Leader) SetMembership(nodeID meta.NodeID, membership meta.Membership, group []meta.NodeID, done func(error)) {
	l.proposeOverrides()
	if membership != meta.MembershipDecommissioning {
		if l.state.GetNode(nodeID) != nil && membership == meta.MembershipActive {
			l.getSession(nodeID).isDecommissionConfirmed = false
		}
		l.proposals.enqueueUrgently(state.SetMembershipCommand{NodeID: nodeID, Membership: membership}, done)
		return
	}
	finishRequest := func(err error) {
		if err == nil {
			l.confirmDecommission(nodeID)
		}
		// After a power loss a lost node has a live record for one more TTL, and its replacement has yet to join.
		for _, memberID := range group {
			if node := l.state.GetNode(memberID); err != nil && l.isCurrent && node != nil && node.Liveness.IsLive && l.getSession(memberID).sentVersion == 0 {
				err = meta.NewError(meta.CodeUnavailable, "the system group's new leader has yet to learn whether node %d is live", memberID)
			}
		}
		done(err)
	}
	// A write-off is final, so a group's first node must not be accepted if its last would be refused.
	if len(group) > 1 {
		if err := l.state.CheckDecommission(group); err != nil {
			finishRequest(err)
			return
		}
	}
	l.proposals.enqueueUrgently(state.DecommissionCommand{NodeID: nodeID}, finishRequest)
}

func (l *Leader) proposeOverrides() {
	for _, nodeID := range l.deps.ListOverriddenNodes() {
		if node := l.state.GetNode(nodeID); node != nil && !node.IsRevoked() {
			l.changeNode(node, state.LostNodeCommand{NodeID: nodeID, IsOverride: true})
		}
	}
}

// RevokeDivergedNode has the ID of a node that has stopped with ErrDiverged written off, once its epoch has ended.
func (l *Leader) RevokeDivergedNode(nodeID meta.NodeID) {
	if node := l.state.GetNode(nodeID); node != nil && !node.Liveness.IsLive {
		l.changeNode(node, state.RevocationCommand{NodeID: node.ID, LastCounter: node.Liveness.Counter})
	}
}
