package frontend

import (
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/admission"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/server/admin"
	"github.com/tidemark-db/tidemark/internal/server/backupservice"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// Config holds what a Frontend needs before its node runs.
type Config struct {
	// Listener is the TCP listener of --listen, and HTTPListener that of --http.
	Listener, HTTPListener net.Listener
	Guard                  *security.Guard
	// Impairment is nil without fault injection.
	Impairment socket.Impairment
	Metrics    prometheus.Gatherer
	Logger     *slog.Logger

	Connections *admission.Limiter
	// GatewayMemory holds the requests and replies of gRPC and HTTP, and WatchMemory the batches of watches and subscriptions.
	GatewayMemory *budget.Pool
	WatchMemory   *budget.StreamPool

	// Discovery and Recovery are the gRPC services that answer without a Node.
	Discovery *discovery.Service
	Recovery  tidemarkv1.RecoveryServer
	// NewNotRunningError returns the answer to the requests that need a Node while there is none.
	NewNotRunningError func() *meta.Error
	// IsRestart makes requests wait for the Node for a short time.
	IsRestart bool

	// DialAddresses are the seeds and the node's own address. Their host names are kept resolved, as are those of
	// StoredView, which is nil before the node has joined a cluster.
	DialAddresses []string
	StoredView    *system.View
}

// Node is the state and the services of a running node.
type Node struct {
	ID        meta.NodeID
	ClusterID string
	Versions  *clusterversion.Tracker
	GetView   func() *system.View
	IsLive    func() bool
	// CheckReady returns why a load balancer should avoid the node, or nil.
	CheckReady func() *meta.Error
	// ServePeer is transport.Transport.ServeConnection.
	ServePeer func(net.Conn) net.Conn

	Admin   *admin.Service
	Backup  *backupservice.Service
	Data    *dataservice.Service
	Gateway *router.Client
	// Faults serves /v1/faults.
	Faults http.Handler
}
