package server

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/server/admin"
	"github.com/tidemark-db/tidemark/internal/server/hotspots"
	"github.com/tidemark-db/tidemark/internal/server/memory"
	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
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

// monitor samples the store and the disk, and derives the node's readiness. It is safe for concurrent use.
type monitor struct {
	running    *runningNode
	logger     *slog.Logger
	version    string
	versions   *clusterversion.Tracker
	startTime  time.Time
	setServing func(bool)
	onStarted  func()
	disk       *diskMonitor
	files      *diskspace.FS
	limiter    *memory.Limiter
	trimmer    *memory.Trimmer
	lags       lagHistogram
	traffic    *trafficMeter

	listSetAsideDirectories func() ([]string, error)

	samplers []*hotspots.Sampler
	copies   *copyCheck
	// isNew is true if the node had never been ready when the process started.
	isNew             bool
	hasFaultInjection bool
	maxLag            time.Duration

	// lastStatus is never nil.
	lastStatus atomic.Pointer[store.Status]
	// catchUp is never nil. Only runChecks replaces it.
	catchUp atomic.Pointer[catchUpProgress]
	// hasStarted is set once the node has no startup work left.
	hasStarted atomic.Bool
	isStopping atomic.Bool
	storeDelay delayProbe

	// readinessMutex guards the fields below, which describe the last call of publishReadiness.
	readinessMutex                sync.Mutex
	wasReady, isUnreadinessLogged bool
}

func newMonitor(p *process, running *runningNode, logger *slog.Logger, setServing func(bool)) *monitor {
	m := &monitor{running: running, logger: logger, version: p.config.Version, isNew: p.directory.IsJoining(), startTime: time.Now(), setServing: setServing}
	m.samplers = []*hotspots.Sampler{p.keyLoad, p.clientLoad}
	m.traffic, m.hasFaultInjection, m.maxLag = newTrafficMeter(p.time), p.config.HasFaultInjection, p.config.getMaxLag()
	m.disk = &diskMonitor{measureSpace: p.directory.MeasureSpace, isFullSimulated: p.disk.IsFull, logger: logger, setLow: func(isLow bool) {
		running.storeLoop.Post(func() { running.node.Store.SetDiskLow(isLow) })
	}}
	m.disk.setBelowReserve = func(isBelowReserve bool) {
		running.storeLoop.Post(func() { running.node.Store.SetBelowPlacementReserve(isBelowReserve) })
	}
	m.disk.setFull = func(isFull bool) { running.storeLoop.Post(func() { running.node.Store.SetDiskFull(isFull) }) }
	m.listSetAsideDirectories = p.directory.ListSetAsideDirectories
	m.disk.ballastBytes = uint64(p.guardedFS.GetBallastBytes())
	running.node.Store.SetStarting(true) // The store's thread does not run yet.
	m.files, m.limiter, m.versions = p.guardedFS, p.limiter, p.versions
	m.trimmer = memory.NewTrimmer(p.scaler.expandProcessors)
	m.copies = newCopyCheck(m, p.directory)
	m.lastStatus.Store(&store.Status{})
	m.catchUp.Store(newCatchUpProgress(m.startTime))
	return m
}

func (m *monitor) runChecks(ctx context.Context) {
	go m.disk.checkOnSignal(ctx, m.files.GetReleases())
	for interval := time.Duration(0); retry.SleepFor(ctx, interval) == nil; {
		m.disk.checkSpace()
		m.reportSpace(m.disk.getSpace())
		if err := m.files.RestoreBallast(); err != nil {
			m.logger.Warn("cannot reserve disk space", "error", err)
		}
		m.traffic.takeSample()
		for _, sampler := range m.samplers {
			sampler.AdvanceWindow()
		}
		readLatency := m.traffic.measureReadLatency()
		m.running.storeLoop.Post(func() { m.running.node.Store.RecordReadLatency(readLatency) })
		m.limiter.StartSecond()
		status := m.probeStore(ctx)
		m.catchUp.Store(m.catchUp.Load().addSample(status, m.maxLag, time.Now()))
		interval = min(max(time.Duration(status.ActiveCount)*startupPausePerReplica, minStartupSampleInterval), sampleInterval)
		switch {
		case m.hasStarted.Load():
			m.lags.addSamples(status.FollowerLags)
			m.trimmer.TakeSample(m.traffic.hasRecentRequests())
			interval = sampleInterval
		case !m.running.node.IsLive() || !status.IsVerified:
			m.catchUp.Store(newCatchUpProgress(time.Now()))
		case m.getCondition().findStartupWork() == "":
			m.hasStarted.Store(true)
			m.onStarted()
			m.running.storeLoop.Post(func() { m.running.node.Store.SetStarting(false) })
			m.logger.Info("serving", "replica_count", status.ReplicaCount, "startup_duration", time.Since(m.startTime).Round(time.Millisecond))
		}
		if m.hasStarted.Load() {
			m.copies.updateReason(ctx)
		}
		m.publishReadiness()
	}
}

