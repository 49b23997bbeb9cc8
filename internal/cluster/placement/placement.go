// Package placement decides which nodes hold each range's replicas and lease.
//
// Every node sends periodic updates to each peer, a node with which it shares a range. To bound
// the peers, ranges are stored on a small number of copysets: sets of nodes, one per region.
// PlaceRanges lays out a new cluster, and Plan keeps a running one repaired and balanced.
//
// All functions are deterministic, and perform no I/O.
package placement

import "github.com/tidemark-db/tidemark/internal/base/meta"

const (
	// MaxPeers bounds the peers of a node, where the sizes of the regions allow it. Standbys double it.
	MaxPeers = 16
	// MaxReadOnlyRegions bounds the non-voters of a range, to each of which its leaseholder sends every write.
	MaxReadOnlyRegions = 4
)

// Node is what placement knows of a node.
type Node struct {
	Record meta.NodeRecord
	// IsDead is true if the node has not been live for the dead node timeout. A node that is
	// neither live nor dead is expected to return: it keeps its replicas, and gets no more.
	IsDead bool
	// HasFailed is true from the voter timeout after the node's last heartbeat, until it has been live for the stable period.
	HasFailed bool
	// IsReturning is true if the node was dead, and has not been live for the stable period since.
	IsReturning bool
	// IsRejoining is true if the node may have had itself decommissioned, in order to join again under a new ID. Its region stays.
	IsRejoining bool
	// Load is the node's latest report. Replica and lease counts come from the RangeIndex instead.
	Load meta.NodeLoad
	// FinishedAssignmentCount is the result of AssignmentMeter.GetCount.
	FinishedAssignmentCount int
}

// LeasePreference keeps in Region the leases of the ranges whose keys have Prefix.
// The longest matching prefix applies.
type LeasePreference struct {
	Prefix []byte
	Region meta.Region
}

// isMember reports whether the node is expected to hold voters from now on.
func (n *Node) isMember() bool { return n.isStaying() && !n.Record.IsReadOnly }

// isStaying reports whether the node is expected to hold replicas from now on.
func (n *Node) isStaying() bool {
	return !n.IsDead && (n.Record.Membership == meta.MembershipActive || n.Record.Membership == meta.MembershipDraining)
}

// isStable reports whether the node is a member that runs, and can be expected to go on.
func (n *Node) isStable() bool { return n.isRunningStably() && !n.Record.IsReadOnly }

// isRunningStably is isStable for the nodes of any region, read-only ones included.
func (n *Node) isRunningStably() bool { return n.isStaying() && n.Record.IsLive && !n.IsReturning }

// isDown reports whether the node has not been live for the voter timeout, or for the dead node timeout.
func (n *Node) isDown() bool { return !n.Record.IsLive && (n.HasFailed || n.IsDead) }

// isAvailable reports whether the node can take a lease or a vote now.
func (n *Node) isAvailable() bool { return n.isActive() && !n.Record.IsReadOnly }

func (n *Node) isActive() bool {
	return n.Record.IsLive && !n.IsDead && n.Record.Membership == meta.MembershipActive
}
