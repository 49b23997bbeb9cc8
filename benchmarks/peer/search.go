package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

const (
	maxReadP99Milliseconds = 5
	// searchHeadroom puts the top of the search above the closed-loop rate, which an open loop can exceed.
	searchHeadroom = 1.25
	// An invalid trial is repeated at backOffFactor times the rate, maxAttemptCount times in all.
	backOffFactor   = 0.7
	maxAttemptCount = 3
	// A measured run with writes includes their deferred work: whole retention periods, in which as many versions expire as arrive.
	warmUpCycleCount, measuredCycleCount = 3, 4
)

type workloadName string

const (
	workloadMix    workloadName = "mix"
	workloadReads  workloadName = "reads"
	workloadWrites workloadName = "writes"
	workloadScans  workloadName = "scans"
)

// row is one target. Its figure is requests per server CPU-second: writes for workloadWrites, and otherwise reads.
type row struct {
	name, measure string
	workload      workloadName
	api           workload.Interface
	minRatio      float64
}

var rows = []row{
	{"mix", "Reads per CPU-second, 12.5:1 mix", workloadMix, workload.InterfaceClient, 40},
	{"reads", "Reads per CPU-second, no writes", workloadReads, workload.InterfaceClient, 60},
	{"writes", "Writes per CPU-second, closed loop", workloadWrites, workload.InterfaceClient, 8},
	{"unary", "Unary gRPC reads per CPU-second", workloadReads, workload.InterfaceGRPC, 2},
	{"pipeline", "gRPC pipeline reads per CPU-second, 9 nodes", workloadReads, workload.InterfacePipeline, 15},
	{"scans", "100-key scans per CPU-second", workloadScans, workload.InterfaceClient, 15},
}

// trial is one run.
type trial struct {
	*workload.Report
	rate                 workload.Rate
	requestsPerSecond    float64
	requestsPerCPUSecond float64
	// isHeld means that all requests succeeded at the offered rate, and isFast also that the latency bound held.
	isHeld, isFast bool
}

func compareEfficiency(a, b trial) int {
	return cmp.Compare(a.requestsPerCPUSecond, b.requestsPerCPUSecond)
}

func (c *comparison) runTrial(ctx context.Context, s *store, name workloadName, rate workload.Rate, duration time.Duration) (trial, error) {
	c.runCount++
	config := workload.Config{
		Target: s.target, DefaultMode: s.readMode, KeyCount: c.keyCount, IsLoaded: true, Seed: c.runCount,
		Concurrency: c.concurrency, ReadsPerSecond: rate, WarmUp: time.Second, Duration: duration,
	}
	switch name {
	case workloadMix:
		config.WritesPerSecond = rate / harness.ReadsPerWrite
	case workloadWrites:
		config.ReadsPerSecond, config.WritesPerSecond = 0, rate
	case workloadScans:
		config.Spec.Reads = []workload.ReadSpec{{RequestSpec: workload.RequestSpec{Operation: workload.OperationScan, KeyCount: workload.IntRange{Min: 100, Max: 100}}}}
	case workloadReads:
	}
	if config.WritesPerSecond != 0 && duration > c.searchDuration {
		config.WarmUp, config.Duration = warmUpCycleCount*c.retention, measuredCycleCount*c.retention
	}
	label := fmt.Sprintf("%s, %s at %.0f", s.name, name, float64(rate))
	if rate == workload.MaxRate {
		label = fmt.Sprintf("%s, %s in a closed loop", s.name, name)
	}
	report, err := c.RunLoad(ctx, label, config)
	if err != nil {
		return trial{}, err
	}
	if report.Server.FailedScrapeCount > 0 {
		// Incomplete CPU figures would overstate the store's efficiency.
		return trial{Report: report, rate: rate}, nil
	}
	result := trial{Report: report, rate: rate, requestsPerSecond: report.ReadsPerSecond}
	if name == workloadWrites {
		result.requestsPerSecond = report.WritesPerSecond
	}
	result.requestsPerCPUSecond = result.requestsPerSecond * report.DurationSeconds / report.ServerCPUSeconds
	result.isHeld = harness.IsLoadHeld(config, report) || rate == workload.MaxRate && report.FailedReadCount+report.FailedWriteCount == 0
	result.isFast = result.isHeld && report.ReadP99Milliseconds <= maxReadP99Milliseconds
	return result, nil
}

