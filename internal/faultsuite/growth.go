package faultsuite

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/tidemark-db/tidemark/internal/workload"
)

const mebibyte = 1 << 20

// runRetention compares the peaks of the last two quarters of the run.
func runRetention(s *session) {
	const sampleCount, maxGrowth = 60, 1.15
	spec := workload.Spec{WrittenRangeFraction: 1, Writes: []workload.WriteSpec{
		{RequestSpec: workload.RequestSpec{Weight: 4}},
		{RequestSpec: workload.RequestSpec{Operation: workload.OperationDelete}},
	}}
	var diskMebibytes, residentMebibytes []float64
	report := s.runUnderLoad(s.newLoad(spec), func() {
		for range sampleCount {
			s.sleepFor(s.config.Duration / sampleCount)
			disk, resident := s.measureDiskBytes()/mebibyte, s.sumMetric("process_resident_memory_bytes")/mebibyte
			diskMebibytes, residentMebibytes = append(diskMebibytes, disk), append(residentMebibytes, resident)
			s.logger.Printf("all nodes, MiB: disk %.0f, engine %.0f, resident %.0f, Go heap %.0f", disk,
				s.sumMetric("tidemark_engine_bytes")/mebibyte, resident, s.sumMetric("go_memstats_heap_inuse_bytes")/mebibyte)
		}
	})
	s.expectNoFailedRequests(report)
	expectLevel := func(name string, samples []float64) {
		earlier, later := slices.Max(samples[sampleCount/2:sampleCount*3/4]), slices.Max(samples[sampleCount*3/4:])
		s.expectFigure(later <= maxGrowth*earlier, "peak %s: %.0f MiB in the third quarter, %.0f MiB in the fourth", name, earlier, later)
	}
	expectLevel("disk", diskMebibytes)
	expectLevel("memory", residentMebibytes)
}

func (s *session) expectNoFailedRequests(report *workload.Report) {
	s.expectFigure(report.FailedReadCount+report.FailedWriteCount == 0, "%d failed reads and %d failed writes", report.FailedReadCount, report.FailedWriteCount)
}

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

// readMetric returns the sum of a gauge or counter over its labels.
func (s *session) readMetric(node *process, name string) float64 {
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	text, err := node.CallHTTP(ctx, http.MethodGet, "/metrics", nil)
	s.requireNoError(err)
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(strings.NewReader(string(text)))
	s.requireNoError(err)
	if families[name] == nil {
		s.requireNoError(fmt.Errorf("%s has no metric %s", formatNodes(node), name))
	}
	total := 0.0
	for _, metric := range families[name].GetMetric() {
		total += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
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
