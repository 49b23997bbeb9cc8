// Package store runs all replicas of a node.
//
// One thread runs the protocol: it steps the ranges that have work, writes their log records with one
// sync, applies their entries in one batch and sends one message per peer. An idle range has no
// timer and no traffic. Reads bypass that thread; see package reader. parts.go lists the parts among which the work is divided.
//
// The package does no I/O of its own and is deterministic given its Dependencies.
package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/catchup"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// ErrStaleDisk means that the system group has seen this node sync more than its disk holds.
var ErrStaleDisk = errors.New("the data directory is an old copy")

// Store holds a node's replicas. Its methods must be called on the thread of its Executor,
// unless they say that they are safe for concurrent use.
type Store struct {
	parts
}

// Open recovers a store from its engine and log.
func Open(config Config, deps Dependencies) (*Store, error) {
	s := &Store{}
	s.environment = newEnvironment(config, deps)
	s.connectParts()
	s.readClock()
	s.replicas.Init()
	s.peers.Initialize(config.NodeID, config.PeerTimeout, &s.now)
	if err := s.storage.openStorage(s.replicas.findRange); err != nil {
		return nil, err
	}
	s.merges.openMaintainer()
	s.reader.openReader(s.storage.data)
	s.connectFeed()
	s.initializeTransfers()
	s.scheduler.startWheel(s.now)
	if err := s.recovery.recoverReplicas(); err != nil {
		return nil, fmt.Errorf("recovering the replicas of node %d: %w", config.NodeID, err)
	}
	if deps.BootMarker.ProvesRollback(deps.Log.GetCounter()) {
		return nil, errors.Join(fmt.Errorf("%w: its disk counter %d is behind its boot marker", ErrStaleDisk, deps.Log.GetCounter()), s.Close())
	}
	s.merges.expiryAtOpen = s.findLastLoggedExpiry()
	s.readClock()
	s.health.openedAt, s.health.bootCounter, s.health.diskCounter = s.now, deps.Log.GetCounter(), deps.Log.GetCounter()
	s.checks.isLogCurrent = deps.BootMarker.VerifyLog(s.health.bootCounter) || deps.IsGenerationNew
	return s, nil
}

// GetHistory lets a checker read what is stored, whatever the replicas serve. It is safe for concurrent use.
func (s *Store) GetHistory() *history.Store { return s.storage.versions }

// Close releases the store's views of the engine. The executor must have stopped.
func (s *Store) Close() error {
	err := errors.Join(s.storage.data.Close(), s.merges.maintainer.Close())
	for _, a := range s.checkpoints.adoptions {
		a.snapshot.Stage.Discard()
	}
	s.incoming.Close()
	return errors.Join(err, s.outgoing.Close(), s.queues.Close())
}

// Process runs the timers and all pending work, and returns when it must be called again.
// An error is fatal to the node.
func (s *Store) Process() (hlc.Instant, error) {
	defer s.results.deliverResults()
	s.readClock()
	s.health.measureLateness()
	s.detector.refreshLiveness()
	isCloseDue := s.now >= s.closing.nextAt
	if isCloseDue {
		s.detector.detectFailures()
		s.updatePacing()
		s.admission.UpdateLimits(s.now, s.config.PendingBytes, s.peers.FindShortestRoundTrip())
		s.flow.window.UpdateCapacity(s.now)
		s.writer.releaseIdleBuffers()
		s.flow.surveyPeers()
		s.retention.runMaintenance()
		s.storage.data.GetCache().SetRetention(s.getRetention())
		s.sweeper.runSweeps()
		s.mergeReports.runReviews()
		s.checkpoints.scheduleMerges()
		s.load.rollLoadWindow()
		s.outgoing.ExpireTransfers()
		s.incoming.ExpireTransfers()
		s.streams.ReportProgress()
	}
	// A timer waits for the messages that arrived before it was due. Otherwise a thread that is behind repeats requests
	// whose answers are in its queue, and falls further behind.
	s.scheduler.expireTimers(s.now.Add(-s.deps.Executor.GetQueueDelay()), s.scheduler.addToBacklog)
	s.scheduler.admitBacklog()
	for _, task := range s.pacer.takeTasks(s.now) {
		task()
	}
	s.runPipeline()
	hasStreamed := s.streams.DeliverAppends()
	if s.incoming.DeliverSnapshots() || hasStreamed {
		s.runPipeline()
	}
	nextSyncAt := s.log.startSync()
	if s.err != nil {
		return 0, s.err
	}
	if isCloseDue {
		s.closing.closeInterval()
	}
	nextFlushAt := s.outboxes.FlushMessages(s.now, isCloseDue)
	s.queues.AdvanceQueues()
	nextChunkAt := s.outgoing.AdvanceTransfers()
	nextCommitAt := s.results.finishCommitWaits()
	nextLoadAt := s.applier.loader.startWorkers(s.deps.Executor, s.now)
	if s.scheduler.hasWork() || len(s.log.Durable.Items) > 0 || s.pipeline.hasDueApply() || hasStreamed {
		s.postTask(func() {})
	}
	deadline := min(s.scheduler.getNext(s.closing.nextAt), nextLoadAt, nextSyncAt, s.pacer.getDeadline(s.now), nextFlushAt, nextChunkAt, nextCommitAt)
	deadline = min(deadline, s.inquirer.advanceInquiries(), s.partSchedule.submitDueParts(), s.writer.getRoundDeadline())
	s.health.passDueAt = max(deadline, s.now)
	return deadline, s.err
}

