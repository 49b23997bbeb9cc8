// Package monitor observes a running node. It samples the store, the disk and the traffic, tells the store when the disk
// is low, decides whether the node is ready, and exports the metrics.
package monitor

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
	"github.com/tidemark-db/tidemark/internal/server/hotspots"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	// sampleInterval is no multiple of a usual closing interval, so lag samples cover all its phases.
	sampleInterval = 1037 * time.Millisecond
	// A sample visits every replica that has unfinished work. So a starting node, which samples more often,
	// waits startupPausePerReplica for each of them, and at least minStartupSampleInterval.
	minStartupSampleInterval = 100 * time.Millisecond
	startupPausePerReplica   = 500 * time.Microsecond
)

// Monitor samples the store and the disk, and derives the node's readiness. It is safe for concurrent use.
type Monitor struct {
	config    Config
	startTime time.Time
	disk      *diskMonitor
	lags      lagHistogram
	traffic   *trafficMeter
	copies    *copyCheck
	// isNew is true if the node had never been ready when the process started.
	isNew bool

	// lastStatus is never nil.
	lastStatus atomic.Pointer[store.Status]
	// catchUp is never nil. Only RunChecks replaces it.
	catchUp atomic.Pointer[catchUpProgress]
	// hasStarted is set once the node has no startup work left.
	hasStarted atomic.Bool
	isStopping atomic.Bool
	storeDelay delayProbe

	// readinessMutex guards the fields below, which describe the last call of publishReadiness.
	readinessMutex                sync.Mutex
	wasReady, isUnreadinessLogged bool
}

// New marks the store as starting, so it must precede the store's thread. It registers the node's metrics.
func New(config Config) *Monitor {
	m := &Monitor{config: config, isNew: config.Directory.IsJoining(), startTime: time.Now(), traffic: newTrafficMeter(config.Time)}
	m.disk = newDiskMonitor(config)
	config.Node.Store.SetStarting(true)
	m.copies = newCopyCheck(m)
	m.lastStatus.Store(&store.Status{})
	m.catchUp.Store(newCatchUpProgress(m.startTime))
	config.Registerer.MustRegister(&nodeCollector{m})
	return m
}

// InstrumentDataService returns config with the store, metrics and startup state through which m observes the data service.
func (m *Monitor) InstrumentDataService(config dataservice.Config) dataservice.Config {
	config.Store = &sampledStore{m.traffic.wrapStore(config.Store), m.config.KeyLoad}
	config.Registerer, config.WriteLatency, config.IsCold = m.traffic.registry, m.traffic.writeLatency, m.isColdOrJustStarted
	return config
}

// GetTrafficMetrics returns the metrics of the instrumented data service. They are complete once that has been created.
func (m *Monitor) GetTrafficMetrics() prometheus.Collector { return m.traffic.registry }

// CheckDiskSpace measures the disk at once, instead of at the next sample.
func (m *Monitor) CheckDiskSpace() { m.disk.checkSpace() }

// MarkStopping makes the node unready for the rest of its run.
func (m *Monitor) MarkStopping() { m.isStopping.Store(true) }

// RunChecks takes samples until ctx ends.
func (m *Monitor) RunChecks(ctx context.Context) {
	go m.disk.checkOnSignal(ctx, m.config.Files.GetReleases())
	for interval := time.Duration(0); retry.SleepFor(ctx, interval) == nil; {
		m.disk.checkSpace()
		m.reportSpace(m.disk.getSpace())
		if err := m.config.Files.RestoreBallast(); err != nil {
			m.config.Logger.Warn("cannot reserve disk space", "error", err)
		}
		m.traffic.takeSample()
		for _, sampler := range []*hotspots.Sampler{m.config.KeyLoad, m.config.ClientLoad} {
			sampler.AdvanceBuckets()
		}
		readLatency := m.traffic.measureReadLatency()
		m.config.StoreLoop.Post(func() { m.config.Node.Store.RecordReadLatency(readLatency) })
		m.config.OnSample()
		status := m.probeStore(ctx)
		m.catchUp.Store(m.catchUp.Load().addSample(status, m.config.MaxLag, time.Now()))
		interval = min(max(time.Duration(status.ActiveCount)*startupPausePerReplica, minStartupSampleInterval), sampleInterval)
		switch {
		case m.hasStarted.Load():
			m.lags.addSamples(status.FollowerLags)
			m.config.OnStartedSample(m.traffic.hasRecentRequests())
			interval = sampleInterval
		case !m.config.Node.IsLive() || !status.IsVerified:
			m.catchUp.Store(newCatchUpProgress(time.Now()))
		case m.getCondition().findStartupWork() == "":
			m.hasStarted.Store(true)
			m.config.OnStarted()
			m.config.StoreLoop.Post(func() { m.config.Node.Store.SetStarting(false) })
			m.config.Logger.Info("serving", "replica_count", status.ReplicaCount, "startup_duration", time.Since(m.startTime).Round(time.Millisecond))
		}
		if m.hasStarted.Load() {
			m.copies.updateReason(ctx)
		}
		m.publishReadiness()
	}
}

