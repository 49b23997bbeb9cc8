package faultsuite

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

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
		s.expectMeasurement(later <= maxGrowth*earlier, "peak %s: %.0f MiB in the third quarter, %.0f MiB in the fourth", name, earlier, later)
	}
	expectLevel("disk", diskMebibytes)
	expectLevel("memory", residentMebibytes)
}

// runCollectedScan reads pages until garbage collection passes the scan's timestamp. The load only overwrites, so no key may be missing.
func runCollectedScan(s *session) {
	const pageCount, pageInterval = 100, 300 * time.Millisecond
	s.runUnderLoad(s.newLoad(workload.Spec{WrittenRangeFraction: 1}), func() {
		connection, err := dialNode(s.ctx, s.listHealthy()[0])
		s.requireNoError(err)
		defer connection.Close()
		request := client.ScanRequest{Limit: s.config.Scale.KeyCount / pageCount}
		for index := range pageCount {
			page, err := connection.ScanPage(s.ctx, request, client.ReadOptions{Staleness: localcluster.FollowerReadStaleness})
			if errors.Is(err, client.ErrHistoryCollected) {
				s.expectMeasurement(index > 0, "%d complete pages, then %v", index, err)
				return
			}
			s.requireNoError(err)
			s.requireNoError(checkPage(page, index*request.Limit, request.Limit))
			request.Cursor = page.Cursor
			s.sleepFor(pageInterval)
		}
		s.expectMeasurement(false, "the scan ended after %s without history_collected", pageCount*pageInterval)
	})
}

// checkPage expects rowCount intact sample rows, from the index firstKey.
func checkPage(page client.ReadResult, firstKey, rowCount int) error {
	if len(page.Items) != rowCount {
		return fmt.Errorf("the page from key %d has %d rows, expected %d", firstKey, len(page.Items), rowCount)
	}
	for i, item := range page.Items {
		expectedKey := getSampleKey(firstKey + i)
		if _, isIntact := sample.ParseValue(expectedKey, item.Value); !isIntact || item.Timestamp > page.ReadTimestamp {
			return fmt.Errorf("a page at %d has %q = %q at %d, expected a version of %q", page.ReadTimestamp, item.Key, item.Value, item.Timestamp, expectedKey)
		}
	}
	return nil
}

const smallSplitBytes = mebibyte

func runSplitBySize(s *session) {
	const duration = 30 * time.Second
	appends := workload.RequestSpec{Popularity: workload.Popularity{Scope: workload.ScopeNew, Distribution: workload.DistributionSequential}}
	s.expectNoFailedRequests(s.runUnderLoad(s.newLoad(workload.Spec{Writes: []workload.WriteSpec{{RequestSpec: appends}}}), func() { s.sleepFor(duration) }))
	ranges, largestBytes := s.readRanges(), int64(0)
	for _, listed := range ranges {
		response, err := callNode(s.ctx, s.listHealthy()[0], (*rpcclient.Client).DiagnoseKey, &tidemarkv1.DiagnoseKeyRequest{Key: getProbeKey(listed)})
		s.requireNoError(err)
		for _, replica := range response.GetReplicas() {
			largestBytes = max(largestBytes, replica.GetSizeBytes())
		}
	}
	s.expectMeasurement(len(ranges) > s.config.Scale.RangeCount && largestBytes <= 2*smallSplitBytes,
		"%d ranges became %d, the largest with %.2f MiB at a split size of 1 MiB", s.config.Scale.RangeCount, len(ranges), float64(largestBytes)/mebibyte)
	s.logger.Print(s.waitForProgress())
}

func runSplitByLoad(s *session) {
	hot := workload.RequestSpec{Popularity: workload.Popularity{
		Scope: workload.ScopeSpan, Distribution: workload.DistributionUniform, SpanKeyCount: s.config.Scale.KeyCount / s.config.Scale.RangeCount,
	}}
	spec := workload.Spec{Reads: []workload.ReadSpec{{RequestSpec: hot}}, Writes: []workload.WriteSpec{{RequestSpec: hot}}}
	s.expectNoFailedRequests(s.runUnderLoad(s.newLoad(spec), func() {
		elapsed := s.waitForRanges("the hot range splits", progressTimeout, func(ranges []client.Range) error {
			if len(ranges) == s.config.Scale.RangeCount {
				return fmt.Errorf("there are still %d ranges", len(ranges))
			}
			return nil
		})
		s.logger.Printf("the hot range split after %s; then %s", elapsed, s.waitForProgress())
	}))
}