// HandleMessage handles a peer's message on one of the store's channels.
func (s *Store) HandleMessage(from meta.NodeID, channel meta.Channel, payload []byte) {
	s.readClock()
	var err error
	switch {
	case from == s.config.NodeID && channel != meta.ChannelTransaction:
		err = errors.New("the sender is this node")
	case channel == meta.ChannelClosedTimestamp && isPriorityEnvelope(payload):
		err = s.dispatcher.handlePriorityEnvelope(s.peers.GetOrCreate(from), payload)
	case channel == meta.ChannelClosedTimestamp:
		err = s.detector.handlePeerUpdate(s.peers.GetOrCreate(from), payload)
	case s.storage.versions.IsFull() && (channel != meta.ChannelRaft || !peers.UsesCredit(payload)):
		// The disk is too slow for what the peers commit. They send it again, unless credit has bounded it.
	case channel == meta.ChannelRaft:
		err = s.dispatcher.handleEnvelopes(s.peers.GetOrCreate(from), payload)
	case channel == meta.ChannelTransaction && s.health.isVerified() && !s.exclusions.IsExcluded(from):
		err = s.inquirer.handleMessages(from, payload)
	case channel == meta.ChannelSnapshot && s.health.isVerified() && !s.exclusions.IsExcluded(from):
		if catchup.IsMessage(payload) {
			err = s.handleCatchUpMessage(from, payload)
		} else {
			err = s.dispatcher.handleSnapshotMessage(from, payload)
		}
	}
	if err != nil {
		s.deps.Logger.Warn("dropped a peer's message", "node", from, "channel", channel, "error", err)
	}
}

// Faults are the injected faults that act inside the store.
type Faults struct {
	// A write to HoldKey gets its timestamp and index, and then its range's replication stops for HoldDuration.
	HoldKey      []byte
	HoldDuration time.Duration
	// ApplyDelay delays applying committed entries.
	ApplyDelay time.Duration
}

// SetFaults replaces the injected faults. Delays that have begun run to their end.
func (s *Store) SetFaults(faults Faults) { s.faults = faults }

func (s *Store) runPipeline() {
	s.pipeline.runStages()
	s.checkpoints.startCheckpoint()
	s.compactor.limitRetainedLog()
}

// HandleNodeChange reacts to a new record of a node, or to a new epoch of this one.
func (s *Store) HandleNodeChange(nodeID meta.NodeID) {
	s.readClock()
	record, _ := s.deps.Cluster.GetNode(nodeID)
	s.exclusions.Readmit(nodeID, record)
	if nodeID == s.config.NodeID {
		s.detector.refreshLiveness()
		s.detector.setHealthFlag(&s.health.isRetiring, record.Membership != meta.MembershipActive)
	} else if p := s.peers.GetPeer(nodeID); p != nil {
		s.detector.refreshPeer(p)
	}
}

// SetDraining makes the node hand over its leases and decline new ones.
func (s *Store) SetDraining(isDraining bool) {
	s.detector.setHealthFlag(&s.health.isShuttingDown, isDraining)
}

// TryDisableLeading keeps a draining node from acquiring any further lease, even of a range that no other replica can lead.
// It returns false, and has no effect, if the node holds a lease.
func (s *Store) TryDisableLeading() bool {
	if s.counts.LeaseCount > 0 {
		return false
	}
	s.detector.setHealthFlag(&s.health.isLeadingDisabled, true)
	return true
}

// GetBootCounter returns the log's counter of synced writes as it was at Open.
func (s *Store) GetBootCounter() meta.DiskCounter { return s.health.bootCounter }

// updatePacing runs once per closing interval.
func (s *Store) updatePacing() {
	s.pacer.updatePeriod(s.peers.FindShortestRoundTrip(), s.config.CloseInterval)
	s.outboxes.Deferral = s.pacer.deferral
}

// SyncDisk calls done, on the store's thread, after a synced write that begins after this call, and that saves the closed timestamps.
func (s *Store) SyncDisk(done func(meta.DiskCounter)) {
	s.deps.Executor.PostPriorityTask(func() {
		s.watermarks.logWatermarks(false)
		s.log.AfterSync(func() { done(s.health.diskCounter) })
	})
}
