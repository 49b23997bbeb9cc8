package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/faults"
	"github.com/tidemark-db/tidemark/internal/net/tickloop"
	"github.com/tidemark-db/tidemark/internal/net/transport"
	"github.com/tidemark-db/tidemark/internal/server/admin"
	"github.com/tidemark-db/tidemark/internal/server/backupservice"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
	"github.com/tidemark-db/tidemark/internal/server/forward"
	"github.com/tidemark-db/tidemark/internal/server/memory"
	"github.com/tidemark-db/tidemark/internal/server/monitor"
	"github.com/tidemark-db/tidemark/internal/server/node"
	"github.com/tidemark-db/tidemark/internal/server/startup"
)

const peerIdleTimeout = time.Minute

// runningNode is an opened node and the services around it. Its fields are constant.
type runningNode struct {
	id                    meta.NodeID
	logger                *slog.Logger
	node                  *node.Node
	storeLoop, systemLoop *eventloop.Loop
	transport             *transport.Transport
	socketLoops           tickloop.Pool
	addresses             *addressBook
	monitor               *monitor.Monitor
	cache                 *cacheKeeper
	startReport           func() *recovery.Report

	forwarder *forward.Forwarder
	admin     *admin.Service
	backup    *backupservice.Service
	data      *dataservice.Service
	gateway   *router.Client
}

// runNode opens the node and serves until ctx ends, which is a graceful shutdown, or until the node fails.
func (p *process) runNode(ctx context.Context, front *servers, view *system.View) (err error) {
	nodeCtx, stopNode := context.WithCancelCause(context.Background())
	defer stopNode(nil)
	restoreGCPercent := memory.RaiseGCPercent()
	defer restoreGCPercent()
	markers, closeMarkers := p.starter.OpenBootMarkers()
	defer closeMarkers()
	disks, err := p.openStorage(stopNode)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disks.closeFiles()) }()
	r, err := p.openNode(front, disks, markers, view, stopNode)
	if err != nil {
		return err
	}
	r.monitor = p.newMonitor(r, front, disks, restoreGCPercent)
	p.starter.RestoreClock(r.node.Clock)
	p.createServices(r, front)
	if nodeID := p.starter.GetState().UnknownNodeID; nodeID != 0 {
		r.systemLoop.Post(func() { r.node.Member.AdmitSender(nodeID) })
	}

	var tasks sync.WaitGroup
	tasks.Go(func() { stopNode(r.storeLoop.Run(nodeCtx, r.node.ProcessStore)) })
	tasks.Go(func() { stopNode(r.systemLoop.Run(nodeCtx, r.node.ProcessSystem)) })
	tasks.Go(func() { r.addresses.persistViews(nodeCtx) })
	tasks.Go(func() {
		r.addresses.announceWhileNotLive(nodeCtx, r.isLivenessConfirmed, func() discovery.AnnounceResult {
			// A seed of another cluster is an error only at start, and reports no addresses.
			announced, err := front.discovery.AnnounceSelf(nodeCtx, r.id, r.node.GetView())
			if errors.Is(err, system.ErrDuplicateNode) {
				stopNode(err)
			}
			return announced
		})
	})
	tasks.Go(func() { p.starter.ConfirmAdvertisedAddress(nodeCtx, r.node) })
	tasks.Go(func() { r.keepStandbyConnections(nodeCtx) })
	tasks.Go(func() { r.monitor.RunChecks(nodeCtx) })
	tasks.Go(func() {
		p.budget.FollowLimit(nodeCtx, p.config.MemoryBytes, func(plan memory.Plan) { p.applyMemoryPlan(plan, r, front, disks) })
	})
	tasks.Go(func() { r.cache.loadAndSave(nodeCtx, r) })
	tasks.Go(func() { r.indexAbsentKeys(nodeCtx) })
	tasks.Go(func() { p.saveAgeLogPeriodically(nodeCtx, r) })
	tasks.Go(func() { p.starter.MaintainTimeAnchor(nodeCtx, r.node.Clock) })
	if p.config.ScalesProcessors {
		tasks.Go(func() { p.scaler.followLoad(nodeCtx) })
	}
	p.attachNode(front, r)

	select {
	case <-nodeCtx.Done():
		err = context.Cause(nodeCtx)
	case <-front.recovery.GetSuspensionRequests():
		err = startup.ErrSuspended
	case <-ctx.Done():
		// The store's loop waits for a running checkpoint, which takes minutes on a slow disk. The log still has its writes.
		defer time.AfterFunc(p.config.ShutdownTimeout, disks.engine.CancelCheckpoints).Stop()
		p.shutDown(nodeCtx, front.Frontend, r)
	}
	stopNode(nil)
	r.transport.Close()
	r.forwarder.Close()
	r.gateway.Close()
	front.StopServers()
	r.data.Close()
	// The loops wait for their background tasks, which an injected stall would hold forever.
	p.disk.SetFaults(faults.DiskFaults{})
	p.network.SetFaults(faults.NetworkFaults{})
	p.time.SetOffset(p.config.ClockOffset)
	tasks.Wait()
	p.saveAgeLog(r.node.EncodeAgeLog())
	if errors.Is(err, system.ErrDiverged) {
		err = p.starter.ReportDivergence(ctx, front.discovery, r.transport.ListAddresses(), err)
	}
	if errors.Is(err, system.ErrLogEndLost) {
		err = fmt.Errorf("newest segment in %s: %w", p.directory.GetLogPath(), err)
	}
	return errors.Join(err, r.node.Store.Close())
}

