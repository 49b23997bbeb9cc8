package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

// samplingMargin keeps the disk samples and the CPU profile inside the measured period.
const samplingMargin = 5 * time.Second

var resultColumns = []string{
	"Build", "Reads/s", "Writes/s", "Failed", "Reads per CPU-second", "Cores", "Read p99 / p99.9 ms", "Write p99 ms",
	"Disk bytes per byte", "Disk MiB, lowest to highest", "Largest node MiB", "Held",
}

type build struct{ name, executable string }

// clusterRun is the life of one cluster.
type clusterRun struct {
	*settings
	*harness.Environment
	build
	seed         int
	manifestPath string
	manifest     localcluster.Manifest
}

func (r *clusterRun) measureRates(ctx context.Context, readRates []float64) error {
	directory := filepath.Join(r.Directory, "cluster")
	defer os.RemoveAll(directory)
	stopCluster, err := r.startCluster(ctx, directory)
	if err != nil {
		return err
	}
	defer stopCluster()
	for _, rate := range readRates {
		if isHeld, err := r.measureRate(ctx, rate); err != nil || !isHeld {
			return err
		}
	}
	return nil
}

func (r *clusterRun) startCluster(ctx context.Context, directory string) (stop func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	demo := exec.CommandContext(ctx, r.executable, slices.Concat([]string{
		"demo", "--data-dir", directory, "--round-trips", r.roundTrips,
		fmt.Sprint("--nodes=", r.NodeCount), fmt.Sprint("--ranges=", r.RangeCount), fmt.Sprint("--keys=", r.KeyCount),
	}, r.ListNodeFlags(), []string{"--"}, r.NodeArguments)...)
	var output bytes.Buffer
	demo.Stderr, demo.Cancel = &output, func() error { return demo.Process.Signal(syscall.SIGTERM) }
	var exitError error
	exited := make(chan struct{})
	go func() { exitError = demo.Run(); close(exited) }()
	r.manifestPath = filepath.Join(directory, localcluster.ManifestName)
	for {
		select {
		case <-exited:
			cancel()
			return nil, fmt.Errorf("the demo ended: %w\n%s", exitError, output.Bytes())
		case <-time.After(200 * time.Millisecond):
		}
		if r.manifest, err = localcluster.ReadManifest(r.manifestPath); err == nil {
			return func() { cancel(); <-exited }, nil
		}
	}
}

func (r *clusterRun) measureRate(ctx context.Context, readRate float64) (isHeld bool, err error) {
	config := workload.Config{ReadsPerSecond: workload.Rate(readRate), WritesPerSecond: workload.Rate(readRate / harness.ReadsPerWrite)}
	group, ctx := errgroup.WithContext(ctx)
	bench := exec.CommandContext(ctx, r.executable, "bench", "--cluster", r.manifestPath, "--json", "--expect-loaded", fmt.Sprint("--seed=", r.seed),
		"--history", filepath.Join(r.Directory, "history"), "--workload", r.workloadPath, "--pacing-interval", r.PacingInterval.String(),
		"--warm-up", r.GetWarmUp().String(), "--duration", r.Duration.String(),
		fmt.Sprintf("--reads-per-second=%.0f", readRate), fmt.Sprintf("--writes-per-second=%.0f", float64(config.WritesPerSecond)))
	var report workload.Report
	group.Go(func() error {
		output, err := bench.Output()
		if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
			return fmt.Errorf("bench: %w\n%s%.4000s", err, exit.Stderr, output)
		}
		return errors.Join(err, json.Unmarshal(output, &report))
	})
	var disk diskUsage
	sampledDuration := r.Duration - 2*samplingMargin
	select {
	case <-ctx.Done():
	case <-time.After(r.GetWarmUp() + samplingMargin):
		group.Go(func() (err error) { disk, err = measureDisks(ctx, r.manifest.Nodes, sampledDuration); return err })
		group.Go(func() error { return r.saveCPUProfile(ctx, readRate, sampledDuration) })
	}
	if err := group.Wait(); err != nil {
		return false, err
	}
	isHeld = harness.IsLoadHeld(config, &report) && report.ReadP99Milliseconds <= maxReadP99Milliseconds
	r.addResult(&report, disk, isHeld)
	return isHeld, nil
}

func (r *clusterRun) addResult(report *workload.Report, disk diskUsage, isHeld bool) {
	const replicaCount, keyBytes, mebibyte = 3, len("shipment/0000000000"), 1 << 20
	replicatedBytesPerSecond := report.WritesPerSecond * replicaCount * float64(keyBytes+r.manifest.Sample.ValueBytes)
	cells := []string{
		r.name, fmt.Sprintf("%.0f", report.ReadsPerSecond), fmt.Sprintf("%.0f", report.WritesPerSecond), fmt.Sprint(report.FailedReadCount + report.FailedWriteCount),
		fmt.Sprintf("%.0f", report.ReadsPerServerCPUSecond), fmt.Sprintf("%.2f", report.ServerCPUSeconds/report.DurationSeconds),
		fmt.Sprintf("%.2f / %.2f", report.ReadP99Milliseconds, report.ReadLatency.P999), fmt.Sprintf("%.0f", report.WriteP99Milliseconds),
		fmt.Sprintf("%.2f", disk.writtenBytesPerSecond/replicatedBytesPerSecond), fmt.Sprintf("%d to %d", disk.lowestBytes/mebibyte, disk.highestBytes/mebibyte),
		fmt.Sprintf("%.0f", report.Server.MaxNodeResidentBytes/mebibyte), fmt.Sprint(isHeld),
	}
	log.Printf("%q; generator %.1f cores, steal %.0f%%", cells, report.GeneratorCPUSeconds/report.DurationSeconds, 100*report.StealFraction)
	if report.FailedReadCount+report.FailedWriteCount > 0 {
		log.Printf("failed reads by code: %v; failed writes: %v", report.ReadFailures, report.WriteFailures)
	}
	r.Table.CountChecks(report)
	r.Table.AddCells(cells...)
}

func (r *clusterRun) saveCPUProfile(ctx context.Context, readRate float64, duration time.Duration) error {
	if r.profileDirectory == "" {
		return nil
	}
	address := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", r.manifest.Nodes[0].HTTPAddress, duration.Seconds())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.profileDirectory, fmt.Sprintf("%s-%.0f-%d.pprof", r.name, readRate, r.seed)), content, 0o644)
}
