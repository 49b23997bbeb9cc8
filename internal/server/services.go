package server

import (
	"context"
	"net"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/server/admin"
	"github.com/tidemark-db/tidemark/internal/server/backupservice"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
	"github.com/tidemark-db/tidemark/internal/server/forward"
	"github.com/tidemark-db/tidemark/internal/server/memory"
	"github.com/tidemark-db/tidemark/internal/server/monitor"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func (p *process) createServices(r *runningNode, front *servers) {
	clusterID := p.directory.GetIdentity().ClusterID
	r.forwarder = forward.New(forward.Config{
		NodeID: r.id, GetView: r.node.GetView, GetLeader: r.node.Member.GetLeader,
		Dial: func(ctx context.Context, nodeID meta.NodeID) (net.Conn, error) {
			// A relayed connection stays until it is idle or unresponsive.
			return r.transport.DialTunnelOrRelay(ctx, nodeID, func() {})
		},
	})
	getExcessClockOffset := func() time.Duration { return measureExcessClockOffset(r.node.Clock) }
	r.admin = admin.NewService(admin.Config{
		Generation:           p.directory.GetGeneration(),
		ClusterID:            clusterID,
		NodeID:               r.id,
		Node:                 r.node,
		KeyLoad:              p.keyLoad,
		ClientLoad:           p.clientLoad,
		StoreExecutor:        r.storeLoop,
		Forwarder:            r.forwarder,
		Time:                 p.time,
		RoundTrips:           p.config.RoundTrips,
		GetExcessClockOffset: getExcessClockOffset,
		FindAddress:          r.transport.FindAddress,
		DescribeProcess: func(status *tidemarkv1.NodeStatus) {
			r.monitor.DescribeProcess(status)
			status.Warnings = front.AppendDNSWarning(status.GetWarnings())
		},
		DescribeVersionMismatch: r.describeVersionMismatch,
		FetchStoreStatus:        r.monitor.FetchStoreStatus,
	})
	p.limiter.SetCache(r.node.Store.GetData().GetCache(), p.plan)
	p.limiter.ObserveShortage(r.node.Store.SetMemoryShortage)
	getRestarts := func() hlc.Restarts { return r.node.GetView().Restarts }
	r.data = dataservice.New(r.monitor.InstrumentDataService(dataservice.Config{
		ClusterID: clusterID, NodeID: r.id, Time: r.node.Clock, Store: r.node.Store,
		MaxPendingBytes: p.plan.ClientBytes, GetRestarts: getRestarts, Loops: &r.socketLoops,
	}))
	r.node.Store.ObserveDegradedNodes(r.data.SetDegradedNodes)
	p.registerPool(front.registry, "data", r.data.GetMemory())
	front.registry.MustRegister(r.monitor.GetTrafficMetrics())
	r.gateway = router.NewGateway(router.GatewayConfig{
		NodeID:             r.id,
		Region:             p.config.Region,
		Time:               p.time,
		Clock:              r.node.Clock,
		GetRestarts:        getRestarts,
		Versions:           p.versions,
		GetTimeOfDayOffset: r.node.Clock.GetTimeOfDayOffset, GetExcessClockOffset: getExcessClockOffset,
		EarlierCommitsEnd: p.starter.GetState().EarlierCommitsEnd,
		Local:             r.data,
		Feed:              r.node.Store.GetFeed(),
		MaxWatchCount:     p.plan.WatchCount,
		IsLive:            r.node.IsConnected,
		WaitsWhenCutOff:   p.config.WaitsWhenCutOff,
		Directory:         r.admin,
		MaxPendingBytes:   p.plan.GatewayBytes,
		OnUnresponsive:    r.transport.ExpectRelay,
		Dial: func(ctx context.Context, nodeID meta.NodeID, _ string) (net.Conn, error) {
			return r.transport.DialTunnelOrRelay(ctx, nodeID, func() { r.gateway.ReplaceConnections(nodeID) })
		},
	})
	monitor.RegisterWatchMetrics(front.registry, r.gateway, r.node.Store.GetFeed())
	r.backup = backupservice.New(backupservice.Config{
		ClusterID: clusterID, Generation: p.directory.GetGeneration(), NodeID: r.id, MemoryBytes: p.config.MemoryBytes,
		Replicas: r.node.Store, Gateway: r.gateway, Member: r.node.Member, Forwarder: r.forwarder,
	})
}

// newMonitor must precede the store's thread. onStarted is that of monitor.Config.
func (p *process) newMonitor(r *runningNode, front *servers, disks *storage, onStarted func()) *monitor.Monitor {
	return monitor.New(monitor.Config{
		NodeID: r.id, Node: r.node, StoreLoop: r.storeLoop, Time: p.time, Logger: r.logger, Registerer: front.registry,
		Directory: p.directory, Files: p.guardedFS, Engine: disks.engine, StoreLog: disks.storeLog, SystemLog: disks.systemLog,
		IsDiskFullSimulated:     p.disk.IsFull,
		Version:                 p.config.Version,
		Versions:                p.versions,
		HasFaultInjection:       p.config.HasFaultInjection,
		MaxLag:                  p.config.getMaxLag(),
		KeyLoad:                 p.keyLoad,
		ClientLoad:              p.clientLoad,
		IsCacheSmall:            r.cache.warmer.IsCacheSmall,
		IsCacheLoaded:           r.cache.isLoaded.Load,
		DescribeVersionMismatch: r.describeVersionMismatch,
		FindWaitingNode:         front.discovery.FindWaitingNode,
		// r.admin is created after the monitor.
		GetBackupStatus: func(summary *system.Summary) *tidemarkv1.BackupStatus { return r.admin.GetBackupStatus(summary) },
		SetServing:      front.SetServing,
		OnStarted:       onStarted,
		OnSample:        p.limiter.StartSecond,
		OnStartedSample: memory.NewTrimmer(p.scaler.expandProcessors).TakeSample,
	})
}

func (r *runningNode) describeVersionMismatch() string {
	return admin.VersionMismatches(r.transport.ListVersionMismatches()).Describe()
}

// measureExcessClockOffset returns the wall clock minus the cluster time, or zero if that is within the clock bound.
func measureExcessClockOffset(clock *hlc.ClusterClock) time.Duration {
	if offset, isWithinBound := clock.MeasureWallOffset(); !isWithinBound {
		return offset
	}
	return 0
}
