package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// Status summarizes a store for metrics and operators.
type Status struct {
	ReplicaCount int
	// LeaseCount is the number of ranges that this node serves as leaseholder, or is still handing over.
	LeaseCount int
	// WritableLeaseCount is the part of LeaseCount that has no unsettled predecessor.
	WritableLeaseCount int
	// ActiveCount is the number of replicas with unfinished work.
	ActiveCount int
	// UnservedCount is the number of replicas that no live leaseholder covers.
	UnservedCount int
	PeerCount     int
	LivePeerCount int
	// CutOffPeerCount is the number of peers that have long been unreachable although the system group hears from them.
	CutOffPeerCount int
	// LiveVotingPeerCount is the part of LivePeerCount outside read-only regions, which CutOffPeerCount omits too.
	LiveVotingPeerCount int
	PendingBytes        int64
	IsVerified          bool
	// PendingClockStep is hlc.PendingStep.Lead.
	PendingClockStep time.Duration
	// WallClockOffset is the wall clock minus the cluster time, and IsClockHealthy is true if that is within the clock bound.
	WallClockOffset         time.Duration
	IsClockHealthy          bool
	IsDiskLow               bool
	IsBelowPlacementReserve bool
	IsDiskStalled           bool
	Cache                   mvcc.CacheStats
	History                 history.Stats
	// Degradation is nil unless leases are kept off the node.
	Degradation *peerhealth.Degradation
	// AwaitedNodes are the nodes whose answer some replica needs before it votes, in ascending order.
	AwaitedNodes []meta.NodeID
	// FollowerLags covers every follower replica, idle ones included.
	FollowerLags []LagSample
	// LaggingRanges lists some of the replicas that are furthest behind, worst first.
	LaggingRanges []ReplicaStatus
	// StuckTransactions lists the oldest of StuckTransactionCount parts.
	StuckTransactions     []StuckTransaction
	StuckTransactionCount int

	// CatchUpQueueBytes is the disk space of the log entries that are kept for peers.
	CatchUpQueueBytes int64

	// Counts since the process started.
	ElectionCount, TakeoverCount, TransferCount, SplitCount, SnapshotCount, FullUpdateCount uint64
	// CatchUpEntryCount counts the log entries that have arrived in catch-up streams.
	CatchUpEntryCount uint64
	// DelayedAppendCount counts how often the entries of a range have had to wait for the credit of a peer.
	DelayedAppendCount uint64
	// CertifiedCheckCount counts the restart checks that have passed with an exclusion certificate.
	CertifiedCheckCount uint64
	// RangeMergeCount and AbortedRangeMergeCount count the merges of ranges that the node has committed and aborted as leaseholder.
	RangeMergeCount, AbortedRangeMergeCount uint64
	// ExpiryCount counts the finished merges of sorted runs into the base, RunMergeCount those into another sorted run,
	// and NoSpaceCount those that have found no disk space.
	ExpiryCount, RunMergeCount, NoSpaceCount uint64
	// TransactionRecoveryCount counts the attempts that the node has begun to decide without their coordinator.
	TransactionRecoveryCount uint64
}

// LagSample is the closed timestamp lag that ReplicaCount follower replicas share.
type LagSample struct {
	Lag          time.Duration
	ReplicaCount int
}

// LagCause says why a replica's closed timestamp is behind.
type LagCause string

// The causes of lag.
const (
	LagNone           LagCause = "none"
	LagNoLease        LagCause = "no_lease"
	LagMissedUpdate   LagCause = "missed_update"
	LagUnappliedIndex LagCause = "unapplied_index"
	LagTransaction    LagCause = "undecided_transaction"
	LagClock          LagCause = "clock"
)

// ReplicaStatus describes one replica.
type ReplicaStatus struct {
	Range        meta.RangeInfo
	LeaseEpoch   meta.Epoch
	IsLeader     bool
	IsServing    bool
	Term         meta.Term
	AppliedIndex meta.LogIndex
	// AnnouncedIndex is the index in the leaseholder's latest promise, or zero.
	AnnouncedIndex            meta.LogIndex
	ClosedTimestamp           hlc.Timestamp
	CollectionThreshold       hlc.Timestamp
	SizeBytes                 int64
	IsStartReleased, IsFrozen bool
	Lag                       time.Duration
	Cause                     LagCause
	// AssignedVoters are those of the assignment that the replica would carry out as the leaseholder, or nil.
	AssignedVoters []meta.NodeID
	// Explanation is one sentence on Cause, with the values that led to it.
	Explanation string
}
