// Package frontend serves a node's two ports. It accepts connections, authorizes and audits requests, and passes them
// to the services of a Node. It listens from the start, and refuses most requests until it is given that Node.
package frontend

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/net/admission"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
)

// Frontend owns the listeners and the servers behind them.
type Frontend struct {
	guard     *security.Guard
	discovery *discovery.Service
	// newNotRunningError is Config.NewNotRunningError.
	newNotRunningError func() *meta.Error
	names              *nameMonitor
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
	// httpRequests is read-locked by each HTTP request, so that StopServers can wait for them. It guards isStopped.
	httpRequests   sync.RWMutex
	isStopped      bool
	stopDispatcher context.CancelFunc
	servers        sync.WaitGroup
}

// Start serves the listeners of config, which the Frontend then owns, until StopServers.
func Start(config Config) *Frontend {
	f := &Frontend{
		guard: config.Guard, discovery: config.Discovery, newNotRunningError: config.NewNotRunningError,
		connections: config.Connections, impairment: config.Impairment, gatewayMemory: config.GatewayMemory, watchMemory: config.WatchMemory,
	}
	f.names = f.newNameMonitor(config.DialAddresses, config.StoredView, config.Logger)
	f.createGRPCServer(config.Recovery)
	f.createHTTPServer(config.Metrics, config.Logger)
	sharedPort := &dispatcher{
		TCPListener: config.Listener.(*net.TCPListener),
		connections: f.connections,
		impairment:  f.impairment,
		tlsConfig:   admission.QueueHandshakes(f.guard.NewServerTLSConfig("h2", dataprotocol.ALPN)),
		logger:      config.Logger,
		serveData:   f.serveData,
		servePeer:   f.servePeer,
		grpcConns:   make(chan net.Conn),
		grpcClosed:  make(chan struct{}),
	}
	var ctx context.Context
	ctx, f.stopDispatcher = context.WithCancel(context.Background())
	restartCtx, endRestart := context.WithTimeout(ctx, restartTimeout)
	if f.restartEnded, f.endRestart = restartCtx.Done(), endRestart; !config.IsRestart {
		endRestart()
	}
	f.servers.Go(func() { f.names.refreshNames(ctx) })
	f.servers.Go(func() { f.connections.RunSweeps(ctx) })
	f.servers.Go(func() { f.discovery.AnnounceToAbsentSeeds(ctx) })
	f.servers.Go(func() { sharedPort.serveConnections(ctx) })
	f.servers.Go(func() { _ = f.grpcServer.Serve(sharedPort) })
	f.servers.Go(func() { f.serveHTTP(config.HTTPListener) })
	return f
}

// runningNode is a Node with the handler of its HTTP API.
type runningNode struct {
	Node
	httpAPI *http.ServeMux
}

// SetNode lets requests through to node. Call it only once.
func (f *Frontend) SetNode(node Node) {
	running := &runningNode{Node: node, httpAPI: f.newAPIHandler(node)}
	f.services.setRunning(running, f.guard)
	f.running.Store(running)
	f.servers.Go(func() { f.endRestartWhenLive(node.IsLive) })
}

func (f *Frontend) servePeer(conn *acceptedConn) net.Conn {
	running := f.running.Load()
	if running == nil || f.guard.AuthorizePeer(conn.getOrigin()) != nil {
		_ = conn.Close()
		return nil
	}
	admission.FindConn(conn).MarkPeer()
	return running.ServePeer(conn)
}

func (f *Frontend) serveData(conn *acceptedConn) {
	defer conn.Close()
	origin, authorize := conn.getOrigin(), dataservice.AuthorizeGateway
	if !conn.isTunnel {
		authorize = func(token string) (security.Caller, *meta.Error) { return f.guard.AuthorizeClient(origin, token) }
	}
	if running := f.running.Load(); running != nil {
		running.Data.ServeConnection(conn, authorize)
	}
}
