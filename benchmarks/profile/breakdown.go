package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
)

// phase is one step of the breakdown.
type phase struct {
	name string
	// metric grows on each node as it does its part.
	metric    string
	processes []*localcluster.Process
	// isRestart means that the processes are stopped, so metric begins at zero.
	isRestart bool
	run       func() error
}

// measureBreakdown runs the phases of the main job, and reports when the nodes finished each and how they spent the time.
func (s *session) measureBreakdown(ctx context.Context) error {
	if err := s.measureDiskRate(); err != nil {
		return err
	}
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
	err := s.measurePhase(ctx, phase{name: "Restart", metric: "tidemark_ready", processes: processes, isRestart: true, run: func() (err error) {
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

// measureDiskRate times the sequential write and sync of a gibibyte.
func (s *session) measureDiskRate() error {
	const blockCount = 1024
	file, err := os.Create(filepath.Join(s.Directory, "disk-rate"))
	if err != nil {
		return err
	}
	block := make([]byte, mebibyte)
	rand.Read(block)
	start := time.Now()
	for index := 0; index < blockCount && err == nil; index++ {
		_, err = file.Write(block)
	}
	err = errors.Join(err, file.Sync())
	s.Table.AddCells("Disk", fmt.Sprintf("%.0f MB/s", blockCount*mebibyte/1e6/time.Since(start).Seconds()))
	return errors.Join(err, file.Close(), os.Remove(file.Name()))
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

// measurePhase runs p while it samples each node, and profiles the first.
func (s *session) measurePhase(ctx context.Context, p phase) (err error) {
	timelines := make([]*timeline, len(p.processes))
	for index, process := range p.processes {
		timelines[index] = &timeline{process: process, progress: make([]timedValue[float64], 1)}
		if !p.isRestart {
			if timelines[index].progress[0].value, err = readMetricSum(ctx, process, p.metric); err != nil {
				return err
			}
		}
	}
	// The intervals grow with the cluster, so that sampling takes a bounded share of the machine.
	interval := time.Duration(len(timelines)) * 4 * time.Millisecond
	samplingContext, stopSampling := context.WithCancel(ctx)
	start := time.Now()
	var samplers sync.WaitGroup
	for _, t := range timelines {
		samplers.Go(func() { t.recordProgress(samplingContext, p.metric, start, max(interval, scrapeInterval)) })
		samplers.Go(func() { t.recordUsage(samplingContext, start, interval) })
	}
	var profiles []timedValue[string]
	samplers.Go(func() { profiles = recordCPUProfiles(samplingContext, p.processes[0], s.Directory, start) })
	err = p.run()
	elapsed := time.Since(start)
	stopSampling()
	samplers.Wait()
	if err != nil {
		return fmt.Errorf("%s: %w", p.name, err)
	}
	return s.addPhase(ctx, p.name, elapsed, timelines, profiles)
}

// addPhase reports the finish times, the usage until 90% of the nodes had finished, and the last node beside the median one.
func (s *session) addPhase(ctx context.Context, name string, elapsed time.Duration, timelines []*timeline, profiles []timedValue[string]) error {
	timelines = slices.DeleteFunc(timelines, func(t *timeline) bool { return t.getWork() == 0 })
	if len(timelines) == 0 {
		return fmt.Errorf("%s: no node made progress", name)
	}
	slices.SortFunc(timelines, func(a, b *timeline) int { return cmp.Compare(a.getFinishTime(), b.getFinishTime()) })
	median, last := timelines[(len(timelines)-1)/2], timelines[len(timelines)-1]
	end := timelines[(len(timelines)-1)*9/10].getFinishTime()
	var total threadUsage
	for _, t := range timelines {
		total.add(t.sumUsage(end))
	}
	socketShare, socketError := getCPUShare(ctx, profiles, end, socketFunctions)
	fileShare, fileError := getCPUShare(ctx, profiles, end, fileFunctions)
	percent := 100 / (total.runnableCount + total.blockedCount + total.idleCount)
	describeNode := func(t *timeline) string {
		usage := t.sumUsage(last.getFinishTime())
		return fmt.Sprintf("n%d %.3g/%.1f/%.1f", t.process.GetNode().ID, t.getWork(), usage.cpuSeconds, usage.runQueueSeconds)
	}
	result := fmt.Sprintf("%.1f s; %d nodes, 50/90/100%%: %.1f/%.1f/%.1f s; runnable/blocked/idle %.0f/%.0f/%.0f%%; cores %.1f, queued %.1f; %.0f MB/s; sockets %s%%, files %s%%; work/CPU/queued s: median %s, last %s",
		elapsed.Seconds(), len(timelines), median.getFinishTime().Seconds(), end.Seconds(), last.getFinishTime().Seconds(),
		total.runnableCount*percent, total.blockedCount*percent, total.idleCount*percent, total.cpuSeconds/end.Seconds(), total.runQueueSeconds/end.Seconds(),
		total.writtenBytes/1e6/end.Seconds(), socketShare, fileShare, describeNode(median), describeNode(last))
	log.Print(name, ": ", result)
	s.Table.AddCells(name, result)
	return errors.Join(socketError, fileError)
}
