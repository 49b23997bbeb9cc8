// Package startup decides whether and under which node ID a data directory may run: it joins a cluster, announces a
// restart, retires a copy, stops a diverged directory, and serves the recover command. It also keeps the records that
// the next start depends on: the time anchor, the boot markers and the advertised addresses.
package startup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/server/node"
	"github.com/tidemark-db/tidemark/internal/storage/datadir"
)

// Config holds the settings that a start depends on, and the operations on the node's storage.
type Config struct {
	Directory *datadir.Directory
	Time      hlc.Source
	Logger    *slog.Logger

	// Region, JoinAddresses, ClusterID and MaxClockOffset are the values of the flags with these names.
	Region         meta.Region
	JoinAddresses  []string
	ClusterID      string
	MaxClockOffset time.Duration
	// GetAddress returns --advertise, or else --listen. It has the bound port once the node listens.
	GetAddress func() string
	// OldestVersion is clusterversion.Oldest, except in tests. A directory below it is converted.
	OldestVersion clusterversion.Version
	// MarkerDirectory, if not empty, replaces the directory of the boot markers.
	MarkerDirectory string

	// CreateSystemGroup writes the system log of a cluster's first node, and CreateStorage the storage of any new node.
	CreateSystemGroup func(system.InitRequest) (system.JoinResult, error)
	CreateStorage     func(system.JoinResult) error
	// RunOnStoppedNode opens the storage for the duration of run, whose context ends if the engine fails.
	RunOnStoppedNode func(ctx context.Context, view *system.View, run func(context.Context, *node.Node) error) error
	// StartReport returns a report on an opened node, without its inventories.
	StartReport func(*node.Node) *recovery.Report
}

// Services answer other nodes and the recover command during one attempt to start.
type Services struct {
	Discovery *discovery.Service
	Recovery  *RecoveryService
	// WaitForFirstLookups returns once the host names of the seeds and the peers are resolved, or after a timeout.
	WaitForFirstLookups func(context.Context)
}

// State is what the attempts to start have found so far.
type State struct {
	// IsSuspended is true from a recover command's request until the node has rebuilt its storage.
	IsSuspended bool
	// IsRecovered is true for the start that follows that rebuild.
	IsRecovered bool
	// HasReceivedPlan is recovery.SuspendedNode.HasReceivedPlan for that rebuild.
	HasReceivedPlan bool
	// UnknownNodeID is a node that the --join addresses know and the data directory does not, or zero. See announceRestart.
	UnknownNodeID meta.NodeID
	// EarlierCommitsEnd is as in router.GatewayConfig. A commit can be ahead of the cluster time by the clock bound.
	EarlierCommitsEnd hlc.Instant
}

// Starter brings the node of a data directory into its cluster, as often as the process restarts that node.
// Each attempt calls CheckDirectory and PrepareNode, and after a failure or the end of the node PrepareRestart.
// Those methods and GetState belong to one goroutine.
type Starter struct {
	config Config
	state  State
}

// New returns a Starter without any attempt.
func New(config Config) *Starter { return &Starter{config: config} }

// GetState returns the current state.
func (s *Starter) GetState() State { return s.state }

// CheckDirectory precedes the opening of the ports. It returns the result of ReadView.
func (s *Starter) CheckDirectory() (*system.View, error) {
	view, err := s.ReadView()
	if err != nil {
		return nil, err
	}
	if s.config.Directory.GetIdentity().Seal.Inode != 0 {
		s.config.Logger.Warn("the file system of --data-dir has no birth times, so a copy may go undetected; delete the seal file of any restored directory")
	}
	return view, s.checkDivergence()
}

// PrepareNode returns the view with which the node may run. It joins a cluster first if the directory has no node ID.
// For a copy or a suspended node it serves the recover command instead, and always returns an error for PrepareRestart.
func (s *Starter) PrepareNode(ctx context.Context, services Services, stored *system.View) (*system.View, error) {
	if err := s.convertDirectory(ctx, services.Discovery); err != nil {
		return nil, err
	}
	if staged, err := recovery.LoadPlan(s.config.Directory); err != nil {
		return nil, err
	} else if staged != nil || s.state.IsSuspended || s.config.Directory.IsCopy() {
		return nil, cmp.Or(s.runRecovery(ctx, services, stored, staged), errRecovered)
	}
	services.WaitForFirstLookups(ctx)
	if s.config.Directory.GetIdentity().NodeID == 0 {
		return s.joinCluster(ctx, services.Discovery)
	}
	s.state.EarlierCommitsEnd = s.config.Time.ReadMonotonic().Add(s.config.MaxClockOffset)
	return s.announceRestart(ctx, services, stored)
}

// ReadView returns nil if the directory has never had a node ID.
func (s *Starter) ReadView() (*system.View, error) {
	encoded, err := s.config.Directory.ReadNodes()
	if errors.Is(err, fs.ErrNotExist) && s.config.Directory.GetIdentity().NodeID == 0 {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read the node records, which any other node's data directory can supply: %w", err)
	}
	return system.DecodeView(encoded)
}
