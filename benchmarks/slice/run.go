package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

const (
	// samplingMargin keeps the counters and the CPU profile inside the measured period.
	samplingMargin = 3 * time.Second
	// startDelay is the time in which all generators connect.
	startDelay = 5 * time.Second
)

var resultColumns = []string{
	"Build", "Variant", "Reads/s", "Writes/s", "Failed reads, writes", "Reads per CPU-second", "Cores", "Follower hits %", "Read p50 / p99 ms", "Write p99 ms",
	"Cache misses/s", "Disk MB/s read, written", "Largest node MiB",
}

// clusterRun is the life of one cluster.
type clusterRun struct {
	*settings
	*harness.Environment
	demo *harness.Demo
	seed int
}

func (r *clusterRun) measureVariants(ctx context.Context, build harness.Build) (err error) {
	start := time.Now()
	if r.demo, err = r.StartDemo(ctx, build, r.Profile, fmt.Sprint("--value-size=", r.valueBytes)); err != nil {
		return err
	}
	defer r.demo.Stop()
	log.Printf("started and loaded in %.0f s", time.Since(start).Seconds())
	evictionContext, stopEviction := context.WithCancel(ctx)
	var evictors errgroup.Group
	for index := range r.demo.Manifest.Nodes {
		evictors.Go(func() error { return r.evictRepeatedly(evictionContext, r.getNode(index)) })
	}
	for _, name := range r.variantNames {
		if err == nil {
			err = r.measureVariant(ctx, name)
		}
	}
	stopEviction()
	return errors.Join(err, evictors.Wait())
}

func (r *clusterRun) getNode(index int) *harness.Node {
	return (*harness.Node)(&r.demo.Manifest.Nodes[index])
}

// evictRepeatedly stands for a page cache that is far smaller than the data. It returns when ctx ends.
func (s *settings) evictRepeatedly(ctx context.Context, node *harness.Node) error {
	for retry.SleepFor(ctx, s.evictionInterval) == nil {
		if err := node.EvictCleanPages(); err != nil {
			return err
		}
	}
	return nil
}

func (r *clusterRun) measureVariant(ctx context.Context, name string) error {
	workloadPath := filepath.Join(r.Directory, "workload.yaml")
	if err := os.WriteFile(workloadPath, []byte(variants[name].workload), 0o644); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	var report *workload.Report
	var rates counters
	group.Go(func() (err error) {
		report, err = r.demo.RunGenerators(ctx, r.generatorCount, time.Now().Add(startDelay), r.scale*variants[name].rateFactor*r.ReadsPerSecond,
			"--expect-loaded", fmt.Sprint("--seed=", r.seed), "--workload", workloadPath, "--interface", r.apiName,
			"--warm-up", r.GetWarmUp().String(), "--duration", r.Duration.String())
		return err
	})
	if retry.SleepFor(ctx, startDelay+r.GetWarmUp()+samplingMargin) == nil {
		sampledDuration := max(time.Second, r.Duration-2*samplingMargin)
		group.Go(func() (err error) { rates, err = r.measureCounterRates(ctx, sampledDuration); return err })
		if r.profileDirectory != "" {
			path := filepath.Join(r.profileDirectory, fmt.Sprintf("%s-%s-%d.pprof", r.demo.Name, name, r.seed))
			group.Go(func() error { return r.getNode(0).SaveCPUProfile(ctx, path, sampledDuration) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	r.addResult(name, report, rates)
	return nil
}

// counters are sums over all nodes, or their rates per second.
type counters struct{ cacheMissCount, readBytes, writtenBytes float64 }

func (r *clusterRun) readCounters(ctx context.Context) (sums counters, err error) {
	nodes := r.demo.Manifest.Nodes
	for index := range nodes {
		missCount, err := r.getNode(index).ReadMetric(ctx, "tidemark_cache_misses_total")
		if err != nil {
			return sums, err
		}
		sums.cacheMissCount += missCount
	}
	if sums.readBytes, err = harness.SumIOCounter(nodes, "read_bytes"); err != nil {
		return sums, err
	}
	sums.writtenBytes, err = harness.SumIOCounter(nodes, "write_bytes")
	return sums, err
}

func (r *clusterRun) measureCounterRates(ctx context.Context, duration time.Duration) (counters, error) {
	before, err := r.readCounters(ctx)
	if err != nil {
		return counters{}, err
	}
	start := time.Now()
	if err := retry.SleepFor(ctx, duration); err != nil {
		return counters{}, err
	}
	after, err := r.readCounters(ctx)
	seconds := time.Since(start).Seconds()
	return counters{
		cacheMissCount: (after.cacheMissCount - before.cacheMissCount) / seconds,
		readBytes:      (after.readBytes - before.readBytes) / seconds,
		writtenBytes:   (after.writtenBytes - before.writtenBytes) / seconds,
	}, err
}

func (r *clusterRun) addResult(name string, report *workload.Report, rates counters) {
	cells := []string{
		r.demo.Name, name, fmt.Sprintf("%.0f", report.ReadsPerSecond), fmt.Sprintf("%.0f", report.WritesPerSecond),
		fmt.Sprintf("%d, %d", report.FailedReadCount, report.FailedWriteCount),
		fmt.Sprintf("%.0f", report.ReadsPerServerCPUSecond), fmt.Sprintf("%.2f", report.ServerCPUSeconds/report.DurationSeconds),
		fmt.Sprintf("%.2f", 100*report.FollowerHitFraction), fmt.Sprintf("%.1f / %.1f", report.ReadLatency.P50, report.ReadP99Milliseconds),
		fmt.Sprintf("%.0f", report.WriteP99Milliseconds), fmt.Sprintf("%.0f", rates.cacheMissCount),
		fmt.Sprintf("%.0f, %.0f", rates.readBytes/1e6, rates.writtenBytes/1e6), fmt.Sprintf("%.0f", report.Server.MaxNodeResidentBytes/(1<<20)),
	}
	harness.LogResult(cells, report)
	r.Table.CountChecks(report)
	r.Table.AddCells(cells...)
}
