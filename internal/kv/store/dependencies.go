package store

import (
	"log/slog"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// Dependencies are all of a store's connections to time, disk, network and threads.
// A server passes real ones and the simulation passes simulated ones.
type Dependencies struct {
	Time     *hlc.ClusterClock
	Engine   engine.Engine
	Log      nodelog.Log
	Network  meta.Network
	Cluster  Cluster
	Executor eventloop.Executor
	Logger   *slog.Logger
	// Versions tells which formats the store may write.
	Versions *clusterversion.Tracker
	// BootMarker is that of Log, or nil.
	BootMarker *restartcheck.BootMarker
	// IsGenerationNew means that this process has received the recovery plan that it has rebuilt Log from, so no replica needs a restart check.
	IsGenerationNew bool
	// PreviousRecord is the node's last known record from before this process.
	PreviousRecord meta.NodeRecord
	// The observers may be nil.
	RaftObserver    raftutil.Observer
	StorageObserver history.Observer
}

// Cluster is the store's view of the system group. All methods are called on the store's thread and return at once.
type Cluster interface {
	// GetLiveness returns this node's acknowledged heartbeat state.
	GetLiveness() meta.Liveness
	// GetNode returns the last known record of a node, this one included.
	GetNode(nodeID meta.NodeID) (meta.NodeRecord, bool)
	// GetHistoryHold returns the lowest timestamp that must stay readable, or hlc.MaxTimestamp.
	GetHistoryHold() hlc.Timestamp
	// GetPermittedThreshold returns the highest collection threshold that the system group has committed to, or zero.
	GetPermittedThreshold() hlc.Timestamp
	// GetRetention returns the cluster's retention period, or zero before the first answer to a heartbeat.
	GetRetention() time.Duration
	// GetAgedTimestamp returns a timestamp that all nodes had passed at least age of elapsed time ago, or zero.
	GetAgedTimestamp(age time.Duration) hlc.Timestamp
	// GetRedundancy returns the last report of which groups survive a lost disk.
	GetRedundancy() meta.Redundancy
	// CompleteCopyset returns the nodes of the range's voters, and others up to the replication factor.
	CompleteCopyset(descriptor *meta.Descriptor) []meta.NodeID
	// RequestEpochEnd asks that an epoch not be extended. It may be called once per range; requests are coalesced.
	RequestEpochEnd(nodeID meta.NodeID, epoch meta.Epoch)
	// ReportAwaitedEpoch says that a lease cannot settle until the epoch ends or its holder answers. It is repeated and coalesced likewise.
	ReportAwaitedEpoch(nodeID meta.NodeID, epoch meta.Epoch)
	// ListSystemMembers returns the nodes of the system group. Every node that keeps its epoch reaches one of them.
	ListSystemMembers() []meta.NodeID
	// PublishRange delivers info to the directory, retrying until it is recorded or superseded.
	PublishRange(info meta.RangeInfo)
	// ReportMergeEligibility delivers report to the system group's leader. If the range is eligible, later leaders get it too.
	ReportMergeEligibility(report meta.MergeReport)
	// WithdrawRange ends the repetition of what this node has published and reported of a range.
	WithdrawRange(rangeID meta.RangeID)
	// LookUpRange asks for the directory's entry of a range. The answer goes to Store.HandleDirectoryEntry or Store.HandleUnlistedRange.
	LookUpRange(rangeID meta.RangeID)
	// LookUpNewerRange is LookUpRange, but an entry of at most knownVersion goes to Store.HandleUnchangedRange.
	LookUpNewerRange(rangeID meta.RangeID, knownVersion meta.DescriptorVersion)
	// LookUpKey asks for the directory's entry of the range that holds key. An answer goes to Store.HandleKeyEntry.
	LookUpKey(key []byte)
	// AllocateRangeID returns an unused RangeID, or false while the node's pool is being refilled.
	AllocateRangeID() (meta.RangeID, bool)
}
