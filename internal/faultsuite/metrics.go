package faultsuite

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const mebibyte = 1 << 20

func (s *session) measureDiskBytes() float64 {
	totalBytes := 0.0
	for _, node := range s.listMembers() {
		for _, file := range listFiles(node.GetNode().DataDirectory) {
			totalBytes += float64(file.sizeBytes)
		}
	}
	return totalBytes
}

type dataFile struct {
	path      string
	sizeBytes int64
}

// listFiles omits the files that a running node deletes meanwhile.
func listFiles(directory string) (files []dataFile) {
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			files = append(files, dataFile{path, info.Size()})
		}
		return nil
	})
	return files
}

// readMetric returns the sum of a gauge or counter over the series that have all of labelValues.
func (s *session) readMetric(node *process, name string, labelValues ...string) float64 {
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	text, err := node.CallHTTP(ctx, http.MethodGet, "/metrics", nil)
	s.requireNoError(err)
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	s.requireNoError(err)
	if families[name] == nil {
		s.requireNoError(fmt.Errorf("%s has no metric %s", formatNodes(node), name))
	}
	total := 0.0
	for _, metric := range families[name].GetMetric() {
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
		s.expectFigure(len(changed) == 0, "%d of %d nodes lost their epoch %s", len(changed), len(nodes), formatNodes(changed...))
	}
}
