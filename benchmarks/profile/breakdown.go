package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/benchmarks/internal/timeline"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
)

// phase is one step of the breakdown.
type phase struct {
	name string
	// metric grows on each node as it does its part.
	metric    string
	processes []*localcluster.Process
	run       func() error
}

// measureBreakdown runs the phases of the main job, and reports when the nodes finished each and how they spent the time.
func (s *session) measureBreakdown(ctx context.Context) error {
	diskRate, err := harness.MeasureDiskRate(s.Directory)
	if err != nil {
		return err
	}
	s.Table.AddCells("Disk", fmt.Sprintf("%.0f MB/s", diskRate/1e6))
	if _, err := s.startCluster(ctx); err != nil {
		return err
	}
	s.Table.Columns = []string{"Phase", "Result"}
	processes := s.cluster.ListProcesses()
	survivors, target := processes[:len(processes)-1], processes[len(processes)-1]
	s.Table.AddCells("Killed", fmt.Sprint("n", target.GetNode().ID))
	if err := s.measurePhase(ctx, phase{name: "Load", metric: "tidemark_write_duration_seconds_count", processes: processes, run: func() error { return s.loadSample(ctx) }}); err != nil {
		return err
	}
	mix := phase{name: "Mix", metric: "tidemark_reads_total", processes: processes}
	burst := mix
	burst.name = "Twice"
	failover := phase{name: "Kill", metric: "tidemark_writable_leases", processes: survivors, run: func() error {
		return errors.Join(target.Kill(), waitForWritableLeases(ctx, s.RangeCount, survivors...))
	}}
	if err := s.measureLoadedPhase(ctx, mix, s.ReadsPerSecond, s.Duration); err != nil {
		return err
	}
	if err := s.measureLoadedPhase(ctx, failover, s.ReadsPerSecond, s.Duration/4); err != nil {
		return err
	}
	for _, process := range processes {
		if err := process.Kill(); err != nil {
			return err
		}
	}
	err = s.measurePhase(ctx, phase{name: "Restart", metric: "tidemark_ready", processes: processes, run: func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		for _, process := range processes {
			err = errors.Join(err, process.Restart())
		}
		return errors.Join(err, s.cluster.WaitUntilServing(ctx))
	}})
	if err != nil {
		return err
	}
	return s.measureLoadedPhase(ctx, burst, 2*s.ReadsPerSecond, s.Duration/4)
}

// measureLoadedPhase starts p with the measured period of a checked load. Without a function, p lasts for that period.
func (s *session) measureLoadedPhase(ctx context.Context, p phase, readsPerSecond float64, duration time.Duration) error {
	config := s.configureLoad(readsPerSecond)
	config.Duration = duration
	if p.run == nil {
		p.run = func() error { time.Sleep(duration); return nil }
	}
	report, err := s.runLoadWithEvent(ctx, p.name, config, func(time.Time) error { return s.measurePhase(ctx, p) })
	if err != nil {
		return err
	}
	s.Table.AddCells(p.name, fmt.Sprintf("%s, failed %v and %v; ms p50/p99: read %.1f/%.1f, write %.0f/%.0f; generator %.1f cores", formatRates(report),
		report.ReadFailures, report.WriteFailures, report.ReadLatency.P50, report.ReadLatency.P99, report.WriteLatency.P50, report.WriteLatency.P99,
		report.GeneratorCPUSeconds/report.DurationSeconds))
	return nil
}

// nodeTimeline is the record of one process.
type nodeTimeline struct {
	*timeline.Timeline
	process *localcluster.Process
}

// measurePhase runs p while it samples each node, and profiles the first.
func (s *session) measurePhase(ctx context.Context, p phase) error {
	// The intervals grow with the cluster, so that sampling takes a bounded share of the machine.
	interval := time.Duration(len(p.processes)) * 4 * time.Millisecond
	start := time.Now()
	stopRecorders := make([]func() *timeline.Timeline, len(p.processes))
	for index, process := range p.processes {
		recorder := timeline.Recorder{
			GetPID:         func() int { return process.GetNode().PID },
			ReadMetrics:    func(ctx context.Context) (string, error) { return readMetrics(ctx, process) },
			MetricInterval: max(interval, scrapeInterval), UsageInterval: interval,
		}
		stopRecorders[index] = recorder.Start(ctx, start)
	}
	profilingContext, stopProfiling := context.WithCancel(ctx)
	var profiler sync.WaitGroup
	var profiles []timeline.Sample[string]
	profiler.Go(func() { profiles = recordCPUProfiles(profilingContext, p.processes[0], s.Directory, start) })
	err := p.run()
	elapsed := time.Since(start)
	stopProfiling()
	profiler.Wait()
	var nodes []nodeTimeline
	for index, stop := range stopRecorders {
		if node := (nodeTimeline{stop(), p.processes[index]}); node.GetGrowth(p.metric, 0) > 0 {
			nodes = append(nodes, node)
		}
	}
	if err == nil && len(nodes) == 0 {
		err = errors.New("no node made progress")
	}
	if err != nil {
		return fmt.Errorf("%s: %w", p.name, err)
	}
	return s.addPhase(ctx, p, elapsed, nodes, profiles)
}

func readMetrics(ctx context.Context, process *localcluster.Process) (string, error) {
	text, err := process.CallHTTP(ctx, http.MethodGet, "/metrics", nil)
	return string(text), err
}

// addPhase reports the finish times, the usage until 90% of the nodes had finished, and the last node beside the median one.
func (s *session) addPhase(ctx context.Context, p phase, elapsed time.Duration, nodes []nodeTimeline, profiles []timeline.Sample[string]) error {
	getFinishTime := func(node nodeTimeline) time.Duration { return node.FindFinishTime(p.metric, 0) }
	median, most, last := timeline.SelectQuantiles(nodes, getFinishTime)
	end := getFinishTime(most)
	var total timeline.Usage
	for _, node := range nodes {
		total.Add(node.SumUsage(0, end))
	}
	socketShare, socketError := getCPUShare(ctx, profiles, end, socketFunctions)
	fileShare, fileError := getCPUShare(ctx, profiles, end, fileFunctions)
	describeNode := func(node nodeTimeline) string {
		usage := node.SumUsage(0, getFinishTime(last))
		return fmt.Sprintf("n%d %.3g/%.1f/%.1f", node.process.GetNode().ID, node.GetGrowth(p.metric, 0), usage.CPUSeconds, usage.RunQueueSeconds)
	}
	result := fmt.Sprintf("%.1f s; %d nodes, 50/90/100%%: %.1f/%.1f/%.1f s; runnable, blocked, idle %s; cores %.1f, queued %.1f; %.0f MB/s; sockets %s%%, files %s%%; work/CPU/queued s: median %s, last %s",
		elapsed.Seconds(), len(nodes), getFinishTime(median).Seconds(), end.Seconds(), getFinishTime(last).Seconds(),
		total.FormatStates(), total.CPUSeconds/end.Seconds(), total.RunQueueSeconds/end.Seconds(),
		total.WrittenBytes/1e6/end.Seconds(), socketShare, fileShare, describeNode(median), describeNode(last))
	log.Print(p.name, ": ", result)
	s.Table.AddCells(p.name, result)
	return errors.Join(socketError, fileError)
}
