package monitor

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/kv/watch"
	"github.com/tidemark-db/tidemark/internal/net/security"
)

// NewRegistry returns a registry with the metrics that exist before the node runs.
func NewRegistry(version string, guard *security.Guard) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "tidemark_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"version": version},
	}).Set(1)
	if !guard.GetExpiration().IsZero() {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tidemark_certificate_expiration_timestamp_seconds", Help: "When the node's certificate or its CA expires.",
		}, func() float64 { return float64(guard.GetExpiration().Unix()) })
	}
	registry.MustRegister(denialCollector{guard}, refusalCollector{})
	return registry
}

// RegisterPoolMetric exports the use of pool, with protocol as its label.
func RegisterPoolMetric(registry prometheus.Registerer, protocol string, pool *budget.Pool) {
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name:        "tidemark_request_bytes",
		Help:        "Requests and replies in progress: gateway for gRPC and HTTP, data for Go clients and gateways.",
		ConstLabels: prometheus.Labels{"protocol": protocol},
	}, func() float64 { return float64(pool.GetUsedBytes()) }))
}

// RegisterWatchMetrics exports the watches of a gateway, and the subscriptions of the replicas behind feed.
func RegisterWatchMetrics(registry prometheus.Registerer, gateway *router.Client, feed *watch.Feed) {
	registry.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_watches", Help: "Watches that this node serves as their gateway."},
			func() float64 { return float64(gateway.GetWatchCount()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_watch_subscriptions", Help: "Parts of watches that this node's replicas serve."},
			func() float64 { return float64(feed.GetStats().SubscriptionCount) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_watch_buffered_bytes", Help: "Changes that wait for a closed timestamp or a consumer."},
			func() float64 { return float64(feed.GetStats().BufferedBytes) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "tidemark_watch_changes_total", Help: "Changes that this node's replicas have sent to watches."},
			func() float64 { return float64(feed.GetStats().ChangeCount) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "tidemark_watch_catch_up_pages_total", Help: "Pages that new or slow watches have read from storage."},
			func() float64 { return float64(feed.GetStats().CatchUpCount) }),
	)
}
