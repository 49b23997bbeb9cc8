package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/base/retry"
)

// missCounters are summed over all nodes.
type missCounters struct{ missCount, cpuSeconds, diskBytes, diskReadCount float64 }

// addCounters adds the present values, multiplied by sign.
func (c *missCounters) addCounters(ctx context.Context, r *clusterRun, sign float64) error {
	diskBytes, bytesErr := harness.SumIOCounter(r.demo.Manifest.Nodes, "read_bytes")
	diskReadCount, err := r.getNode(0).CountDiskReads()
	c.diskBytes, c.diskReadCount = c.diskBytes+sign*diskBytes, c.diskReadCount+sign*diskReadCount
	for index := range r.demo.Manifest.Nodes {
		for name, counter := range map[string]*float64{"tidemark_cache_misses_total": &c.missCount, "process_cpu_seconds_total": &c.cpuSeconds} {
			value, metricErr := r.getNode(index).ReadMetric(ctx, name)
			*counter, err = *counter+sign*value, errors.Join(err, metricErr)
		}
	}
	return errors.Join(err, bytesErr)
}

// countMisses returns a function for runLoad that calls during, unless that is nil, and sets counters to their increase over the period.
func (r *clusterRun) countMisses(counters *missCounters, during func(context.Context) error) func(context.Context) error {
	return func(period context.Context) error {
		*counters = missCounters{}
		err := counters.addCounters(period, r, -1)
		if during != nil {
			err = errors.Join(err, during(period))
		}
		<-period.Done()
		return errors.Join(err, counters.addCounters(context.WithoutCancel(period), r, 1))
	}
}

// measureUncachedReads needs the files in the page cache. The read cache answers at most a 15th of uniform reads.
func (r *clusterRun) measureUncachedReads(ctx context.Context) error {
	var counters missCounters
	report, err := r.runLoad(ctx, uniformGets, 0, r.countMisses(&counters, r.newProfiler("get")), closedLoop)
	if err != nil {
		return err
	}
	r.addResult("CPU per uniform get", "12 µs", "%s; %.1f µs per miss", formatCost(report), 1e6*counters.cpuSeconds/counters.missCount)
	if report, err = r.runLoad(ctx, "reads: [{key_count: 32, popularity: {distribution: uniform}}]", 0, r.newProfiler("get-32"), closedLoop, "--concurrency=128"); err != nil {
		return err
	}
	r.addResult("CPU per uniform get of 32 keys", "300 µs", "%s", formatCost(report))
	indexBytes, indexErr := r.getNode(0).ReadMetric(ctx, "tidemark_engine_index_bytes")
	_, _, collectionErr := r.getNode(0).CallHTTP(ctx, http.MethodGet, "/debug/pprof/heap?gc=1", nil)
	heapBytes, err := r.getNode(0).ReadMetric(ctx, "go_memstats_heap_alloc_bytes")
	r.addResult("Indexes; live heap with them; resident memory", "heap 1% of the data", "%.1f; %.1f; %.0f MB", indexBytes/1e6, heapBytes/1e6, report.Server.MaxNodeResidentBytes/1e6)
	return errors.Join(indexErr, collectionErr, err)
}

func (r *clusterRun) measureUncachedScans(ctx context.Context) error {
	report, err := r.runLoad(ctx, "reads: [{operation: scan, key_count: 20, popularity: {distribution: uniform}}]", 0, r.newProfiler("scan"), closedLoop, "--concurrency=128")
	if err == nil {
		r.addResult("CPU per uniform scan of 20 rows", "", "%s", formatCost(report))
	}
	return err
}

// measureColdReads counts the reads of the whole disk, which nothing else may use meanwhile.
func (r *clusterRun) measureColdReads(ctx context.Context) error {
	var counters missCounters
	evictFiles := r.countMisses(&counters, repeatAction(r.evictFiles))
	if err := r.evictFiles(ctx); err != nil {
		return err
	}
	if _, err := r.runLoad(ctx, uniformGets, 10_000, evictFiles, noWrites); err != nil {
		return err
	}
	r.addResult("Disk reads, bytes and CPU per miss, cold files", "1.1; 5 KB", "%.2f; %.1f KB; %.0f µs",
		counters.diskReadCount/counters.missCount, counters.diskBytes/counters.missCount/1000, 1e6*counters.cpuSeconds/counters.missCount)
	report, err := r.runLoad(ctx, zipfGets, 60_000, evictFiles)
	if err == nil {
		r.addResult("60,000 Zipf gets a second with writes, cold files", "p99 10 ms; 0 fail", "%s; %.0f misses/s",
			formatLatency(report), counters.missCount/r.Duration.Seconds())
	}
	return err
}

func (r *clusterRun) evictFiles(ctx context.Context) (err error) {
	for index := range r.demo.Manifest.Nodes {
		err = errors.Join(err, r.getNode(index).EvictFiles())
	}
	return errors.Join(err, retry.SleepFor(ctx, 250*time.Millisecond))
}

// measureOldReads overwrites 200,000 keys for oldReadAge, and then reads their early versions.
func (r *clusterRun) measureOldReads(ctx context.Context) error {
	const requests = "[{popularity: {scope: span, span_keys: 200000, distribution: uniform}}]"
	text := "reads: " + requests + "\nwrites: " + requests
	if _, err := r.runLoad(ctx, text, 100, nil, "--writes-per-second=25000", fmt.Sprint("--duration=", r.oldReadAge)); err != nil {
		return err
	}
	report, err := r.runLoad(ctx, text, 0, r.newProfiler("old"), closedLoop, "--concurrency=512", fmt.Sprint("--staleness=", r.oldReadAge))
	if err == nil {
		r.addResult(fmt.Sprintf("CPU per get %s in the past", r.oldReadAge), "25 µs", "%s", formatCost(report))
	}
	return err
}

func (r *clusterRun) measureRestart(ctx context.Context) error {
	report, restartDuration, err := r.runLoadDuring(ctx, 20_000, (*clusterRun).restartLastNode)
	if err == nil {
		r.addResult("Restart after a kill, under 20,000 gets a second", "", "%.1f s; %s", restartDuration.Seconds(), formatLatency(report))
	}
	return err
}

func (r *clusterRun) restartLastNode(ctx context.Context) error {
	return restartNode(ctx, r.getLastNode(), syscall.SIGKILL)
}

func restartNode(ctx context.Context, node *harness.Node, signal syscall.Signal) error {
	return errors.Join(node.StopProcess(ctx, signal), node.StartProcess(), node.WaitUntilReady(ctx))
}
