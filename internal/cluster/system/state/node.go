package state

import (
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// Node is the replicated state of one node.
type Node struct {
	ID         meta.NodeID
	Identity   system.JoinRequest
	Membership meta.Membership
	Revocation RevocationState
	Liveness   liveness.Record
	// startsRegion is meta.NodeRecord.StartsRegion.
	startsRegion bool
	// isReadOnly is derived from state.ReadOnlyRegions.
	isReadOnly bool
	// IsDead means that the node's replicas are replaced. A heartbeat clears it.
	IsDead bool
	// ReturnEpoch is nonzero if another node has joined at the same address. The node is then dead as soon
	// as it is not live, and is removed once it holds nothing. Until then it can return on its own disk, which
	// it proves by holding this epoch, the first to start after that join. A delayed heartbeat proves nothing.
	ReturnEpoch meta.Epoch
	MemberID    MemberID // zero unless the node holds a replica of the group
	role        MemberRole
	// version is the ViewVersion of the last change that GetRecord or IsDead shows.
	version system.ViewVersion
	// FlagSettings and versions come from the last heartbeat.
	FlagSettings settings.Values
	versions     clusterversion.Range
	// Report comes from the last heartbeat. Snapshots omit it.
	Report NodeReport
}

// IsVoter reports whether the node votes in either half of the group's configuration.
func (n *Node) IsVoter() bool { return n.role != RoleNonVoter }

// HasStarted reports whether a heartbeat of the node has ever applied.
func (n *Node) HasStarted() bool { return n.Liveness.Incarnation != 0 }

// IsReplaced reports whether another node has joined at this one's address. See ReturnEpoch.
func (n *Node) IsReplaced() bool { return n.ReturnEpoch != 0 }

func (n *Node) markReplaced() {
	if n.ReturnEpoch = n.Liveness.Epoch; n.Liveness.IsLive {
		n.ReturnEpoch++
	}
}

// GetRecord returns the part of n that is in a system.View.
func (n *Node) GetRecord() meta.NodeRecord {
	return meta.NodeRecord{
		ID:              n.ID,
		Region:          n.Identity.Region,
		Address:         n.Identity.Address,
		HTTPAddress:     n.Identity.HTTPAddress,
		Membership:      n.Membership,
		Epoch:           n.Liveness.Epoch,
		IsLive:          n.Liveness.IsLive,
		EndedExpiration: n.Liveness.EndedExpiration,
		IsSystemMember:  n.MemberID != 0,
		IsRevoked:       n.IsRevoked(),
		StartsRegion:    n.startsRegion,
		IsReadOnly:      n.isReadOnly,
		Zone:            n.Identity.Zone,
	}
}
