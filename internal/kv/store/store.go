// Package store runs all replicas of a node.
//
// One thread runs the protocol: it steps the ranges that have work, writes their log records with one
// sync, applies their entries in one batch and sends one message per peer. An idle range has no
// timer and no traffic. Reads bypass that thread; see read.go.
//
// The package does no I/O of its own and is deterministic given its Dependencies.
package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/lease"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
	"github.com/tidemark-db/tidemark/internal/kv/store/requeststore"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// ErrStaleDisk means that the system group has seen this node sync more than its disk holds.
var ErrStaleDisk = errors.New("the data directory is an old copy")

// Store holds a node's replicas. Its methods must be called on the thread of its Executor,
// unless they say that they are safe for concurrent use.
type Store struct {
	// Fields that any goroutine may use.
	config       Config
	deps         Dependencies
	versions     *history.Store
	data         *mvcc.Store
	requests     requeststore.Store
	replicas     replicaIndex
	formerRanges formerRanges
	admission    admission
	inbox        writeInbox

	// err is the first fatal error. After it, nothing leaves the node.
	err error
	// now is the monotonic clock at the last entry into the store.
	now    hlc.Instant
	clock  *hlc.Clock
	random *rand.Rand
	health health
	faults Faults
	counts Status

	peers       peerSet
	outboxes    outboxSet
	checks      witnessChecks
	exclusions  exclusions
	closing     closer
	flow        flowControl
	pipeline    pipeline
	timers      timerWheel
	local       localKeys
	tombstones  tombstones
	checkpoints checkpointer
	merges      merger
	retention   retainer
	outgoing    snapshot.Sender
	incoming    snapshot.Receiver
	load        loadMeter
	// splitLookups maps the right halves that pruneSplitRecords has asked the directory about to their left halves.
	splitLookups map[meta.RangeID]meta.RangeID
}

// Open recovers a store from its engine and log.
func Open(config Config, deps Dependencies) (*Store, error) {
	s := &Store{
		config: config,
		deps:   deps,
		clock:  hlc.NewClock(deps.Time, config.MaxClockOffset),
		random: rand.New(rand.NewPCG(config.RandomSeed, uint64(config.NodeID))), //nolint:gosec // Election jitter must be replayable.

		splitLookups: map[meta.RangeID]meta.RangeID{},
	}
	s.readClock()
	s.admission.limitBytes.Store(config.PendingBytes)
	s.replicas.initializeIndex()
	s.peers.initializeSet(config.NodeID)
	if err := s.openStorage(); err != nil {
		return nil, err
	}
	s.initializeTransfers()
	s.timers.startWheel(s.now)
	if err := s.recoverReplicas(); err != nil {
		return nil, fmt.Errorf("recovering the replicas of node %d: %w", config.NodeID, err)
	}
	s.readClock()
	s.health = health{openedAt: s.now, bootCounter: deps.Log.GetCounter(), diskCounter: deps.Log.GetCounter()}
	return s, nil
}

func (s *Store) openStorage() (err error) {
	s.versions, err = history.Open(s.deps.Engine, history.Config{
		BufferBytes: s.config.BufferBytes, MaxGenerationCount: s.config.MaxGenerationCount, Observer: s.deps.StorageObserver,
		FindRangeEnd: func(key []byte) []byte {
			if info, isLocal := s.FindRange(key); isLocal {
				return info.Descriptor.Span.End
			}
			return nil
		},
	})
	if err != nil {
		return err
	}
	// Readers start the tasks. Going through the store's thread starts none after the executor has stopped.
	startTask := func(task func()) { s.deps.Executor.Post(func() { s.deps.Executor.Go(task) }) }
	if s.data, err = mvcc.NewCachedStore(s.versions, s.config.CacheBytes, startTask); err != nil {
		return err
	}
	s.local, s.requests = localKeys{s.versions.GetUnversioned()}, requeststore.New(s.versions.GetUnversioned())
	s.pipeline.batch = applyBatch{Batch: s.data.NewBatch(), data: s.data, requests: s.requests}
	s.pipeline.batch.StartWorker = func(task func()) { s.deps.Executor.Go(task) }
	s.tombstones, err = loadTombstones(s.local)
	return err
}

