package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

const (
	kibibyte, mebibyte = 1 << 10, 1 << 20
	idleDuration       = 10 * time.Second
	maxStartSeconds    = 60
)

func (s *session) measureSmall(ctx context.Context) error {
	if _, err := s.startCluster(ctx); err != nil {
		return err
	}
	if err := s.loadSample(ctx); err != nil {
		return err
	}
	report, err := s.measureLoad(ctx, 2)
	if err != nil {
		return err
	}
	s.Table.AddUpperBound("Write p99 beside the leaseholder, minus the round trip", "%.1f ms", report.LocalWriteOverhead.P99, 20)
	s.Table.AddUpperBound("CPU of the busiest node", "%.3f cores", report.Server.MaxNodeCores, 0.25)
	s.Table.AddUpperBound("Closed timestamp lag p99", "%.0f ms", report.Server.LagP99Milliseconds, 500)
	s.Table.AddUpperBound("Closed timestamp lag p99.9", "%.0f ms", report.Server.LagP999Milliseconds, 1000)
	if s.isLoadOnly {
		return nil
	}
	if err := s.measureMultiKeyReads(ctx); err != nil {
		return err
	}
	return s.measureFailures(ctx)
}

// measureMultiKeyReads replaces one read in fifty with a 32-key get or a 100-row scan.
func (s *session) measureMultiKeyReads(ctx context.Context) error {
	config := s.configureLoad(s.ReadsPerSecond)
	config.Duration /= 2
	config.Spec.Reads = []workload.ReadSpec{
		{RequestSpec: workload.RequestSpec{Weight: 98}},
		{RequestSpec: workload.RequestSpec{Name: "get_32", KeyCount: workload.IntRange{Min: 32, Max: 32}}},
		{RequestSpec: workload.RequestSpec{Operation: workload.OperationScan, KeyCount: workload.IntRange{Min: 100, Max: 100}}},
	}
	report, err := s.RunLoad(ctx, "multi-key reads", config)
	if err != nil {
		return err
	}
	s.Table.AddUpperBound("Read p99, 32 keys (1% of reads)", "%.2f ms", report.Operations["get_32"].P99, 10)
	s.Table.AddUpperBound("Read p99, 100-row scan (1% of reads)", "%.2f ms", report.Operations["scan"].P99, 10)
	return nil
}

func (s *session) measureDense(ctx context.Context) error {
	idle, err := s.measureStartAndIdle(ctx)
	if err != nil {
		return err
	}
	if idle != nil {
		s.Table.AddUpperBound("Resident memory of idle nodes, per empty replica", "%.2f KiB", idle.ResidentBytes/float64(idle.ReplicaCount)/kibibyte, 4)
	}
	if err := s.loadSample(ctx); err != nil {
		return err
	}
	if _, err := s.measureLoad(ctx, 5); err != nil {
		return err
	}
	return s.measureRestart(ctx)
}

func (s *session) measureWide(ctx context.Context) error {
	idle, err := s.measureStartAndIdle(ctx)
	if err != nil {
		return err
	}
	if idle != nil {
		s.Table.AddUpperBound("Idle messages, whole cluster", "%.0f/s", idle.PeerMessagesPerSecond, 40_000)
		s.Table.AddUpperBound("Idle CPU, mean node", "%.4f cores", idle.CPUSeconds/idleDuration.Seconds()/float64(idle.NodeCount), 0.02)
		s.Table.AddUpperBound("Idle CPU, busiest node", "%.4f cores", idle.MaxNodeCores, 0.02)
		s.Table.AddUpperBound("Idle resident memory, largest node", "%.0f MiB", idle.MaxNodeResidentBytes/mebibyte, 100)
		s.Table.AddUpperBound("Idle closed timestamp lag p99", "%.0f ms", idle.LagP99Milliseconds, 500)
	}
	if err := s.loadSample(ctx); err != nil {
		return err
	}
	var highest *workload.Report
	for rate := s.ReadsPerSecond; rate > 0; rate *= 2 {
		config := s.configureLoad(rate)
		report, err := s.RunLoad(ctx, fmt.Sprintf("%.0f reads/s", rate), config)
		if err != nil {
			return err
		}
		if !isHeldWithoutBacklog(config, report) {
			break
		}
		highest = report
	}
	if highest == nil {
		s.Table.AddFigure("Highest load held", fmt.Sprintf("below %.0f reads/s", s.ReadsPerSecond))
	} else {
		s.Table.AddFigure("Highest load held", fmt.Sprintf("%s, read p99 %.2f ms", formatRates(highest), highest.ReadP99Milliseconds))
		s.addHitFractions(highest)
	}
	return s.measureRestart(ctx)
}

