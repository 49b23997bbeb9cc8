package faultsuite

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const mebibyte = 1 << 20

// metricSample is one scrape of a node, by metric name.
type metricSample map[string]*dto.MetricFamily

func (s *session) scrapeNode(node *process) metricSample {
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	text, err := node.CallHTTP(ctx, http.MethodGet, "/metrics", nil)
	s.requireNoError(err)
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	s.requireNoError(err)
	return families
}

// sumSeries adds the series of a gauge or counter that have all of labelValues.
func (m metricSample) sumSeries(name string, labelValues ...string) float64 {
	total := 0.0
	for _, metric := range m[name].GetMetric() {
		matchCount := 0
		for _, label := range metric.GetLabel() {
			if slices.Contains(labelValues, label.GetValue()) {
				matchCount++
			}
		}
		if matchCount == len(labelValues) {
			total += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
		}
	}
	return total
}

// readMetric fails for a metric that does not exist, whose zero would pass most checks.
func (s *session) readMetric(node *process, name string) float64 {
	scraped := s.scrapeNode(node)
	if scraped[name] == nil {
		s.requireNoError(fmt.Errorf("%s has no metric %s", formatNodes(node), name))
	}
	return scraped.sumSeries(name)
}

func (s *session) sumMetric(name string) float64 {
	total := 0.0
	for _, node := range s.listRunning() {
		total += s.readMetric(node, name)
	}
	return total
}

// watchEpochs returns a function that fails the scenario if one of nodes has changed its epoch since.
func (s *session) watchEpochs(nodes []*process) (verify func()) {
	epochs := map[*process]float64{}
	for _, node := range nodes {
		epochs[node] = s.readMetric(node, "tidemark_epoch")
	}
	return func() {
		changed := filterNodes(nodes, func(node *process) bool { return s.readMetric(node, "tidemark_epoch") != epochs[node] })
		s.expectMeasurement(len(changed) == 0, "%d of %d nodes lost their epoch %s", len(changed), len(nodes), formatNodes(changed...))
	}
}