// saturateStore returns the closed-loop trial of a workload other than workloadMix.
func (c *comparison) saturateStore(ctx context.Context, s *store, name workloadName) (result trial, err error) {
	if _, isCached := s.saturated[name]; !isCached {
		s.saturated[name], err = c.runTrial(ctx, s, name, workload.MaxRate, c.searchDuration)
	}
	return s.saturated[name], err
}

// searchRate bisects for the highest open-loop rate within the latency bound, and returns all its trials,
// preceded by one at saturation if that is of use.
func (c *comparison) searchRate(ctx context.Context, s *store, name workloadName) ([]trial, error) {
	var trials []trial
	var ceiling float64
	if name == workloadMix {
		reads, err := c.saturateStore(ctx, s, workloadReads)
		if err != nil {
			return nil, err
		}
		writes, err := c.saturateStore(ctx, s, workloadWrites)
		if err != nil {
			return nil, err
		}
		ceiling = 1 / (1/reads.ReadsPerSecond + 1/(harness.ReadsPerWrite*writes.WritesPerSecond))
	} else {
		saturated, err := c.saturateStore(ctx, s, name)
		if err != nil {
			return nil, err
		}
		trials, ceiling = append(trials, saturated), saturated.ReadsPerSecond
	}
	low, high := workload.Rate(0), workload.Rate(searchHeadroom*ceiling)
	if s == c.etcd && name == workloadMix {
		// The mix has no closed loop, so etcd gets one trial near saturation, where it batches best.
		saturated, err := c.runTrial(ctx, s, name, workload.Rate(0.9*ceiling), c.searchDuration)
		if err != nil {
			return nil, err
		}
		trials = append(trials, saturated)
	}
	isHighTried := false
	for range c.searchStepCount {
		rate := (low + high) / 2
		result, err := c.runTrial(ctx, s, name, rate, c.searchDuration)
		if err != nil {
			return nil, err
		}
		if trials = append(trials, result); result.isFast {
			low = rate
		} else {
			high, isHighTried = rate, true
		}
		if !isHighTried {
			high = max(high, searchHeadroom*searchHeadroom*low)
		}
	}
	return trials, nil
}

// chooseRate returns, for etcd, the rate at which it was most efficient, whatever its latency. For Tidemark it
// returns the highest open-loop rate within the latency bound or, if there is none, the lowest rate tried.
func (c *comparison) chooseRate(ctx context.Context, s *store, name workloadName) (workload.Rate, error) {
	if name == workloadWrites {
		return workload.MaxRate, nil
	}
	trials, err := c.searchRate(ctx, s, name)
	if err != nil {
		return 0, err
	}
	if s == c.etcd {
		// A trial that fell behind may have dropped writes, which would inflate its reads per CPU-second.
		if held := slices.DeleteFunc(slices.Clone(trials), func(t trial) bool { return !t.isHeld }); len(held) > 0 {
			trials = held
		}
		return slices.MaxFunc(trials, compareEfficiency).rate, nil
	}
	rate := trials[len(trials)-1].rate
	for _, result := range trials {
		if result.isFast && result.rate != workload.MaxRate {
			// Bisection tries the passing rates in ascending order.
			rate = result.rate
		}
	}
	return rate, nil
}

