package store

// pipelineParts turn messages, committed entries and time into calls of the other parts.
type pipelineParts struct {
	lifecycle  lifecycle
	applier    applier
	dispatcher dispatcher
	reconciler reconciler
	appends    appendQueues
	pipeline   pipeline
}

func (p *parts) connectPipelineParts(env *environment) {
	p.lifecycle = lifecycle{
		environment: env, health: &p.health, replicas: &p.replicas, scheduler: &p.scheduler, peers: &p.peers, storage: &p.storage, log: &p.log,
		views: &p.views, outboxes: &p.outboxes, closing: &p.closing, compactor: &p.compactor, roles: &p.roles, waiting: &p.waiting,
		splitter: &p.splitter, checks: &p.checks, early: &p.early, retention: &p.retention, sources: &p.sources,
	}
	p.applier = applier{
		environment: env, scheduler: &p.scheduler, pacer: &p.pacer, storage: &p.storage, log: &p.log, views: &p.views,
		closing: &p.closing, retention: &p.retention, lifecycle: &p.lifecycle,
	}
	p.dispatcher = dispatcher{
		merger: &p.merger, mergeReports: &p.mergeReports,
		environment: env, replicas: &p.replicas, outboxes: &p.outboxes, outgoing: &p.outgoing, incoming: &p.incoming,
		confirmer: &p.confirmer, roles: &p.roles, splitter: &p.splitter, elector: &p.elector, leases: &p.leases, mover: &p.mover,
		sources: &p.sources, replicator: &p.replicator, checks: &p.checks, early: &p.early, certifier: &p.certifier, lifecycle: &p.lifecycle,
	}
	p.reconciler = reconciler{
		merger: &p.merger, mergeReports: &p.mergeReports,
		environment: env, scheduler: &p.scheduler, health: &p.health, peers: &p.peers, availability: &p.availability,
		views: &p.views, closing: &p.closing, proposer: &p.proposer, roles: &p.roles, splitter: &p.splitter, elector: &p.elector,
		leases: &p.leases, mover: &p.mover, replicator: &p.replicator, checks: &p.checks, resolver: &p.resolver,
	}
	p.appends = appendQueues{
		environment: env, scheduler: &p.scheduler, health: &p.health, peers: &p.peers, storage: &p.storage, outboxes: &p.outboxes,
		log: &p.log, replicator: &p.replicator,
	}
	p.pipeline = pipeline{
		environment: env, scheduler: &p.scheduler, pacer: &p.pacer, health: &p.health, storage: &p.storage, log: &p.log, views: &p.views,
		outboxes: &p.outboxes, compactor: &p.compactor, results: &p.results, proposer: &p.proposer, confirmer: &p.confirmer,
		roles: &p.roles, replicator: &p.replicator, flow: &p.flow, writer: &p.writer, lifecycle: &p.lifecycle, applier: &p.applier,
		reconciler: &p.reconciler, appends: &p.appends,
	}
}

// persistenceParts compact history, write checkpoints and install snapshots.
type persistenceParts struct {
	merges            historyCompactor
	checkpoints       checkpointer
	destination       snapshotDestination
	streamDestination catchUpDestination
}

func (p *parts) connectPersistenceParts(env *environment) {
	p.merges = historyCompactor{
		environment: env, replicas: &p.replicas, health: &p.health, peers: &p.peers, storage: &p.storage, log: &p.log,
		views: &p.views, splitter: &p.splitter,
	}
	p.checkpoints = checkpointer{
		environment: env, health: &p.health, storage: &p.storage, log: &p.log, watermarks: &p.watermarks, pipeline: &p.pipeline,
		merges: &p.merges, compactor: &p.compactor,
	}
	p.destination = snapshotDestination{
		environment: env, replicas: &p.replicas, health: &p.health, storage: &p.storage, watermarks: &p.watermarks, roles: &p.roles,
		splitter: &p.splitter, checks: &p.checks, early: &p.early, lifecycle: &p.lifecycle, applier: &p.applier, pipeline: &p.pipeline,
		merges: &p.merges, checkpoints: &p.checkpoints, incoming: &p.incoming,
	}
	p.streamDestination = catchUpDestination{
		environment: env, log: &p.log, replicas: &p.replicas, peers: &p.peers, storage: &p.storage, checks: &p.checks, dispatcher: &p.dispatcher,
	}
}

// supervisionParts detect failures, recover after a restart and report status.
type supervisionParts struct {
	detector    failureDetector
	recovery    recovery
	diagnostics diagnostics
}

func (p *parts) connectSupervisionParts(env *environment) {
	p.detector = failureDetector{
		environment: env, replicas: &p.replicas, scheduler: &p.scheduler, health: &p.health, exclusions: &p.exclusions,
		peers: &p.peers, log: &p.log, closing: &p.closing, incoming: &p.incoming, elector: &p.elector, replicator: &p.replicator,
		flow: &p.flow, reader: &p.reader, checks: &p.checks,
	}
	p.recovery = recovery{
		environment: env, replicas: &p.replicas, exclusions: &p.exclusions, storage: &p.storage, log: &p.log,
		watermarks: &p.watermarks, views: &p.views, retention: &p.retention, compactor: &p.compactor, lifecycle: &p.lifecycle, applier: &p.applier,
	}
	p.diagnostics = diagnostics{
		environment: env, merges: &p.merges, replicas: &p.replicas, scheduler: &p.scheduler, admission: &p.admission, health: &p.health,
		peers: &p.peers, availability: &p.availability, storage: &p.storage, checks: &p.checks,
	}
}
