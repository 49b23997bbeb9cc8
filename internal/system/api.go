package system

import (
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/internal/directory"
	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/placement"
	"github.com/tidemark-db/tidemark/internal/store"
)

// StoreID is a random identifier that a node draws for an empty data directory, before it has a NodeID.
type StoreID [16]byte

// JoinRequest describes a node that has no NodeID yet.
type JoinRequest struct {
	StoreID              StoreID
	Region               meta.Region
	Address, HTTPAddress string
}

// JoinResult is what a node needs to call store.Bootstrap and to start.
type JoinResult struct {
	ClusterID string
	NodeID    meta.NodeID
	View      *View
	// Ranges holds the node's initial ranges. It is empty unless the node was part of the InitRequest.
	Ranges []meta.RangeInfo
}

// InitRequest describes a new cluster.
type InitRequest struct {
	ClusterID string
	// Nodes get the IDs 1 to len(Nodes), in this order.
	Nodes []JoinRequest
	// FirstMember is the node that calls Initialize. It is the group's only voter until others have joined.
	FirstMember meta.NodeID
	// SplitKeys are in strictly ascending order.
	SplitKeys [][]byte
}

// Initialize writes a new cluster's state to the empty system log of request.FirstMember, and calls
// done, from any goroutine, with that node's JoinResult once the state is durable. The caller then
// reopens the log and starts the node. All other nodes get their results from Member.Join.
func Initialize(log store.Log, request InitRequest, done func(JoinResult, error)) {
	done(JoinResult{}, errors.ErrUnsupported)
}

// HoldID is a random identifier that the owner of a history hold chooses.
type HoldID [16]byte

// NodeSummary describes one node.
type NodeSummary struct {
	Record meta.NodeRecord
	// IsDead is true while the node's replicas are being, or have been, replaced.
	IsDead        bool
	IsSystemVoter bool
	// Counts comes from the directory, and is the progress of a drain or a decommission.
	Counts directory.NodeCounts
	// Load is the node's last report, without HotRanges.
	Load meta.NodeLoad
}

// Summary describes the cluster, as one member knows it.
type Summary struct {
	// Leader is zero if no leader is known.
	Leader     meta.NodeID
	RangeCount int
	directory.HealthCounts
	// Nodes[i].Record.ID is i+1.
	Nodes            []NodeSummary
	LeasePreferences []placement.LeasePreference
}

// Member is a node's replica of the system group. The methods below may be called from any goroutine.
// done is called at most once, on the system thread or in a background task, and must not block; it is
// not called after the loop has stopped. Its error is a *NotLeaderError or a *meta.Error.
type Member struct{}

// Join assigns a NodeID, and is idempotent by StoreID. Other nodes at the same Address are treated
// as dead. The error is ErrStaleDisk if a node with this StoreID has already sent a heartbeat.
func (m *Member) Join(request JoinRequest, done func(JoinResult, error)) {}

// SetMembership drains a node, decommissions it, or returns it to service.
func (m *Member) SetMembership(nodeID meta.NodeID, membership meta.Membership, done func(NodeSummary, error)) {
}

// SetLeasePreference replaces the preference of a prefix. An empty Region removes it.
func (m *Member) SetLeasePreference(preference placement.LeasePreference, done func(error)) {}

// SetHistoryHold creates or renews a hold that keeps timestamp readable for ttl. A ttl of zero releases it.
func (m *Member) SetHistoryHold(id HoldID, timestamp hlc.Timestamp, ttl time.Duration, done func(error)) {
}

// GetSummary answers from local state, with no quorum. It fails if this node holds no replica of the group.
func (m *Member) GetSummary(done func(Summary, error)) {}

// GetDirectory returns the local directory at once, or false if this node holds no replica of the group.
func (m *Member) GetDirectory() (directory.Snapshot, bool) { return directory.Snapshot{}, false }

// GetLeader returns the leader that this member knows, or zero.
func (m *Member) GetLeader() meta.NodeID { return 0 }
