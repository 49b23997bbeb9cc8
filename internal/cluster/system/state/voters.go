package state

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// MemberRole is a node's part in the group's quorums.
type MemberRole uint8

// The roles of a node.
const (
	// RoleNonVoter is the role of a learner, and of a node without a replica.
	RoleNonVoter MemberRole = iota
	RoleVoter
	// RoleIncoming and RoleOutgoing vote in only one half of a joint configuration.
	RoleIncoming
	RoleOutgoing
)

// VoterConfig lists the voters. previous is empty unless the configuration is joint.
type VoterConfig struct{ Current, Previous []MemberID }

// NewVoterConfig keeps the order of the IDs in confState.
func NewVoterConfig(confState *raftpb.ConfState) (c VoterConfig) {
	for _, id := range confState.Voters {
		c.Current = append(c.Current, MemberID(id))
	}
	for _, id := range confState.VotersOutgoing {
		c.Previous = append(c.Previous, MemberID(id))
	}
	return c
}

// IsJoint reports whether a quorum needs a majority of both halves.
func (c VoterConfig) IsJoint() bool { return len(c.Previous) > 0 }

// ToleratesVoterLoss reports whether a quorum remains after the loss of any one voter.
func (c VoterConfig) ToleratesVoterLoss() bool {
	return len(c.Current) >= placement.MinSystemVoterCount && (!c.IsJoint() || len(c.Previous) >= placement.MinSystemVoterCount)
}

// ListAll returns the voters of both halves, in ascending order.
func (c VoterConfig) ListAll() []MemberID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Current, c.Previous))))
}

// GetRole returns RoleNonVoter for a learner or an unknown ID.
func (c VoterConfig) GetRole(id MemberID) MemberRole {
	switch isCurrent, isPrevious := slices.Contains(c.Current, id), slices.Contains(c.Previous, id); {
	case isCurrent && c.IsJoint() && !isPrevious:
		return RoleIncoming
	case isCurrent:
		return RoleVoter
	case isPrevious:
		return RoleOutgoing
	default:
		return RoleNonVoter
	}
}

// HasQuorum reports whether isCounted holds for a majority of each half.
func (c VoterConfig) HasQuorum(isCounted func(MemberID) bool) bool {
	hasMajority := func(voters []MemberID) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(voters), isCounted)) < len(voters)
	}
	return hasMajority(c.Current) && (!c.IsJoint() || hasMajority(c.Previous))
}

// ListMemberNodes returns the node of each member, in the same order.
func ListMemberNodes(members []MemberID) (nodeIDs []meta.NodeID) {
	for _, id := range members {
		nodeIDs = append(nodeIDs, id.GetNodeID())
	}
	return nodeIDs
}

// GetVersion returns the low 32 bits of the view version at which the replica's addition was proposed.
func (id MemberID) GetVersion() system.ViewVersion { return system.ViewVersion(id >> 32) }

// MemberID is the Raft ID of one replica of the group. The low half is its node. The high half
// grows with each addition, so that a node that is removed and added again starts as a new replica.
type MemberID uint64

// NewMemberID takes the view version at which the replica's addition is proposed.
func NewMemberID(nodeID meta.NodeID, version system.ViewVersion) MemberID {
	return MemberID(version)<<32 | MemberID(nodeID)
}

// GetNodeID returns the node that holds the replica.
func (id MemberID) GetNodeID() meta.NodeID { return meta.NodeID(id) }
