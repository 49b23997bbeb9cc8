package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/catchup"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// serviceParts hold the state of the node, and give access to its disk and its peers.
type serviceParts struct {
	replicas     replicaIndex
	scheduler    scheduler
	pacer        pacer
	admission    flowcontrol.Controller
	health       health
	exclusions   restartcheck.Exclusions
	peers        peerSet
	availability availability
	storage      storage
	log          logWriter
	watermarks   watermarkSaver
	views        viewPublisher
	outboxes     outboxSet
	closing      closer
	outgoing     snapshot.Sender
	incoming     snapshot.Receiver
	queues       catchup.Sender
	streams      catchup.Receiver
	compactor    logCompactor
	results      writeResults
}

func (p *parts) connectServiceParts(env *environment) {
	p.replicas = replicaIndex{environment: env}
	p.scheduler = scheduler{environment: env}
	p.pacer = pacer{environment: env}
	p.admission.SetLimit(env.config.PendingBytes)
	p.health = health{environment: env, observeDegradedNodes: func([]meta.NodeID) {}}
	p.peers = peerSet{environment: env, health: &p.health}
	p.availability = availability{environment: env, health: &p.health, peers: &p.peers}
	p.storage = storage{environment: env}
	p.log = logWriter{environment: env, pacer: &p.pacer, health: &p.health, exclusions: &p.exclusions, peers: &p.peers}
	p.log.Writer = nodelog.NewWriter[pendingReady](nodelog.Dependencies{
		Log: env.deps.Log, BootMarker: env.deps.BootMarker, Executor: env.deps.Executor, Time: env.deps.Time, HandleSync: p.log.handleSync,
	})
	p.watermarks = watermarkSaver{environment: env, replicas: &p.replicas, peers: &p.peers, log: &p.log}
	p.views = viewPublisher{environment: env, replicas: &p.replicas, health: &p.health, peers: &p.peers, watermarks: &p.watermarks}
	p.outboxes = outboxSet{environment: env, admission: &p.admission, health: &p.health, exclusions: &p.exclusions, peers: &p.peers}
	p.outboxes.Outboxes = peers.Outboxes{
		Network: env.deps.Network, Executor: env.deps.Executor, Now: &env.now, StartEpoch: &p.health.startEpoch, Epoch: &p.health.liveness.Epoch,
	}
	p.closing = closer{
		environment: env, replicas: &p.replicas, scheduler: &p.scheduler, health: &p.health, exclusions: &p.exclusions,
		peers: &p.peers, availability: &p.availability, views: &p.views,
	}
	p.compactor = logCompactor{
		environment: env, health: &p.health, peers: &p.peers, outgoing: &p.outgoing, queues: &p.queues,
		pauseDelayedFollowers: p.appends.pauseDelayedFollowers,
	}
	p.results = writeResults{environment: env, admission: &p.admission}
}
