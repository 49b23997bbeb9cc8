package server

import (
	"errors"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/net/admission"
	"github.com/tidemark-db/tidemark/internal/server/frontend"
	"github.com/tidemark-db/tidemark/internal/server/monitor"
	"github.com/tidemark-db/tidemark/internal/server/startup"
)

// servers is a frontend, and the services and limits that last as long: for one attempt to start a node, and its run.
type servers struct {
	*frontend.Frontend
	registry  *prometheus.Registry
	discovery *discovery.Service
	recovery  *startup.RecoveryService

	connections   *admission.Limiter
	gatewayMemory *budget.Pool
	watchMemory   *budget.StreamPool
}

func (p *process) startServers(seedAddresses []string) (*servers, error) {
	listener, httpListener, err := p.openListeners()
	if err != nil {
		return nil, err
	}
	storedView, err := p.starter.ReadView()
	if err == nil {
		err = p.directory.BindStoreID(p.config.AdvertiseAddress)
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close(), httpListener.Close())
	}
	s := &servers{registry: monitor.NewRegistry(p.config.Version, p.guard)}
	connectionLimits := p.descriptors.Connections
	connectionLimits.Registerer = s.registry
	s.connections, s.gatewayMemory = admission.NewLimiter(connectionLimits), budget.NewPool(p.plan.ClientBytes)
	s.watchMemory = budget.NewStreamPool(p.plan.WatchBytes)
	p.registerPool(s.registry, "gateway", s.gatewayMemory)
	s.discovery = p.newDiscovery(seedAddresses, storedView)
	s.recovery = startup.NewRecoveryService(s.discovery, p.directory, p.versions)
	s.Frontend = frontend.Start(frontend.Config{
		Listener: listener, HTTPListener: httpListener,
		Guard: p.guard, Impairment: p.getImpairment(), Metrics: s.registry, Logger: p.config.Logger,
		Connections: s.connections, GatewayMemory: s.gatewayMemory, WatchMemory: s.watchMemory,
		Discovery: s.discovery, Recovery: s.recovery, NewNotRunningError: s.recovery.NewNotRunningError,
		IsRestart:     p.directory.GetIdentity().NodeID != 0 && !p.starter.GetState().IsSuspended,
		DialAddresses: append(slices.Clip(seedAddresses), p.config.AdvertiseAddress), StoredView: storedView,
	})
	return s, nil
}

func (p *process) newDiscovery(seedAddresses []string, storedView *system.View) *discovery.Service {
	identity := p.directory.GetIdentity()
	return discovery.NewService(discovery.Config{
		Self:              p.describeSelf(),
		ClusterID:         identity.ClusterID,
		Generation:        identity.Generation,
		GenerationStart:   identity.GenerationStart,
		StoredView:        storedView,
		ExpectedClusterID: p.config.ClusterID,
		IsRecovered:       p.starter.GetState().IsRecovered,
		FormerClusterIDs:  p.directory.FormerClusterIDs.GetValues(),
		HasAdvertised:     p.directory.AdvertisedAddresses.ContainsValue,
		SeedAddresses:     seedAddresses,
		FormationTimeout:  p.config.formationTimeout,
		MemoryBytes:       p.config.MemoryBytes,
		TLS:               p.guard.NewPeerTLSConfig(),
		Logger:            p.config.Logger,
		Versions:          p.versions,
	})
}

// attachNode lets the servers answer for r, whose threads run.
func (p *process) attachNode(s *servers, r *runningNode) {
	s.recovery.SetRunning(&startup.RunningNode{ID: r.id, StartReport: r.startReport, TakeReport: r.takeReport})
	s.SetNode(frontend.Node{
		ID: r.id, ClusterID: p.directory.GetIdentity().ClusterID, Versions: p.versions,
		GetView: r.node.GetView, IsLive: r.node.IsLive, CheckReady: r.monitor.CheckReady, ServePeer: r.transport.ServeConnection,
		Admin: r.admin, Backup: r.backup, Data: r.data, Gateway: r.gateway, Faults: &faultInjector{process: p, running: r},
	})
	s.discovery.SetRunning(&discovery.RunningNode{
		GetView: r.node.GetView, GetRedundancy: r.node.GetRedundancy, Admit: r.node.Member.Join, Forwarder: r.forwarder,
		ReportDivergence: r.node.Member.ReportDivergence, RetireCopy: r.node.Member.RetireCopy,
		NodeID: r.id, GetLeader: r.node.Member.GetLeader, IsConnected: r.transport.IsConnected,
	})
}