// measureStartAndIdle starts the cluster and returns its usage without data or load, or nil if that is skipped.
func (s *session) measureStartAndIdle(ctx context.Context) (*workload.ServerUsage, error) {
	elapsed, err := s.startCluster(ctx)
	if err != nil {
		return nil, err
	}
	s.Table.AddUpperBound("New cluster, until every range serves", "%.1f s", elapsed.Seconds(), maxStartSeconds)
	if s.isLoadOnly {
		return nil, nil
	}
	config := s.configureLoad(0)
	config.Duration = idleDuration
	report, err := s.RunLoad(ctx, "idle", config)
	if err != nil {
		return nil, err
	}
	if report.Server.NodeCount < s.NodeCount {
		return nil, fmt.Errorf("only %d of %d idle nodes answered /metrics", report.Server.NodeCount, s.NodeCount)
	}
	return report.Server, nil
}

func (s *session) measureRestart(ctx context.Context) error {
	if s.isLoadOnly {
		return nil
	}
	elapsed, err := s.startCluster(ctx)
	if err == nil {
		s.Table.AddUpperBound("Restart after SIGKILL, until every range serves", "%.1f s", elapsed.Seconds(), maxStartSeconds)
	}
	return err
}

// measureLoad runs the default workload, and adds the rows that all profiles share.
func (s *session) measureLoad(ctx context.Context, maxReadP99Milliseconds float64) (*workload.Report, error) {
	config := s.configureLoad(s.ReadsPerSecond)
	report, err := s.RunLoad(ctx, "load", config)
	if err != nil {
		return nil, err
	}
	if !isHeldWithoutBacklog(config, report) {
		if err := report.PrintSeconds(os.Stderr); err != nil {
			return nil, err
		}
	}
	s.Table.AddRow("Load", fmt.Sprintf("%s, %d failed", formatRates(report), report.FailedReadCount+report.FailedWriteCount),
		fmt.Sprintf("%s and %s, no backlog", config.ReadsPerSecond, config.WritesPerSecond), isHeldWithoutBacklog(config, report))
	s.addHitFractions(report)
	s.Table.AddUpperBound("Read p99, point", "%.2f ms", report.ReadP99Milliseconds, maxReadP99Milliseconds)
	s.Table.AddFigure("Read p50, p99.9, max", fmt.Sprintf("%.2f, %.2f, %.1f ms", report.ReadLatency.P50, report.ReadLatency.P999, report.ReadLatency.Max))
	s.Table.AddFigure("Reads per server CPU-second", fmt.Sprintf("%.0f", report.ReadsPerServerCPUSecond))
	s.Table.AddFigure("Cores: all nodes, generator", fmt.Sprintf("%.2f, %.2f", report.ServerCPUSeconds/report.DurationSeconds, report.GeneratorCPUSeconds/report.DurationSeconds))
	s.Table.AddFigure("Resident memory of the largest node", fmt.Sprintf("%.0f MiB", report.Server.MaxNodeResidentBytes/mebibyte))
	s.Table.AddFigure("Peer messages", fmt.Sprintf("%.0f/s", report.Server.PeerMessagesPerSecond))
	return report, nil
}

func (s *session) addHitFractions(report *workload.Report) {
	s.Table.AddLowerBound("Follower hit fraction, written ranges", "%.4f%%", 100*report.WrittenFollowerHitFraction, 99.99)
	s.Table.AddLowerBound("Follower hit fraction, idle ranges", "%.4f%%", 100*report.IdleFollowerHitFraction, 99.99)
}

// isHeldWithoutBacklog also requires that no request of the last second waited for a second or more.
func isHeldWithoutBacklog(config workload.Config, report *workload.Report) bool {
	last := report.Seconds[len(report.Seconds)-1]
	return harness.IsLoadHeld(config, report) && max(last.LongestReadWaitMilliseconds, last.LongestWriteWaitMilliseconds) < 1000
}

func formatRates(report *workload.Report) string {
	return fmt.Sprintf("%.0f reads/s, %.0f writes/s", report.ReadsPerSecond, report.WritesPerSecond)
}
