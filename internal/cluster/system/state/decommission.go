package state

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// A replica that has stopped waiting for a verifier may replace entries that the verifier has applied. So the wait ends only
// after a write-off, which neither a cancellation nor the node's return undoes. A decommission by itself ends no wait.

// rangeIDGap exceeds the range IDs that the lost end of a system log can have allocated: 10,000 blocks.
const rangeIDGap = 10_000 * RangeIDBlockSize

// RevocationState is a node's progress toward meta.NodeRecord.IsRevoked.
type RevocationState uint8

// The states of a revocation, in ascending order of finality.
const (
	RevocationNone RevocationState = iota
	// RevocationPermitted means that no heartbeat has applied since the last request to decommission the node.
	RevocationPermitted
	// RevocationOldDisk revokes the ID of a node whose disk a copy has replaced.
	RevocationOldDisk
	// RevocationLost revokes the ID of a node whose logs may have diverged, so members drop its messages.
	RevocationLost
)

// IsRevoked reports whether the node's ID is written off.
func (n *Node) IsRevoked() bool { return n.Revocation >= RevocationOldDisk }

// IsGone reports whether the node is removed, or written off as lost.
func (n *Node) IsGone() bool {
	return n.Membership == meta.MembershipRemoved || n.Revocation == RevocationLost
}

// CheckRevocation returns the error that stops a process of the node, or nil if its ID is valid.
func (n *Node) CheckRevocation() error {
	switch isGone := n.IsGone(); {
	case isGone && n.IsReplaced():
		return system.ErrNodeReplaced
	case isGone:
		return system.ErrDecommissioned
	case n.IsRevoked():
		return system.ErrStaleDisk
	}
	return nil
}

// NewRevokedError returns the refusal to return a written-off node to service.
func NewRevokedError(nodeID meta.NodeID) error {
	return meta.NewError(meta.CodeConditionFailed,
		"node %d has been written off, so other nodes no longer wait for its data, and it cannot return; start it on an empty data directory", nodeID)
}

// DecommissionCommand starts a decommission, or repeats the request for one. Checking at apply makes concurrent decommissions see each other.
type DecommissionCommand struct{ NodeID meta.NodeID }

func (c DecommissionCommand) applyTo(s *State) error {
	return s.updateNode(c.NodeID, func(node *Node) error {
		if err := s.CheckDecommission([]meta.NodeID{node.ID}); err != nil {
			return err
		}
		node.Membership, node.Revocation = max(node.Membership, meta.MembershipDecommissioning), max(node.Revocation, RevocationPermitted)
		return nil
	})
}

// CheckDecommission refuses if too few nodes would remain without group.
func (s *State) CheckDecommission(group []meta.NodeID) error {
	nodes := s.ListPlacementNodes()
	var leaving []meta.NodeID
	for _, nodeID := range group {
		node := s.GetNode(nodeID)
		if node == nil {
			return meta.NewError(meta.CodeInvalidArgument, "node %d is not a node of this cluster", nodeID)
		}
		// The replicas of a replaced node are being moved anyway.
		if isDown := !node.Liveness.IsLive; node.Membership < meta.MembershipDecommissioning && (!isDown || !node.IsReplaced()) {
			nodes[nodeID-1].IsDead = isDown // The last node of a lost region needs no successor there.
			leaving = append(leaving, nodeID)
		}
	}
	return CheckRemainingNodes(nodes, leaving...)
}

// CheckRemainingNodes fails with meta.CodeConditionFailed if too few nodes would remain without leaving.
func CheckRemainingNodes(nodes []placement.Node, leaving ...meta.NodeID) error {
	if err := placement.CheckDecommission(nodes, leaving...); err != nil {
		return meta.NewError(meta.CodeConditionFailed, "%v", err)
	}
	return nil
}

// LostNodeCommand writes off a node that a restarted one waits for.
type LostNodeCommand struct {
	NodeID meta.NodeID
	// IsOverride means that members have already stopped waiting; see olddisk/override.go. Otherwise the command needs RevocationPermitted.
	IsOverride bool
}

func (c LostNodeCommand) applyTo(s *State) error {
	return s.updateNode(c.NodeID, func(node *Node) error {
		if c.IsOverride {
			s.NextRangeID += rangeIDGap
		}
		if c.IsOverride || node.Revocation == RevocationPermitted {
			node.Membership, node.Revocation = max(node.Membership, meta.MembershipDecommissioning), RevocationLost
		}
		return nil
	})
}