// probeStore is sampleStatus, and measures how long the store's thread takes to get to it.
func (m *monitor) probeStore(ctx context.Context) *store.Status {
	m.storeDelay.startProbe(time.Now())
	defer time.AfterFunc(maxStoreDelay, m.publishReadiness).Stop()
	status := m.sampleStatus(ctx)
	m.storeDelay.finishProbe(time.Now())
	return status
}

// publishReadiness updates gRPC's health service, and logs when a node that has been ready stops or resumes being so.
func (m *monitor) publishReadiness() {
	m.readinessMutex.Lock()
	defer m.readinessMutex.Unlock()
	reason := m.checkReady()
	m.setServing(reason == nil)
	switch {
	case reason == nil && m.isUnreadinessLogged:
		m.logger.Info("this node is ready again")
	case reason != nil && m.wasReady && !m.isStopping.Load():
		m.logger.Warn("this node is not ready", "reason", reason.Message)
		m.isUnreadinessLogged = true
	}
	m.wasReady, m.isUnreadinessLogged = reason == nil, m.isUnreadinessLogged && reason != nil
}

func (m *monitor) getCondition() *nodeCondition {
	node, status := m.running.node, m.lastStatus.Load()
	redundancy, catchUp := node.GetRedundancy(), m.catchUp.Load()
	return &nodeCondition{
		status: status, awaitedNodes: node.ListAwaitedNodes(status), isStopping: m.isStopping.Load(), isLive: node.IsLive(),
		isMoveUncommitted: node.Member.IsMoveUncommitted(),
		// A restarted node has data to serve, so it waits indefinitely only for the system group.
		needsRedundancy:  redundancy == meta.RedundancyPending || m.isNew && !redundancy.IsSettled(),
		hasClusterFormed: redundancy.IsSettled() && !node.Member.IsGroupForming(),
		isCacheLoaded:    m.running.cache.isLoaded.Load(),
		isCacheSmall:     m.running.cache.warmer.IsCacheSmall,
		liveDuration:     time.Since(catchUp.liveSince),
		stallDuration:    time.Since(catchUp.progressTime),
		maxLag:           m.maxLag,
		storeDelay:       m.storeDelay.getDelay(time.Now()),
		missingCopies:    *m.copies.reason.Load(),
		versionMismatch:  m.describeVersionMismatch(),
	}
}

func (m *monitor) describeVersionMismatch() string {
	return admin.VersionMismatches(m.running.transport.ListVersionMismatches()).Describe()
}

// sampleStatus returns the previous status if ctx ends before the store answers.
func (m *monitor) sampleStatus(ctx context.Context) *store.Status {
	if status, err := eventloop.Query(ctx, m.running.storeLoop, m.running.node.Store.GetStatus); err == nil {
		m.lastStatus.Store(&status)
	}
	return m.lastStatus.Load()
}

// fetchStoreStatus returns the last sample while the store is too far behind to answer in time.
func (m *monitor) fetchStoreStatus(ctx context.Context) (store.Status, error) {
	if m.storeDelay.getDelay(time.Now()) >= maxStoreDelay {
		return *m.lastStatus.Load(), nil
	}
	return eventloop.Query(ctx, m.running.storeLoop, m.running.node.Store.GetStatus)
}

// isCold is false without liveness: the node may then be in a cut-off region, whose clients have no other replica.
func (m *monitor) isCold() bool { return !m.hasStarted.Load() && m.running.node.IsLive() }

// checkReady returns why a load balancer should avoid the node, or nil.
func (m *monitor) checkReady() *meta.Error {
	if reason := m.getCondition().explainUnreadiness(m.hasStarted.Load()); reason != "" {
		return meta.NewError(meta.CodeUnavailable, "node %d %s", m.running.id, reason)
	}
	return nil
}

func (m *monitor) describeProcess(status *tidemarkv1.NodeStatus) {
	space := m.disk.getSpace()
	status.Version, status.HasFaultInjection = m.version, m.hasFaultInjection
	status.Versions = m.versions.GetRange().ToProto()
	status.Traffic = m.traffic.recent.Load()
	status.Uptime = durationpb.New(time.Since(m.startTime))
	status.IsReady = m.checkReady() == nil
	status.DiskAvailableBytes, status.DiskTotalBytes = space.AvailableBytes, space.TotalBytes
	if delay := m.storeDelay.getDelay(time.Now()); delay >= maxStoreDelay {
		status.Warnings = append(status.Warnings, "The node "+describeStoreDelay(delay)+". Its other figures are at least that old.")
	}
	status.Warnings = append(status.Warnings, m.listSetAsideWarnings()...)
}
