package main

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

// samplingMargin keeps the disk samples and the CPU profile inside the measured period.
const samplingMargin = 5 * time.Second

var resultColumns = []string{
	"Build", "Reads/s", "Writes/s", "Failed", "Reads per CPU-second", "Cores", "Read p99 / p99.9 ms", "Write p99 ms",
	"Disk bytes per byte", "Disk MiB, lowest to highest", "Largest node MiB", "Held",
}

// clusterRun is the life of one cluster.
type clusterRun struct {
	*settings
	*harness.Environment
	demo *harness.Demo
	seed int
}

func (r *clusterRun) measureRates(ctx context.Context, build harness.Build, readRates []float64) (err error) {
	if r.demo, err = r.StartDemo(ctx, build, r.Profile, "--round-trips", r.roundTrips); err != nil {
		return err
	}
	defer r.demo.Stop()
	for _, rate := range readRates {
		if isHeld, err := r.measureRate(ctx, rate); err != nil || !isHeld {
			return err
		}
	}
	return nil
}

func (r *clusterRun) measureRate(ctx context.Context, readRate float64) (isHeld bool, err error) {
	config := workload.Config{ReadsPerSecond: workload.Rate(readRate), WritesPerSecond: workload.Rate(readRate / harness.ReadsPerWrite)}
	group, ctx := errgroup.WithContext(ctx)
	bench, err := r.demo.StartBench(ctx, readRate, "--expect-loaded", fmt.Sprint("--seed=", r.seed), "--workload", r.workloadPath,
		"--warm-up", r.GetWarmUp().String(), "--duration", r.Duration.String())
	if err != nil {
		return false, err
	}
	var report *workload.Report
	group.Go(func() (err error) { report, err = bench.WaitForReport(); return err })
	var disk diskUsage
	sampledDuration := r.Duration - 2*samplingMargin
	select {
	case <-ctx.Done():
	case <-time.After(r.GetWarmUp() + samplingMargin):
		group.Go(func() (err error) { disk, err = measureDisks(ctx, r.demo.Manifest.Nodes, sampledDuration); return err })
		group.Go(func() error { return r.saveCPUProfile(ctx, readRate, sampledDuration) })
	}
	if err := group.Wait(); err != nil {
		return false, err
	}
	isHeld = harness.IsLoadHeld(config, report) && report.ReadP99Milliseconds <= maxReadP99Milliseconds
	r.addResult(report, disk, isHeld)
	return isHeld, nil
}

func (r *clusterRun) addResult(report *workload.Report, disk diskUsage, isHeld bool) {
	const replicaCount, keyBytes, mebibyte = 3, len("shipment/0000000000"), 1 << 20
	replicatedBytesPerSecond := report.WritesPerSecond * replicaCount * float64(keyBytes+r.demo.Manifest.Sample.ValueBytes)
	cells := []string{
		r.demo.Name, fmt.Sprintf("%.0f", report.ReadsPerSecond), fmt.Sprintf("%.0f", report.WritesPerSecond), fmt.Sprint(report.FailedReadCount + report.FailedWriteCount),
		fmt.Sprintf("%.0f", report.ReadsPerServerCPUSecond), fmt.Sprintf("%.2f", report.ServerCPUSeconds/report.DurationSeconds),
		fmt.Sprintf("%.2f / %.2f", report.ReadP99Milliseconds, report.ReadLatency.P999), fmt.Sprintf("%.0f", report.WriteP99Milliseconds),
		fmt.Sprintf("%.2f", disk.writtenBytesPerSecond/replicatedBytesPerSecond), fmt.Sprintf("%d to %d", disk.lowestBytes/mebibyte, disk.highestBytes/mebibyte),
		fmt.Sprintf("%.0f", report.Server.MaxNodeResidentBytes/mebibyte), fmt.Sprint(isHeld),
	}
	harness.LogResult(cells, report)
	r.Table.CountChecks(report)
	r.Table.AddCells(cells...)
}

func (r *clusterRun) saveCPUProfile(ctx context.Context, readRate float64, duration time.Duration) error {
	if r.profileDirectory == "" {
		return nil
	}
	path := filepath.Join(r.profileDirectory, fmt.Sprintf("%s-%.0f-%d.pprof", r.demo.Name, readRate, r.seed))
	return (*harness.Node)(&r.demo.Manifest.Nodes[0]).SaveCPUProfile(ctx, path, duration)
}
