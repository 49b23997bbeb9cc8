package system

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
)

// A replica that has stopped waiting for a verifier may replace entries that the verifier has applied. So the wait ends only
// after a write-off, which neither a cancellation nor the node's return undoes. A decommission by itself ends no wait.

// rangeIDGap exceeds the range IDs that the lost end of a system log can have allocated: 10,000 blocks.
const rangeIDGap = 10_000 * rangeIDBlockSize

// revocationState is a node's progress toward meta.NodeRecord.IsRevoked.
type revocationState uint8

const (
	revocationNone revocationState = iota
	// revocationPermitted means that no heartbeat has applied since the last request to decommission the node.
	revocationPermitted
	// revocationOldDisk revokes the ID of a node whose disk a copy has replaced.
	revocationOldDisk
	// revocationLost revokes the ID of a node whose logs may have diverged, so members drop its messages.
	revocationLost
)

func (n *nodeState) isRevoked() bool { return n.revocation >= revocationOldDisk }

func (n *nodeState) isGone() bool {
	return n.membership == meta.MembershipRemoved || n.revocation == revocationLost
}

// checkRevocation returns the error that stops a process of the node, or nil if its ID is valid.
func (n *nodeState) checkRevocation() error {
	switch isGone := n.isGone(); {
	case isGone && n.isReplaced():
		return ErrNodeReplaced
	case isGone:
		return ErrDecommissioned
	case n.isRevoked():
		return ErrStaleDisk
	}
	return nil
}

func newRevokedError(nodeID meta.NodeID) error {
	return meta.NewError(meta.CodeConditionFailed,
		"node %d has been written off, so other nodes no longer wait for its data, and it cannot return; start it on an empty data directory", nodeID)
}

// decommissionCommand starts a decommission, or repeats the request for one. Checking at apply makes concurrent decommissions see each other.
type decommissionCommand struct{ nodeID meta.NodeID }

func (c decommissionCommand) applyTo(s *state) error {
	return s.updateNode(c.nodeID, func(node *nodeState) error {
		if err := s.checkDecommission([]meta.NodeID{node.id}); err != nil {
			return err
		}
		node.membership, node.revocation = max(node.membership, meta.MembershipDecommissioning), max(node.revocation, revocationPermitted)
		return nil
	})
}

// checkDecommission refuses if too few nodes would remain without group.
func (s *state) checkDecommission(group []meta.NodeID) error {
	nodes := s.listPlacementNodes()
	var leaving []meta.NodeID
	for _, nodeID := range group {
		node := s.getNode(nodeID)
		if node == nil {
			return meta.NewError(meta.CodeInvalidArgument, "node %d is not a node of this cluster", nodeID)
		}
		// The replicas of a replaced node are being moved anyway.
		if isDown := !node.liveness.IsLive; node.membership < meta.MembershipDecommissioning && (!isDown || !node.isReplaced()) {
			nodes[nodeID-1].IsDead = isDown // The last node of a lost region needs no successor there.
			leaving = append(leaving, nodeID)
		}
	}
	return checkRemainingNodes(nodes, leaving...)
}

func checkRemainingNodes(nodes []placement.Node, leaving ...meta.NodeID) error {
	if err := placement.CheckDecommission(nodes, leaving...); err != nil {
		return meta.NewError(meta.CodeConditionFailed, "%v", err)
	}
	return nil
}

// lostNodeCommand writes off a node that a restarted one waits for.
type lostNodeCommand struct {
	nodeID meta.NodeID
	// isOverride means that members have already stopped waiting; see override.go. Otherwise the command needs revocationPermitted.
	isOverride bool
}

func (c lostNodeCommand) applyTo(s *state) error {
	return s.updateNode(c.nodeID, func(node *nodeState) error {
		if c.isOverride {
			s.nextRangeID += rangeIDGap
		}
		if c.isOverride || node.revocation == revocationPermitted {
			node.membership, node.revocation = max(node.membership, meta.MembershipDecommissioning), revocationLost
		}
		return nil
	})
}

// revokeAwaitedNodes takes the nodes that the replicas of one node wait for.
func (l *leader) revokeAwaitedNodes(nodeIDs []meta.NodeID) {
	for _, nodeID := range nodeIDs {
		if node := l.state.getNode(nodeID); node != nil && node.revocation == revocationPermitted && !node.liveness.IsLive {
			l.changeNode(node, lostNodeCommand{nodeID: nodeID})
		}
	}
}

// listAbsentVerifiers returns the nodes that the replicas of a live node wait for, and that need a start or a decommission.
func (l *leader) listAbsentVerifiers() []meta.NodeID {
	var nodeIDs []meta.NodeID
	for _, node := range l.state.nodes {
		if node.liveness.IsLive {
			nodeIDs = append(nodeIDs, l.getSession(node.id).hints.awaitedNodes...)
		}
	}
	slices.Sort(nodeIDs)
	return slices.DeleteFunc(slices.Compact(nodeIDs), func(nodeID meta.NodeID) bool {
		node := l.state.getNode(nodeID)
		return node == nil || node.liveness.IsLive || node.revocation != revocationNone
	})
}

// setMembership passes done the result of the command.
func (l *leader) setMembership(nodeID meta.NodeID, membership meta.Membership, group []meta.NodeID, done func(error)) {
	l.proposeOverrides()
	if membership != meta.MembershipDecommissioning {
		if l.state.getNode(nodeID) != nil && membership == meta.MembershipActive {
			l.getSession(nodeID).isDecommissionConfirmed = false
		}
		l.proposals.enqueueUrgently(setMembershipCommand{nodeID: nodeID, membership: membership}, done)
		return
	}
	finishRequest := func(err error) {
		if err == nil {
			l.confirmDecommission(nodeID)
		}
		// After a power loss a lost node has a live record for one more TTL, and its replacement has yet to join.
		for _, memberID := range group {
			if node := l.state.getNode(memberID); err != nil && l.isCurrent() && node != nil && node.liveness.IsLive && l.getSession(memberID).sentVersion == 0 {
				err = meta.NewError(meta.CodeUnavailable, "the system group's new leader has yet to learn whether node %d is live", memberID)
			}
		}
		done(err)
	}
	// A write-off is final, so a group's first node must not be accepted if its last would be refused.
	if len(group) > 1 {
		if err := l.state.checkDecommission(group); err != nil {
			finishRequest(err)
			return
		}
	}
	l.proposals.enqueueUrgently(decommissionCommand{nodeID}, finishRequest)
}

// summarizeMembership shows a decommission that this member has accepted and not yet applied.
func (h *host) summarizeMembership(summary NodeSummary) NodeSummary {
	if slices.Contains(h.overrides.nodeIDs, summary.Record.ID) {
		summary.Record.Membership, summary.IsWrittenOff = max(summary.Record.Membership, meta.MembershipDecommissioning), true
	}
	return summary
}