// probeStore is sampleStatus, and measures how long the store's thread takes to get to it.
func (m *Monitor) probeStore(ctx context.Context) *store.Status {
	m.storeDelay.startProbe(time.Now())
	defer time.AfterFunc(maxStoreDelay, m.publishReadiness).Stop()
	status := m.sampleStatus(ctx)
	m.storeDelay.finishProbe(time.Now())
	return status
}

// publishReadiness updates gRPC's health service, and logs when a node that has been ready stops or resumes being so.
func (m *Monitor) publishReadiness() {
	m.readinessMutex.Lock()
	defer m.readinessMutex.Unlock()
	reason := m.CheckReady()
	m.config.SetServing(reason == nil)
	switch {
	case reason == nil && m.isUnreadinessLogged:
		m.config.Logger.Info("this node is ready again")
	case reason != nil && m.wasReady && !m.isStopping.Load():
		m.config.Logger.Warn("this node is not ready", "reason", reason.Message)
		m.isUnreadinessLogged = true
	}
	m.wasReady, m.isUnreadinessLogged = reason == nil, m.isUnreadinessLogged && reason != nil
}

func (m *Monitor) getCondition() *nodeCondition {
	node, status := m.config.Node, m.lastStatus.Load()
	redundancy, catchUp := node.GetRedundancy(), m.catchUp.Load()
	return &nodeCondition{
		status: status, awaitedNodes: node.ListAwaitedNodes(status), isStopping: m.isStopping.Load(), isLive: node.IsLive(),
		isMoveUncommitted: node.Member.IsMoveUncommitted(),
		// A restarted node has data to serve, so it waits indefinitely only for the system group.
		needsRedundancy:  redundancy == meta.RedundancyPending || m.isNew && !redundancy.IsSettled(),
		hasClusterFormed: redundancy.IsSettled() && !node.Member.IsGroupForming(),
		isCacheLoaded:    m.config.IsCacheLoaded(),
		isCacheSmall:     m.config.IsCacheSmall,
		liveDuration:     time.Since(catchUp.liveSince),
		stallDuration:    time.Since(catchUp.progressTime),
		maxLag:           m.config.MaxLag,
		storeDelay:       m.storeDelay.getDelay(time.Now()),
		missingCopies:    *m.copies.reason.Load(),
		versionMismatch:  m.config.DescribeVersionMismatch(),
	}
}

// sampleStatus returns the previous status if ctx ends before the store answers.
func (m *Monitor) sampleStatus(ctx context.Context) *store.Status {
	if status, err := eventloop.Query(ctx, m.config.StoreLoop, m.config.Node.Store.GetStatus); err == nil {
		m.lastStatus.Store(&status)
	}
	return m.lastStatus.Load()
}

// FetchStoreStatus returns the last sample while the store is too far behind to answer in time.
func (m *Monitor) FetchStoreStatus(ctx context.Context) (store.Status, error) {
	if m.storeDelay.getDelay(time.Now()) >= maxStoreDelay {
		return *m.lastStatus.Load(), nil
	}
	return eventloop.Query(ctx, m.config.StoreLoop, m.config.Node.Store.GetStatus)
}

// isCold is false without liveness: the node may then be in a cut-off region, whose clients have no other replica.
func (m *Monitor) isCold() bool { return !m.hasStarted.Load() && m.config.Node.IsLive() }

// coldStartDuration covers a node's first heartbeat, before which isCold is false.
const coldStartDuration = 2 * time.Second

// isColdOrJustStarted is the value of dataprotocol.Pong.IsCold.
func (m *Monitor) isColdOrJustStarted() bool {
	return m.isCold() || !m.hasStarted.Load() && time.Since(m.startTime) < coldStartDuration
}

// CheckReady returns why a load balancer should avoid the node, or nil.
func (m *Monitor) CheckReady() *meta.Error {
	if reason := m.getCondition().explainUnreadiness(m.hasStarted.Load()); reason != "" {
		return meta.NewError(meta.CodeUnavailable, "node %d %s", m.config.NodeID, reason)
	}
	return nil
}

// DescribeProcess sets the fields of status that the store does not know.
func (m *Monitor) DescribeProcess(status *tidemarkv1.NodeStatus) {
	space := m.disk.getSpace()
	status.Version, status.HasFaultInjection = m.config.Version, m.config.HasFaultInjection
	status.Versions = m.config.Versions.GetRange().ToProto()
	status.Traffic = m.traffic.recent.Load()
	status.Uptime = durationpb.New(time.Since(m.startTime))
	status.IsReady = m.CheckReady() == nil
	status.DiskAvailableBytes, status.DiskTotalBytes = space.AvailableBytes, space.TotalBytes
	if delay := m.storeDelay.getDelay(time.Now()); delay >= maxStoreDelay {
		status.Warnings = append(status.Warnings, "The node "+describeStoreDelay(delay)+". Its other figures are at least that old.")
	}
	status.Warnings = append(status.Warnings, m.listSetAsideWarnings()...)
}
