// Package server runs one node as a process: it connects package node to real disks, sockets and
// clocks, brings the node into a cluster, and serves the gRPC and HTTP interfaces.
//
// It only connects its parts, none of which imports another: memory, frontend, startup and monitor. See README.md.
package server

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/memorylimit"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/net/faults"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/server/hotspots"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
	"github.com/tidemark-db/tidemark/internal/server/memory"
	"github.com/tidemark-db/tidemark/internal/server/monitor"
	"github.com/tidemark-db/tidemark/internal/server/node"
	"github.com/tidemark-db/tidemark/internal/server/startup"
	"github.com/tidemark-db/tidemark/internal/storage/datadir"
	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
)

// process holds what outlives a node ID.
type process struct {
	config      Config
	versions    *clusterversion.Tracker
	guard       *security.Guard
	keyLoad     *hotspots.Sampler
	clientLoad  *hotspots.Sampler
	directory   *datadir.Directory
	time        *hlc.SystemSource
	budget      *memory.Budget
	plan        memory.Plan
	descriptors memory.DescriptorPlan
	limiter     *memory.Limiter
	scaler      *processorScaler
	sockets     boundSockets
	starter     *startup.Starter
	// fs is guardedFS, behind disk if fault injection is on.
	fs        vfs.FS
	guardedFS *diskspace.FS
	disk      faults.Disk
	network   faults.Network
}

// Run serves until ctx ends or the node fails. When ctx ends, it hands over the node's leases, finishes the
// requests in flight and returns nil, within config.ShutdownTimeout.
func Run(ctx context.Context, config Config) error {
	p, err := newProcess(config)
	if err != nil {
		return err
	}
	defer p.directory.Close()
	if err := p.starter.CheckClusterID(); err != nil {
		return err
	}
	defer p.sockets.closeSockets()
	defer context.AfterFunc(ctx, p.guardedFS.StopWaiting)()
	p.limiter = memory.StartLimiter(p.plan, config.Logger)
	defer p.limiter.StopAdjusting()
	socket.StartPauseDetection()
	for {
		err := p.runIdentity(ctx)
		if err == nil || ctx.Err() != nil && errors.Is(err, ctx.Err()) {
			return nil
		}
		if err := p.starter.PrepareRestart(err); p.isInterruptedSpaceWait(err) {
			config.Logger.Warn("the shutdown has ended a wait for disk space", "error", err)
			return nil
		} else if err != nil {
			return err
		}
	}
}

func newProcess(config Config) (*process, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	readMemoryLimit := memorylimit.ReadBytes
	if config.readMemoryLimit != nil {
		readMemoryLimit = config.readMemoryLimit
	}
	budget := memory.NewBudget(config.MemoryBytes, readMemoryLimit, config.Logger)
	config.MemoryBytes = budget.UpdateBytes()
	p := &process{config: config, budget: budget, time: hlc.NewSystemSource(), plan: memory.NewPlan(config.MemoryBytes), scaler: newProcessorScaler(), fs: vfs.Default}
	descriptorCount, err := memory.ReadDescriptorLimit()
	if err != nil {
		return nil, err
	}
	p.descriptors = memory.NewDescriptorPlan(cmp.Or(config.descriptorCount, descriptorCount), config.MemoryBytes)
	p.keyLoad, p.clientLoad = hotspots.NewSampler(), hotspots.NewSampler()
	p.guard, err = security.NewGuard(security.Config{
		CertsDirectory:   config.CertsDirectory,
		IsInsecure:       config.IsInsecure,
		ListenAddresses:  []string{config.ListenAddress, config.HTTPAddress},
		AdvertiseAddress: config.AdvertiseAddress,
		AllowedOrigins:   config.HTTPAllowedOrigins,
		CrossOriginPaths: httpapi.ListPaths(),
		ClientLoad:       p.clientLoad,
		Logger:           config.Logger,
	})
	if err != nil {
		return nil, err
	}
	if p.directory, err = datadir.Open(config.DataDirectory, config.Region); err != nil {
		return nil, err
	}
	space, err := p.directory.MeasureSpace()
	if err != nil {
		return nil, errors.Join(err, p.directory.Close())
	}
	p.plan = p.plan.FitToDisk(space.TotalBytes, monitor.GetReservedBytes(space.TotalBytes))
	p.guardFiles()
	p.versions, p.starter = p.newVersionTracker(), p.newStarter()
	if config.HasFaultInjection {
		p.fs = p.disk.WrapFS(p.fs)
	}
	config.logWarnings()
	p.time.SetOffset(config.ClockOffset)
	return p, nil
}

// runIdentity serves under the data directory's current identity, and joins a cluster first if it has no node ID.
func (p *process) runIdentity(ctx context.Context) error {
	view, err := p.starter.CheckDirectory()
	if err != nil {
		return err
	}
	front, err := p.startServers(p.starter.ListSeeds(view))
	if err != nil {
		return err
	}
	defer front.StopServers()
	services := startup.Services{Discovery: front.discovery, Recovery: front.recovery, WaitForFirstLookups: front.WaitForFirstLookups}
	if view, err = p.starter.PrepareNode(ctx, services, view); err != nil {
		return err
	}
	return p.runNode(ctx, front, view)
}

func (p *process) newVersionTracker() *clusterversion.Tracker {
	versions := clusterversion.Range{Min: max(p.directory.GetVersion(), p.config.getOldestVersion()), Max: clusterversion.Latest}
	return clusterversion.NewTracker(versions, func(version clusterversion.Version) error {
		p.config.Logger.Info("storing a finalized cluster version", "cluster_version", version)
		return p.directory.RaiseVersion(version)
	})
}

func (p *process) newStarter() *startup.Starter {
	return startup.New(startup.Config{
		Directory:         p.directory,
		Time:              p.time,
		Logger:            p.config.Logger,
		Region:            p.config.Region,
		JoinAddresses:     p.config.JoinAddresses,
		ClusterID:         p.config.ClusterID,
		MaxClockOffset:    p.config.MaxClockOffset,
		GetAddress:        func() string { return cmp.Or(p.config.AdvertiseAddress, p.config.ListenAddress) },
		OldestVersion:     p.config.getOldestVersion(),
		MarkerDirectory:   p.config.markerDirectory,
		CreateSystemGroup: p.createSystemGroup,
		CreateStorage:     p.createStorage,
		RunOnStoppedNode:  p.runOnStoppedNode,
		StartReport:       func(opened *node.Node) *recovery.Report { return p.newReporter(opened)() },
	})
}
