package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/net/admission"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
	"github.com/tidemark-db/tidemark/internal/server/monitor"
)

// frontend owns the listeners and the servers behind them.
type frontend struct {
	guard     *security.Guard
	discovery *discovery.Service
	recovery  *recoveryService
	registry  *prometheus.Registry
	names     *nameMonitor
	// running is nil until the node has started. services is complete before it is set.
	running  atomic.Pointer[runningNode]
	services grpcServices
	watches  *watchService
	// restartEnded is closed, by endRestart or a timeout, once requests no longer wait for running.
	restartEnded <-chan struct{}
	endRestart   context.CancelFunc

	connections *admission.Limiter
	// impairment is nil without fault injection.
	impairment socket.Impairment
	// gatewayMemory holds the requests and replies of gRPC and HTTP.
	gatewayMemory *budget.Pool
	// watchMemory holds the batches of watches and subscriptions until their consumers have taken them.
	watchMemory *budget.StreamPool

	// streamsEnded is closed in a shutdown, to end the streams of health checks and reflection.
	streamsEnded chan struct{}
	checkers     healthCheckers
	// isClosing is true once each HTTP response ends its connection. closingRequestCount counts those requests.
	isClosing           atomic.Bool
	closingRequestCount atomic.Int64

	grpcServer *grpc.Server
	health     *health.Server
	httpServer *http.Server
	// httpRequests is read-locked by each HTTP request, so that stopServers can wait for them. It guards isStopped.
	httpRequests   sync.RWMutex
	isStopped      bool
	stopDispatcher context.CancelFunc
	servers        sync.WaitGroup
}

func (p *process) startFrontend(seedAddresses []string) (*frontend, error) {
	listener, httpListener, err := p.openListeners()
	if err != nil {
		return nil, err
	}
	storedView, err := p.readView()
	if err == nil {
		err = p.directory.BindStoreID(p.config.AdvertiseAddress)
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close(), httpListener.Close())
	}
	identity := p.directory.GetIdentity()
	f := &frontend{guard: p.guard, impairment: p.getImpairment(), registry: monitor.NewRegistry(p.config.Version, p.guard)}
	f.names = f.newNameMonitor(append(slices.Clip(seedAddresses), p.config.AdvertiseAddress), storedView, p.config.Logger)
	connectionLimits := p.descriptors.Connections
	connectionLimits.Registerer = f.registry
	f.connections, f.gatewayMemory = admission.NewLimiter(connectionLimits), budget.NewPool(p.plan.ClientBytes)
	f.watchMemory = budget.NewStreamPool(p.plan.WatchBytes)
	p.registerPool(f.registry, "gateway", f.gatewayMemory)
	f.discovery = discovery.NewService(discovery.Config{
		Self:              p.describeSelf(),
		ClusterID:         identity.ClusterID,
		Generation:        identity.Generation,
		GenerationStart:   identity.GenerationStart,
		StoredView:        storedView,
		ExpectedClusterID: p.config.ClusterID,
		IsRecovered:       p.isRecovered,
		FormerClusterIDs:  p.directory.FormerClusterIDs.GetValues(),
		HasAdvertised:     p.directory.AdvertisedAddresses.ContainsValue,
		SeedAddresses:     seedAddresses,
		FormationTimeout:  p.config.formationTimeout,
		MemoryBytes:       p.config.MemoryBytes,
		TLS:               p.guard.NewPeerTLSConfig(),
		Logger:            p.config.Logger,
		Versions:          p.versions,
	})
	f.recovery = newRecoveryService(f, p.directory, p.versions)
	f.createGRPCServer()
	f.createHTTPServer(p.config.Logger)
	sharedPort := &dispatcher{
		TCPListener: listener.(*net.TCPListener),
		connections: f.connections,
		impairment:  f.impairment,
		tlsConfig:   admission.QueueHandshakes(p.guard.NewServerTLSConfig("h2", dataprotocol.ALPN)),
		logger:      p.config.Logger,
		serveData:   f.serveData,
		servePeer:   f.servePeer,
		grpcConns:   make(chan net.Conn),
		grpcClosed:  make(chan struct{}),
	}
	var ctx context.Context
	ctx, f.stopDispatcher = context.WithCancel(context.Background())
	restartCtx, endRestart := context.WithTimeout(ctx, restartWindow)
	if f.restartEnded, f.endRestart = restartCtx.Done(), endRestart; identity.NodeID == 0 || p.isSuspended {
		endRestart()
	}
	f.servers.Go(func() { f.names.refreshNames(ctx) })
	f.servers.Go(func() { f.connections.RunSweeps(ctx) })
	f.servers.Go(func() { f.discovery.AnnounceToAbsentSeeds(ctx) })
	f.servers.Go(func() { sharedPort.serveConnections(ctx) })
	f.servers.Go(func() { _ = f.grpcServer.Serve(sharedPort) })
	f.servers.Go(func() { f.serveHTTP(httpListener) })
	return f, nil
}

