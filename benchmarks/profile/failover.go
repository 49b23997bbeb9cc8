package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/timeline"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

// scrapeInterval is the period at which the nodes' metrics are read while leases move.
const scrapeInterval = 250 * time.Millisecond

const maxReadMilliseconds = 250

// measureStart times a new cluster, and its restart after SIGKILL of all nodes.
func (s *session) measureStart(ctx context.Context) error {
	for _, measure := range []string{"New cluster: until every range is writable", "All nodes killed and restarted: the same"} {
		elapsed, err := s.startCluster(ctx)
		if err != nil {
			return err
		}
		log.Printf("every range is writable after %v", elapsed)
		s.Table.AddUpperBound(measure, "%.1f s", elapsed.Seconds(), 30)
	}
	return nil
}

// measureFailover kills one node under load, and restarts it under load.
func (s *session) measureFailover(ctx context.Context) error {
	elapsed, err := s.startCluster(ctx)
	if err != nil {
		return err
	}
	s.Table.AddFigure("New cluster: until every range is writable", fmt.Sprintf("%.1f s", elapsed.Seconds()))
	if err := s.loadSample(ctx); err != nil {
		return err
	}
	processes := s.cluster.ListProcesses()
	target := processes[len(processes)-1]
	err = s.measureUnderLoad(ctx, "Node killed", func(start time.Time) error {
		err := errors.Join(target.Kill(), waitForWritableLeases(ctx, s.RangeCount, processes[:len(processes)-1]...))
		s.Table.AddFigure("Node killed: until every range is writable", fmt.Sprintf("%.1f s", time.Since(start).Seconds()))
		return err
	})
	if err != nil {
		return err
	}
	return s.measureUnderLoad(ctx, "Node restarted", func(start time.Time) error {
		ctx, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		if err := errors.Join(target.Restart(), target.WaitUntilReady(ctx)); err != nil {
			return err
		}
		s.Table.AddUpperBound("Node restarted: until it is ready", "%.1f s", time.Since(start).Seconds(), 15)
		err := waitForWritableLeases(ctx, s.RangeCount/s.NodeCount*9/10, target)
		s.Table.AddFigure("Node restarted: until it has 90% of its leases", fmt.Sprintf("%.1f s", time.Since(start).Seconds()))
		return err
	})
}

// runLoadWithEvent starts runEvent with a measured period, and waits for both.
func (s *session) runLoadWithEvent(ctx context.Context, label string, config workload.Config, runEvent func(start time.Time) error) (*workload.Report, error) {
	eventErrors := make(chan error, 1)
	config.OnMeasurementStart = func() {
		log.Print(label)
		eventErrors <- runEvent(time.Now())
	}
	config.BeforeReadBack = func(context.Context) error {
		select {
		case err := <-eventErrors:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return s.RunLoad(ctx, label, config)
}

// measureUnderLoad reports the failed and the longest requests of the default workload beside runEvent.
func (s *session) measureUnderLoad(ctx context.Context, label string, runEvent func(start time.Time) error) error {
	report, err := s.runLoadWithEvent(ctx, label, s.configureLoad(s.ReadsPerSecond), runEvent)
	if err != nil {
		return err
	}
	for name, region := range report.Regions {
		for index, second := range region.Seconds {
			if second.LongestReadWaitMilliseconds > maxReadMilliseconds {
				log.Printf("%s, second %d: read p99 %.0f ms, longest %.0f ms, %d follower misses",
					name, index, second.ReadP99BoundMilliseconds, second.LongestReadWaitMilliseconds, second.FollowerMissCount)
			}
		}
	}
	s.Table.AddUpperBound(label+": failed reads", "%.0f", float64(report.FailedReadCount), 0)
	s.Table.AddUpperBound(label+": longest read", "%.0f ms", report.LongestReadWaitMilliseconds, maxReadMilliseconds)
	s.Table.AddFigure(label+": longest write", fmt.Sprintf("%.0f ms, %d failed", report.LongestWriteWaitMilliseconds, report.FailedWriteCount))
	return nil
}

// waitForWritableLeases waits until processes together report at least expectedCount.
func waitForWritableLeases(ctx context.Context, expectedCount int, processes ...*localcluster.Process) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for retry.SleepFor(ctx, scrapeInterval) == nil {
		totalCount := 0.0
		for _, process := range processes {
			text, _ := readMetrics(ctx, process) // A node that does not answer counts as zero.
			count := timeline.ParseMetrics(text).SumSeries("tidemark_writable_leases")
			totalCount += count
		}
		if totalCount >= float64(expectedCount) {
			return nil
		}
	}
	return fmt.Errorf("waiting for %d writable leases: %w", expectedCount, ctx.Err())
}
