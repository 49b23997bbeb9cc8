package monitor

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/server/hotspots"
	"github.com/tidemark-db/tidemark/internal/server/node"
	"github.com/tidemark-db/tidemark/internal/storage/datadir"
	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// Config holds what a Monitor observes, and the functions through which it reports. All fields are required.
type Config struct {
	NodeID    meta.NodeID
	Node      *node.Node
	StoreLoop *eventloop.Loop
	Time      hlc.Source
	Logger    *slog.Logger
	// Registerer gets the metrics of the node's state.
	Registerer prometheus.Registerer

	Directory           *datadir.Directory
	Files               *diskspace.FS
	Engine              *pebbleengine.Engine
	StoreLog, SystemLog *raftlog.Log
	IsDiskFullSimulated func() bool

	// Version is that of the release, and Versions tracks the cluster version.
	Version           string
	Versions          *clusterversion.Tracker
	HasFaultInjection bool
	// MaxLag is the highest closed timestamp lag of a replica that has caught up.
	MaxLag              time.Duration
	KeyLoad, ClientLoad *hotspots.Sampler

	// IsCacheSmall is true if most rows cannot fit into the read cache.
	IsCacheSmall  bool
	IsCacheLoaded func() bool
	// DescribeVersionMismatch returns "" unless a running peer has an incompatible release.
	DescribeVersionMismatch func() string
	// FindWaitingNode is discovery.Service.FindWaitingNode.
	FindWaitingNode func(context.Context) (address string, hasAbsentSeed bool)
	// GetBackupStatus is called only while the node leads the system group.
	GetBackupStatus func(*system.Summary) *tidemarkv1.BackupStatus

	// SetServing gets the node's readiness after each sample.
	SetServing func(isReady bool)
	// OnStarted is called once, when the node has no startup work left.
	OnStarted func()
	// OnSample precedes each sample of the store. OnStartedSample follows those after OnStarted, about once a second.
	OnSample        func()
	OnStartedSample func(hasRecentRequests bool)
}