// GetHistory lets a checker read what is stored, whatever the replicas serve. It is safe for concurrent use.
func (s *Store) GetHistory() *history.Store { return s.versions }

// Close releases the store's views of the engine. The executor must have stopped.
func (s *Store) Close() error {
	err := s.data.Close()
	if s.merges.running != nil {
		err = errors.Join(err, s.merges.running.Discard())
	}
	for _, a := range s.checkpoints.adoptions {
		a.snapshot.Stage.Discard()
	}
	s.incoming.Close()
	return errors.Join(err, s.outgoing.Close())
}

// Process runs the timers and all pending work, and returns when it must be called again.
// An error is fatal to the node.
func (s *Store) Process() (hlc.Instant, error) {
	defer s.deliverResults()
	s.readClock()
	s.refreshLiveness()
	isCloseDue := s.now >= s.closing.nextAt
	if isCloseDue {
		s.detectFailures()
		s.updatePacing()
		s.admission.updateLimit(s.now, s.config.PendingBytes)
		s.flow.replicated.finishInterval(s.now)
		s.runMaintenance()
		s.scheduleMerges()
		s.rollLoadWindow()
		s.outgoing.ExpireTransfers()
		s.incoming.ExpireTransfers()
	}
	s.timers.expireTimers(s.now, (*localReplica).requestReconcile)
	for _, task := range s.pipeline.pacer.takeTasks(s.now) {
		task()
	}
	if s.runPipeline(); s.incoming.DeliverSnapshots() {
		s.runPipeline()
	}
	nextSyncAt := s.startSync()
	if s.err != nil {
		return 0, s.err
	}
	if isCloseDue {
		s.closeInterval()
	}
	nextFlushAt := s.outboxes.flushMessages(&s.deps, s.now, isCloseDue)
	nextPieceAt := s.outgoing.AdvanceTransfers()
	nextLoadAt := s.pipeline.loader.startWorkers(s.deps.Executor, s.now)
	if len(s.pipeline.queue) > 0 || len(s.pipeline.durable.readies) > 0 {
		s.postTask(func() {})
	}
	return min(s.timers.getNext(s.closing.nextAt), nextLoadAt, nextSyncAt, s.pipeline.pacer.getDeadline(s.now), nextFlushAt, nextPieceAt), s.err
}

// HandleMessage handles a peer's message on one of the store's channels.
func (s *Store) HandleMessage(from meta.NodeID, channel meta.Channel, payload []byte) {
	s.readClock()
	var err error
	switch {
	case from == s.config.NodeID:
		err = errors.New("the sender is this node")
	case channel == meta.ChannelClosedTimestamp:
		err = s.handleBeacon(s.peers.getOrCreate(from), payload)
	case s.versions.IsFull():
		// The disk is too slow for what the peers commit. They send it again.
	case channel == meta.ChannelRaft:
		err = s.handleEnvelopes(s.peers.getOrCreate(from), payload)
	case channel == meta.ChannelSnapshot && s.health.isVerified() && !s.exclusions.isExcluded(from):
		err = s.handleSnapshotMessage(from, payload)
	}
	if err != nil {
		s.deps.Logger.Warn("dropped a peer's message", "node", from, "channel", channel, "error", err)
	}
}

func (s *Store) readClock() { s.now = s.deps.Time.ReadMonotonic() }

// postTask runs task on the store's thread. It is safe for concurrent use.
func (s *Store) postTask(task func()) {
	s.deps.Executor.Post(func() {
		s.readClock()
		task()
	})
}

// recordFatalError records err, if it is the first fatal error.
func (s *Store) recordFatalError(err error) {
	if s.err == nil {
		s.err = err
	}
}

// getHolder returns the identity under which this node holds leases now.
func (s *Store) getHolder() lease.Holder {
	return lease.Holder{NodeID: s.config.NodeID, Epoch: s.health.liveness.Epoch}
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
