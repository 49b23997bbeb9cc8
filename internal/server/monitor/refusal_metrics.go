package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/refusals"
	"github.com/tidemark-db/tidemark/internal/net/security"
)

var refusalsMetric = prometheus.NewDesc("tidemark_refusals_total",
	"Replies with the code overloaded, by reason. A refusal that a gateway passes on counts there too.", []string{"reason"}, nil)

type refusalCollector struct{}

func (refusalCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- refusalsMetric
}

func (refusalCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, reason := range meta.ListReasons() {
		metrics <- prometheus.MustNewConstMetric(refusalsMetric, prometheus.CounterValue, float64(refusals.GetCount(reason)), string(reason))
	}
}

var denialsMetric = prometheus.NewDesc("tidemark_denied_requests_total",
	"Requests that were refused for their credentials, role, keys or rate.", []string{"identity", "code"}, nil)

type denialCollector struct{ guard *security.Guard }

func (denialCollector) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- denialsMetric }

func (c denialCollector) Collect(metrics chan<- prometheus.Metric) {
	c.guard.VisitDenialCounts(func(name string, code meta.Code, count int64) {
		metrics <- prometheus.MustNewConstMetric(denialsMetric, prometheus.CounterValue, float64(count), name, string(code))
	})
}
