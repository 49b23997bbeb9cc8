package store

import "github.com/tidemark-db/tidemark/internal/base/meta"

// requestParts append commands, confirm leaderships and queue requests.
type requestParts struct {
	proposer  proposer
	confirmer confirmer
	roles     roleTracker
	waiting   requestQueue
}

func (p *parts) connectRequestParts(env *environment) {
	p.proposer = proposer{
		environment: env, replicas: &p.replicas, scheduler: &p.scheduler, admission: &p.admission, closing: &p.closing,
		health: &p.health, results: &p.results, storage: &p.storage, checkSize: p.splitter.checkSize,
	}
	p.confirmer = confirmer{
		environment: env, scheduler: &p.scheduler, peers: &p.peers, availability: &p.availability, outboxes: &p.outboxes,
	}
	p.roles = roleTracker{
		environment: env, scheduler: &p.scheduler, closing: &p.closing, proposer: &p.proposer, confirmer: &p.confirmer,
	}
	p.waiting = requestQueue{environment: env, scheduler: &p.scheduler, availability: &p.availability, results: &p.results}
}

// splitParts split ranges by size and by load, and merge them.
type splitParts struct {
	mergeReports mergeReporter
	splitter     splitter
	merger       rangeMerger
	load         loadMeter
}

func (p *parts) connectSplitParts(env *environment) {
	p.splitter = splitter{
		environment: env, replicas: &p.replicas, scheduler: &p.scheduler, health: &p.health, availability: &p.availability,
		storage: &p.storage, outboxes: &p.outboxes, proposer: &p.proposer, waiting: &p.waiting, measureCopiedRecords: p.retention.measureCopiedRecords,
		locks: &p.locks, log: &p.log, mergeReports: &p.mergeReports, lookups: map[meta.RangeID]meta.RangeID{},
	}
	p.mergeReports = mergeReporter{environment: env, availability: &p.availability, outboxes: &p.outboxes}
	p.merger = rangeMerger{
		environment: env, replicas: &p.replicas, scheduler: &p.scheduler, health: &p.health, peers: &p.peers,
		availability: &p.availability, outboxes: &p.outboxes, proposer: &p.proposer, splitter: &p.splitter,
	}
	p.load = loadMeter{environment: env, mergeReports: &p.mergeReports, splitter: &p.splitter, usage: usageMeter{environment: env, replicas: &p.replicas}}
}

// readParts serve reads, and close timestamps on demand.
type readParts struct {
	reader   replicaReader
	promises onDemandCloser
}

func (p *parts) connectReadParts(env *environment) {
	p.reader = replicaReader{environment: env, replicas: &p.replicas, load: &p.load}
	p.promises = onDemandCloser{
		environment: env, replicas: &p.replicas, health: &p.health, availability: &p.availability, views: &p.views,
		confirmer: &p.confirmer, waiting: &p.waiting,
	}
}

// leaseParts choose leaders and leaseholders.
type leaseParts struct {
	elector elector
	leases  leaseManager
}

func (p *parts) connectLeaseParts(env *environment) {
	p.elector = elector{
		environment: env, replicas: &p.replicas, scheduler: &p.scheduler, health: &p.health, peers: &p.peers, outboxes: &p.outboxes,
		roles: &p.roles,
	}
	p.leases = leaseManager{
		environment: env, replicas: &p.replicas, scheduler: &p.scheduler, health: &p.health, peers: &p.peers,
		availability: &p.availability, outboxes: &p.outboxes, proposer: &p.proposer, roles: &p.roles,
	}
}

// replicationParts bring followers up to date, and move replicas.
type replicationParts struct {
	sources     snapshotSource
	queueSource catchUpSource
	mover       replicaMover
	replicator  replicator
}

func (p *parts) connectReplicationParts(env *environment) {
	p.mover = replicaMover{
		environment: env, sources: &p.sources, scheduler: &p.scheduler, peers: &p.peers, availability: &p.availability, views: &p.views,
		outboxes: &p.outboxes, proposer: &p.proposer, leases: &p.leases,
	}
	p.sources = snapshotSource{
		environment: env, replicas: &p.replicas, scheduler: &p.scheduler, health: &p.health, peers: &p.peers, storage: &p.storage,
		outgoing: &p.outgoing, queues: &p.queues, proposer: &p.proposer, splitter: &p.splitter,
	}
	p.queueSource = catchUpSource{
		environment: env, replicas: &p.replicas, scheduler: &p.scheduler, peers: &p.peers, outgoing: &p.outgoing, compactor: &p.compactor,
		sources: &p.sources,
	}
	p.replicator = replicator{
		environment: env, replicas: &p.replicas, scheduler: &p.scheduler, peers: &p.peers, outboxes: &p.outboxes, compactor: &p.compactor,
		proposer: &p.proposer, elector: &p.elector, sources: &p.sources, isAppendDelayed: p.appends.isDelayed,
	}
}

// writeParts admit, stamp and propose writes.
type writeParts struct {
	flow   flowControl
	writer writer
}

func (p *parts) connectWriteParts(env *environment) {
	p.flow = flowControl{
		environment: env, admission: &p.admission, peers: &p.peers, availability: &p.availability, storage: &p.storage,
		results: &p.results, health: &p.health,
	}
	p.flow.window.MinBytes, p.log.observeSync = env.config.MinWindowBytes, p.flow.recordSync
	p.writer = writer{
		environment: env, replicas: &p.replicas, scheduler: &p.scheduler, health: &p.health, peers: &p.peers,
		availability: &p.availability, results: &p.results, proposer: &p.proposer, waiting: &p.waiting, load: &p.load,
		mover: &p.mover, flow: &p.flow, locks: &p.locks, pacer: &p.pacer, log: &p.log, admission: &p.admission,
	}
}

// restartCheckParts verify replicas that may have lost state.
type restartCheckParts struct {
	certifier certifier
	checks    restartChecks
	early     earlyVerifiers
}

func (p *parts) connectRestartCheckParts(env *environment) {
	p.certifier = certifier{
		environment: env, replicas: &p.replicas, exclusions: &p.exclusions, peers: &p.peers, outboxes: &p.outboxes,
		sweeps: map[meta.NodeID]*certificateSweep{},
	}
	p.checks = restartChecks{
		environment: env, replicas: &p.replicas, scheduler: &p.scheduler, health: &p.health, exclusions: &p.exclusions,
		peers: &p.peers, storage: &p.storage, log: &p.log, outboxes: &p.outboxes, roles: &p.roles,
		certifier: &p.certifier, handleEnvelope: p.dispatcher.handleEnvelope,
	}
	p.early = earlyVerifiers{environment: env, health: &p.health, storage: &p.storage, outboxes: &p.outboxes, checks: &p.checks}
}

// retentionParts collect expired history and request records.
type retentionParts struct {
	retention retainer
}

func (p *parts) connectRetentionParts(env *environment) {
	p.retention = retainer{
		environment: env, scheduler: &p.scheduler, peers: &p.peers, availability: &p.availability, storage: &p.storage, log: &p.log,
		compactor: &p.compactor, proposer: &p.proposer, waiting: &p.waiting,
	}
}
