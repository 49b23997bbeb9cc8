package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/refusals"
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
