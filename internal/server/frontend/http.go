package frontend

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/admission"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/server/console"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
)

const (
	httpHeaderTimeout = 10 * time.Second
	httpIdleTimeout   = 2 * time.Minute
	// maxPageQueryBytes applies outside the API, where a redirect repeats the query in a header whose size proxies limit.
	maxPageQueryBytes = 1024
)

var httpPolicy = httpapi.AddRoles(security.Policy{
	"/healthz":            security.RoleAnonymous,
	"/readyz":             security.RoleAnonymous,
	"/{$}":                security.RoleReader,
	"/console/":           security.RoleReader,
	"/metrics":            security.RoleMonitor,
	"/v1/ranges":          security.RoleReader,
	"/v1/status":          security.RoleMonitor,
	"/v1/status/":         security.RoleReader,
	"/v1/status/node":     security.RoleMonitor,
	"/v1/status/settings": security.RoleMonitor,
	"/v1/admin/":          security.RoleAdmin,
	"/v1/faults":          security.RoleAdmin,
	"/debug/pprof/":       security.RoleAdmin,

	// A relayed request arrives with the node role unless its caller has limits, so these must equal the roles of the relayed endpoints.
	"/v1/nodes/{id}/get":        security.RoleReader,
	"/v1/nodes/{id}/status":     security.RoleMonitor,
	"/v1/nodes/{id}/status/key": security.RoleReader,
	"/v1/nodes/{id}/faults":     security.RoleAdmin,
})

func (f *Frontend) createHTTPServer(metrics prometheus.Gatherer, logger *slog.Logger) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", f.serveReadiness)
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{DisableCompression: true}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	console.Register(mux)
	// The API has a ServeMux of its own, and a second lookup would be a twentieth of the cost of a get.
	route := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case strings.HasPrefix(request.URL.Path, "/v1/"):
			f.serveAPI(writer, request)
		case len(request.URL.RawQuery) > maxPageQueryBytes:
			httpapi.WriteError(writer, meta.NewError(meta.CodeInvalidArgument, "the query has %d bytes, expected at most %d", len(request.URL.RawQuery), maxPageQueryBytes))
		default:
			mux.ServeHTTP(writer, request)
		}
	})
	f.httpServer = &http.Server{
		Handler:           f.trackRequests(f.guard.WrapHandler(httpPolicy, f.auditRequests(route))),
		ReadHeaderTimeout: httpHeaderTimeout,
		IdleTimeout:       httpIdleTimeout,
		// A get names its keys in the URL. A byte takes at most four characters, as percent-encoded base64.
		MaxHeaderBytes: 4*meta.MaxRequestBytes + http.DefaultMaxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	httpapi.EnableAdmission(f.httpServer)
}

// newAPIHandler returns the handler of the paths below /v1/.
func (f *Frontend) newAPIHandler(node Node) *http.ServeMux {
	mux := http.NewServeMux()
	httpapi.Register(mux, node.Gateway, httpHolds{f, node.Admin}.callMethod)
	node.Admin.RegisterHTTP(mux)
	console.RegisterRelay(mux, console.RelayConfig{
		ClusterID: node.ClusterID, NodeID: node.ID, GetView: node.GetView, TLS: f.guard.NewPeerTLSConfig(),
	})
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		httpapi.WriteError(writer, meta.NewError(meta.CodeInvalidArgument, "there is no endpoint %.16s %.100s", request.Method, request.URL.Path))
	})
	mux.Handle("GET /v1/faults", node.Faults)
	mux.Handle("POST /v1/faults", node.Faults)
	return mux
}

// trackRequests keeps requests, those for metrics included, away from a node whose storage is being closed.
func (f *Frontend) trackRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		f.httpRequests.RLock()
		defer f.httpRequests.RUnlock()
		if f.isClosing.Load() {
			f.closingRequestCount.Add(1)
			writer.Header().Set("Connection", "close")
		}
		if !f.isStopped {
			next.ServeHTTP(writer, request)
		}
	})
}

// httpListener subjects the connections of --http to the node's limits.
type httpListener struct {
	net.Listener
	frontend *Frontend
	// tlsConfig is nil without TLS.
	tlsConfig *tls.Config
}

func (l httpListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := socket.NewImpaired(accepted.(*net.TCPConn), l.frontend.impairment)
	return httpapi.NewConn(l.frontend.connections.AddConn(conn), l.tlsConfig, l.frontend.gatewayMemory), nil
}

func (f *Frontend) serveHTTP(listener net.Listener) {
	_ = f.httpServer.Serve(httpListener{listener, f, admission.QueueHandshakes(f.guard.NewServerTLSConfig("http/1.1"))})
}

func (f *Frontend) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	f.checkers.recordCheck(request.RemoteAddr, request.UserAgent(), time.Now())
	requestErr := f.newNotRunningError()
	if running := f.running.Load(); running != nil {
		requestErr = running.CheckReady()
	}
	if requestErr != nil {
		httpapi.WriteError(writer, f.names.addCause(requestErr))
		return
	}
	_, _ = fmt.Fprintln(writer, "ok")
}

func (f *Frontend) serveAPI(writer http.ResponseWriter, request *http.Request) {
	if running := f.findRunningNode(request); running != nil && request.URL.Path == httpapi.WatchPath {
		f.watches.serveHTTP(writer, request, running.httpAPI)
	} else if running != nil {
		running.httpAPI.ServeHTTP(writer, request)
	} else {
		httpapi.WriteError(writer, f.names.addCause(f.newNotRunningError()))
	}
}
