package meta

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// Membership is a node's administrative state.
type Membership uint8

// A node is active until an operator, a shutdown or the dead node timeout changes that.
const (
	// MembershipActive nodes take replicas and leases.
	MembershipActive Membership = iota
	// MembershipDraining nodes keep their replicas and hand over their leases, until they restart.
	MembershipDraining
	// MembershipDecommissioning nodes hand over their replicas and their leases.
	MembershipDecommissioning
	// MembershipRemoved nodes never return under the same NodeID.
	MembershipRemoved
)

// NodeRecord is what every node knows of a node. It changes with epochs, not with heartbeats.
type NodeRecord struct {
	ID          NodeID
	Region      Region
	Address     string
	HTTPAddress string
	Membership  Membership
	// Epoch is the lowest epoch that has not ended. It starts at 1, and only grows.
	Epoch Epoch
	// IsLive is true once the node has sent a heartbeat in Epoch.
	IsLive bool
	// EndedExpiration is the highest expiration of all epochs below Epoch.
	EndedExpiration hlc.Timestamp
	// IsSystemMember is true if the node holds a replica of the system group.
	IsSystemMember bool
	// IsRevoked is true once the system group refuses all further heartbeats of the node. Nothing but a recovery undoes that.
	IsRevoked bool
	// StartsRegion is true if the node joined a running cluster that had no node in Region, apart from removed ones.
	StartsRegion bool
	// IsReadOnly is true if Region is read-only, so that the node gets only replicas with RoleNonVoter.
	IsReadOnly bool
	// Zone names a failure domain inside Region, or is empty.
	Zone string
}

// ZoneID identifies a zone in a cluster. A node without a zone is the only one with its ZoneID.
type ZoneID struct {
	region Region
	name   string
	nodeID NodeID
}

// GetZoneID returns the zone of the node.
func (r NodeRecord) GetZoneID() ZoneID {
	if r.Zone == "" {
		return ZoneID{nodeID: r.ID}
	}
	return ZoneID{region: r.Region, name: r.Zone}
}

// IsRevocationEffective reports whether the node is removed, or down for good, so that nothing waits for it.
func (r NodeRecord) IsRevocationEffective() bool {
	return r.Membership == MembershipRemoved || r.IsRevoked && !r.IsLive
}

// CanBeVerifier reports whether the node has ever had an epoch, without which its ranges take no part in Raft, and is not written off.
func (r NodeRecord) CanBeVerifier() bool {
	return (r.IsLive || r.EndedExpiration != 0) && !r.IsRevocationEffective()
}

// Liveness is a node's own heartbeat state, as acknowledged by the system group.
type Liveness struct {
	// Epoch was started by this process. It is zero before the first acknowledgement.
	Epoch Epoch
	// Expiration is above every timestamp that the node may write or close in Epoch.
	Expiration hlc.Timestamp
	// ValidUntil is the instant until which the node counts itself as live. No guarantee may rely on it; see IsGuaranteed.
	ValidUntil hlc.Instant
}

// MaxEpochEndLead is how much sooner than its TTL an epoch can end, once another node has taken over one of its leases.
const MaxEpochEndLead = 400 * time.Millisecond

// IsGuaranteed reports whether the system group cannot have ended Epoch by now.
func (l Liveness) IsGuaranteed(now hlc.Instant) bool {
	return l.ValidUntil != 0 && now.Add(MaxEpochEndLead) < l.ValidUntil
}

// RangeLoad is the rate of requests that only a range's leaseholder can serve.
type RangeLoad struct {
	RangeID           RangeID
	RequestsPerSecond uint32
}

// Usage is how much of one resource the replicas of a node use.
type Usage struct {
	Total int64
	// Highest lists a few of the replicas that use most, in about descending order. It omits those that are not worth a move.
	Highest []RangeUsage
}

// RangeUsage is one replica's part of a Usage.
type RangeUsage struct {
	RangeID RangeID
	Amount  int64
}

// NodeLoad is a node's input to placement decisions.
type NodeLoad struct {
	ReplicaCount int
	LeaseCount   int
	// RequestsPerSecond is the sum over all leases of the node.
	RequestsPerSecond uint32
	// HotRanges lists the busiest leases, in descending order.
	HotRanges []RangeLoad
	// Reads counts the keys per second that any replica could have served, and Bytes the size of the replicas.
	Reads, Bytes Usage
	// Replicas leave a node with IsDiskLow, and none is added while it has IsBelowPlacementReserve.
	IsDiskLow, IsBelowPlacementReserve bool
	// KeptReplicaCount is the number of replicas that stay on a node with IsDiskLow.
	KeptReplicaCount int
	// IsDegraded keeps leases off the node.
	IsDegraded bool
	// AwaitedNodes are the verifiers that are not live, and without which some replica cannot vote or campaign.
	AwaitedNodes []NodeID
	Health       HealthReport
}

// Assignment tells a range's leaseholder where the range belongs. It is idempotent, and is repeated
// until the directory shows the result. The leaseholder adds each missing replica as a learner,
// swaps it for a surplus voter, removes that and transfers the lease. If its own replica is surplus,
// it transfers the lease first and passes the assignment on.
type Assignment struct {
	RangeID RangeID
	// Replicas lists the nodes of all voters. Empty keeps the current replicas.
	Replicas []NodeID
	// NonVoters lists the nodes of all replicas with RoleNonVoter, unless Replicas is empty. They change after the voters.
	NonVoters []NodeID
	// Leaseholder is zero if any replica may hold the lease.
	Leaseholder NodeID
	// SplitKey, unless empty, must become the start of a range. Such an assignment moves nothing.
	SplitKey []byte
}