// isLivenessConfirmed is false for a sole system voter that misses a peer. It acknowledges its own heartbeats, even if that peer follows a copy of it.
func (r *runningNode) isLivenessConfirmed() bool {
	view := r.node.GetView()
	isMissing := func(peer meta.NodeRecord) bool { return !peer.IsLive || !r.transport.IsConnected(peer.ID) }
	return r.node.IsLive() && (!view.IsSoleMember(r.id) || !slices.ContainsFunc(discovery.ListPeers(view, r.id), isMissing))
}

func (p *process) openNode(front *servers, disks *storage, markers node.BootMarkers, view *system.View, stopNode func(error)) (*runningNode, error) {
	identity, state := p.directory.GetIdentity(), p.starter.GetState()
	logger := p.config.Logger.With("local_node", identity.NodeID)
	r := &runningNode{id: identity.NodeID, logger: logger, storeLoop: eventloop.New(p.time), systemLoop: eventloop.New(p.time)}
	r.transport = transport.New(transport.Config{
		ClusterID:         identity.ClusterID,
		Generation:        identity.Generation,
		OnNewerGeneration: func(generation meta.ClusterGeneration) { stopNode(system.NewLostNodeError(generation)) },
		NodeID:            r.id,
		Region:            p.config.Region,
		Versions:          p.versions,
		Address:           p.config.AdvertiseAddress,
		TLS:               p.guard.NewPeerTLSConfig(),
		RoundTrips:        p.config.RoundTrips,
		Impairment:        p.getImpairment(),
		Loops:             &r.socketLoops,
		BacklogBytes:      p.plan.BacklogBytes,
		CatchUpBytes:      int(p.plan.RetainedLogBytes),
		IdleTimeout:       peerIdleTimeout,
		Registerer:        front.registry,
		Logger:            logger,
	})
	r.addresses = newAddressBook(r.transport, p.directory, logger)
	r.addresses.handleViewChange(view, true)
	var err error
	r.node, err = node.Open(p.newNodeConfig(r.id), node.Dependencies{
		Ages:            p.loadAgeLog(),
		Time:            p.time,
		Engine:          disks.engine,
		StoreLog:        disks.storeLog,
		SystemLog:       disks.systemLog,
		BootMarkers:     markers,
		IsGenerationNew: state.IsRecovered && state.HasReceivedPlan,
		Network:         r.transport,
		IsPortClosed:    r.transport.IsPortClosed,
		StoreExecutor:   r.storeLoop,
		SystemExecutor:  r.systemLoop,
		Logger:          logger,
		View:            view,
		OnViewChange:    r.addresses.handleViewChange,
	})
	if err != nil {
		r.transport.Close()
		return nil, err
	}
	for channel := range meta.ChannelCount {
		r.transport.SetReceiver(channel, transport.Receiver{Deliver: r.node.Deliver, Executor: r.node.GetExecutor(channel)})
	}
	r.startReport = p.newReporter(r.node)
	r.cache = p.newCacheKeeper(r, logger)
	return r, nil
}

func (p *process) newNodeConfig(nodeID meta.NodeID) node.Config {
	config := node.NewConfig(nodeID)
	config.Store.Generation, config.Store.GenerationStart = p.directory.GetGeneration(), p.directory.GetIdentity().GenerationStart
	config.Store.RandomSeed = rand.Uint64()
	config.Store.CloseInterval = p.config.CloseInterval
	config.Store.PeerTimeout = max(config.Store.PeerTimeout, 3*p.config.CloseInterval)
	config.Store.MaxClockOffset = p.config.MaxClockOffset
	config.Store.Retention = p.config.Retention
	config.Store.SplitBytes = min(p.config.SplitBytes, maxSplitBytes)
	config.Store.PendingBytes, config.Store.MinWindowBytes = p.plan.PendingBytes, p.plan.MinWindowBytes
	config.Store.CacheBytes, config.Store.BufferBytes = p.plan.CacheBytes, p.plan.BufferBytes
	config.Store.RetainedLogBytes, config.Store.CopiedRecordBytes = p.plan.RetainedLogBytes, p.plan.CopiedRecordBytes
	config.Store.IncomingSnapshotBytes, config.IntakeBytes = p.plan.IntakeBytes, p.plan.IntakeBytes
	config.InboxBytes = p.plan.InboxBytes
	config.Store.CheckpointBytes = max(config.Store.CheckpointBytes, p.plan.BufferBytes)
	config.Store.LoadExtensionBytes = p.plan.LoadExtensionBytes
	config.Store.FlushesToBase = p.plan.BufferBytes >= minBaseFlushBufferBytes
	config.System.Versions = p.versions
	config.System.RandomSeed = rand.Uint64()
	config.System.Address = p.config.AdvertiseAddress
	config.System.StoreID = p.directory.GetIdentity().StoreID
	config.System.HTTPAddress, config.System.Zone = p.getAdvertisedHTTPAddress(), p.config.Zone
	config.System.MaxClockOffset = p.config.MaxClockOffset
	config.System.DeadNodeTimeout = p.config.DeadNodeTimeout
	return config
}

// minBaseFlushBufferBytes is the write buffer from which store.Config.FlushesToBase is set. A smaller one fills no table.
const minBaseFlushBufferBytes = 16 << 20
