// Package server runs one node as a process: it connects package node to real disks, sockets and
// clocks, brings the node into a cluster, and serves the gRPC and HTTP interfaces.
//
// The frontend listens from the start, and refuses most requests until it is given a runningNode.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/memorylimit"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/net/faults"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/server/hotspots"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
	"github.com/tidemark-db/tidemark/internal/server/memory"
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
	// unknownNodeID is a node that the --join addresses know and the data directory does not, or zero. See announceRestart.
	unknownNodeID meta.NodeID
	// isSuspended is true from a recover command's request until the node has rebuilt its storage.
	isSuspended bool
	// isRecovered is true for the start that follows that rebuild.
	isRecovered bool
	// hasReceivedPlan is recovery.SuspendedNode.HasReceivedPlan for that rebuild.
	hasReceivedPlan bool
	// earlierCommitsEnd is as in router.GatewayConfig. A commit can be ahead of the cluster time by the clock bound.
	earlierCommitsEnd hlc.Instant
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
	if err := p.checkClusterID(); err != nil {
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
		if err := p.prepareRestart(err); p.isInterruptedSpaceWait(err) {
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
	p.plan = p.plan.FitToDisk(space.TotalBytes)
	p.guardFiles()
	p.versions = p.newVersionTracker()
	if config.HasFaultInjection {
		p.fs = p.disk.WrapFS(p.fs)
	}
	config.logWarnings()
	p.time.SetOffset(config.ClockOffset)
	return p, nil
}

// runIdentity serves under the data directory's current identity, and joins a cluster first if it has no node ID.
func (p *process) runIdentity(ctx context.Context) error {
	view, err := p.readView()
	if err != nil {
		return err
	}
	if p.directory.GetIdentity().Seal.Inode != 0 {
		p.config.Logger.Warn("the file system of --data-dir has no birth times, so a copy may go undetected; delete the seal file of any restored directory")
	}
	if err := p.checkDivergence(); err != nil {
		return err
	}
	front, err := p.startFrontend(p.listSeeds(view))
	if err != nil {
		return err
	}
	defer front.stopServers()
	if err := p.convertDirectory(ctx, front); err != nil {
		return err
	}
	if staged, err := recovery.LoadPlan(p.directory); err != nil {
		return err
	} else if staged != nil || p.isSuspended || p.directory.IsCopy() {
		return cmp.Or(p.runRecovery(ctx, front, view, staged), errRecovered)
	}
	front.names.waitForFirstLookups(ctx)
	if p.directory.GetIdentity().NodeID == 0 {
		view, err = p.joinCluster(ctx, front.discovery)
	} else {
		p.earlierCommitsEnd = p.time.ReadMonotonic().Add(p.config.MaxClockOffset)
		view, err = p.announceRestart(ctx, front, view)
	}
	if err != nil {
		return err
	}
	return p.runNode(ctx, front, view)
}

// readView returns nil if the directory has never had a node ID.
func (p *process) readView() (*system.View, error) {
	encoded, err := p.directory.ReadNodes()
	if errors.Is(err, fs.ErrNotExist) && p.directory.GetIdentity().NodeID == 0 {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read the node records, which any other node's data directory can supply: %w", err)
	}
	return system.DecodeView(encoded)
}

// listSeeds returns --join, and for a node that has given up its ID also the system group's last known members.
// A copy on a machine that the cluster does not know joins it only through --join.
func (p *process) listSeeds(view *system.View) []string {
	seeds := slices.Clone(p.config.JoinAddresses)
	isOwn := func(record meta.NodeRecord) bool {
		return record.Address == cmp.Or(p.config.AdvertiseAddress, p.config.ListenAddress)
	}
	if identity := p.directory.GetIdentity(); view != nil && identity.NodeID == 0 && identity.ClusterID != "" && slices.ContainsFunc(view.Nodes, isOwn) {
		for _, record := range view.Nodes {
			if record.IsSystemMember && !slices.Contains(seeds, record.Address) {
				seeds = append(seeds, record.Address)
			}
		}
	}
	return seeds
}