func (p *process) describeSelf() system.JoinRequest {
	return system.JoinRequest{
		StoreID: p.directory.GetIdentity().StoreID, Region: p.config.Region, Address: p.config.AdvertiseAddress, HTTPAddress: p.getAdvertisedHTTPAddress(),
		Zone: p.config.Zone,
	}
}

// bindListeners replaces the configured addresses with the bound ones, so that a new identity keeps the ports.
func (p *process) bindListeners() (listener, httpListener net.Listener, err error) {
	config := &p.config
	if listener, err = net.Listen("tcp", config.ListenAddress); err != nil {
		return nil, nil, fmt.Errorf("--listen %s: %w", config.ListenAddress, err)
	}
	if httpListener, err = net.Listen("tcp", config.HTTPAddress); err != nil {
		_ = listener.Close()
		return nil, nil, fmt.Errorf("--http %s: %w", config.HTTPAddress, err)
	}
	config.ListenAddress, config.HTTPAddress = getBoundAddress(config.ListenAddress, listener), getBoundAddress(config.HTTPAddress, httpListener)
	config.AdvertiseAddress = cmp.Or(config.AdvertiseAddress, config.ListenAddress)
	if config.OnListening != nil {
		config.OnListening(config.ListenAddress, config.HTTPAddress)
		config.OnListening = nil
	}
	return listener, httpListener, nil
}

func getBoundAddress(address string, listener net.Listener) string {
	host, _, _ := net.SplitHostPort(address)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return net.JoinHostPort(host, port)
}

// getAdvertisedHTTPAddress replaces a wildcard host of --http with the host of --advertise.
func (p *process) getAdvertisedHTTPAddress() string {
	host, port, _ := net.SplitHostPort(p.config.HTTPAddress)
	if isWildcardHost(host) {
		host, _, _ = net.SplitHostPort(p.config.AdvertiseAddress)
	}
	return net.JoinHostPort(host, port)
}

func (f *frontend) setRunning(running *runningNode) {
	f.services.setRunning(running, f.guard)
	f.running.Store(running)
	f.servers.Go(func() { f.endRestartWhenLive(running.node.IsLive) })
	f.discovery.SetRunning(&discovery.RunningNode{
		GetView: running.node.GetView, GetRedundancy: running.node.GetRedundancy, Admit: running.node.Member.Join, Forwarder: running.forwarder,
		ReportDivergence: running.node.Member.ReportDivergence, RetireCopy: running.node.Member.RetireCopy,
		NodeID: running.id, GetLeader: running.node.Member.GetLeader, IsConnected: running.transport.IsConnected,
	})
}

func (f *frontend) servePeer(conn *acceptedConn) net.Conn {
	running := f.running.Load()
	if running == nil || f.guard.AuthorizePeer(conn.getOrigin()) != nil {
		_ = conn.Close()
		return nil
	}
	admission.FindConn(conn).MarkPeer()
	return running.transport.ServeConnection(conn)
}

func (f *frontend) serveData(conn *acceptedConn) {
	defer conn.Close()
	origin, authorize := conn.getOrigin(), dataservice.AuthorizeGateway
	if !conn.isTunnel {
		authorize = func(token string) (security.Caller, *meta.Error) { return f.guard.AuthorizeClient(origin, token) }
	}
	if running := f.running.Load(); running != nil {
		running.data.ServeConnection(conn, authorize)
	}
}

// finishRequests stops taking gRPC and HTTP requests, and waits for those in flight until ctx ends.
func (f *frontend) finishRequests(ctx context.Context) {
	defer context.AfterFunc(ctx, f.grpcServer.Stop)()
	defer context.AfterFunc(ctx, f.connections.CloseClients)() // Stop waits for unfinished handshakes.
	var group sync.WaitGroup
	group.Go(f.grpcServer.GracefulStop)
	group.Go(func() { _ = f.httpServer.Shutdown(ctx) })
	group.Wait()
}

// stopServers closes all connections, and returns when no request uses the node any more. It may be called again.
func (f *frontend) stopServers() {
	f.stopDispatcher()
	_ = f.httpServer.Close()
	f.grpcServer.Stop()
	f.servers.Wait()
	f.httpRequests.Lock()
	defer f.httpRequests.Unlock()
	f.isStopped = true
	f.running.Store(nil)
}