func (c *comparison) measureRow(ctx context.Context, r row) error {
	subject := c.tidemark
	switch r.api {
	case workload.InterfaceGRPC:
		subject = c.tidemarkUnary
	case workload.InterfacePipeline:
		forwarding, stop, err := c.startForwardingCluster(ctx)
		if err != nil {
			return err
		}
		defer stop()
		subject = forwarding
	default:
	}
	etcdRate, isKnown := c.etcdRates[r.workload]
	var err error
	if !isKnown {
		if etcdRate, err = c.chooseRate(ctx, c.etcd, r.workload); err != nil {
			return err
		}
		c.etcdRates[r.workload] = etcdRate
	}
	rate, err := c.chooseRate(ctx, subject, r.workload)
	if err != nil {
		return err
	}
	etcdRuns := &series{store: c.etcd, rate: etcdRate, isValid: func(t trial) bool { return t.isHeld }}
	runs := &series{store: subject, rate: rate, isValid: func(t trial) bool { return t.isFast }}
	for range c.repeatCount {
		for _, s := range []*series{etcdRuns, runs} {
			if err := c.extendSeries(ctx, s, r.workload); err != nil {
				return err
			}
		}
	}

	median, description := summarizeTrials(runs.trials, r.workload)
	etcdMedian, etcdDescription := summarizeTrials(etcdRuns.trials, r.workload)
	result := fmt.Sprintf("%.1fx etcd", median/etcdMedian)
	if runs.hasInvalidTrial {
		result += ", but with failures or a read p99 above 5 ms"
	}
	if etcdRuns.hasInvalidTrial {
		result += ", but etcd did not hold its rate"
	}
	c.Table.AddRow(r.measure, result, fmt.Sprintf(">= %gx", r.minRatio), !runs.hasInvalidTrial && !etcdRuns.hasInvalidTrial && median >= r.minRatio*etcdMedian)
	c.Table.AddFigure("  tidemark", description)
	if saturated, isKnown := subject.saturated[r.workload]; isKnown && r.workload != workloadWrites {
		_, description := summarizeTrials([]trial{saturated}, r.workload)
		c.Table.AddFigure("  tidemark, one closed loop", description)
	}
	c.Table.AddFigure("  etcd", etcdDescription)
	return nil
}

// series is the measured runs of one store in one row.
type series struct {
	store           *store
	rate            workload.Rate
	isValid         func(trial) bool
	trials          []trial
	hasInvalidTrial bool
}

// extendSeries adds one trial. The search's short trials can choose a rate that a store does not sustain, so an invalid
// trial is repeated at a lower rate, which the later trials keep. That applies to etcd too: its failures would raise the ratio.
func (c *comparison) extendSeries(ctx context.Context, s *series, name workloadName) error {
	for attempt := 1; ; attempt++ {
		result, err := c.runTrial(ctx, s.store, name, s.rate, c.duration)
		if err != nil {
			return err
		}
		if isValid := s.isValid(result); isValid || s.hasInvalidTrial || s.rate == workload.MaxRate || attempt == maxAttemptCount {
			s.trials, s.hasInvalidTrial = append(s.trials, result), s.hasInvalidTrial || !isValid
			return nil
		}
		s.rate *= backOffFactor
	}
}

// summarizeTrials returns the median of the requests per CPU-second, and a description.
func summarizeTrials(trials []trial, name workloadName) (float64, string) {
	slices.SortFunc(trials, compareEfficiency)
	median := trials[len(trials)/2]
	p99 := median.ReadP99Milliseconds
	if name == workloadWrites {
		p99 = median.WriteP99Milliseconds
	}
	return median.requestsPerCPUSecond, fmt.Sprintf("%.0f (%.0f to %.0f), %.1f µs each, at %.0f/s with p99 %.1f ms",
		median.requestsPerCPUSecond, trials[0].requestsPerCPUSecond, trials[len(trials)-1].requestsPerCPUSecond,
		1e6/median.requestsPerCPUSecond, median.requestsPerSecond, p99)
}
