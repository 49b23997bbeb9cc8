// Package timeline samples a node during one phase of a benchmark, and derives when it finished and how it spent the time.
package timeline

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark-db/tidemark/internal/base/retry"
)

// Sample is a value at some time after the start of a phase.
type Sample[T any] struct {
	Elapsed time.Duration
	Value   T
}

// Timeline is the record of one node during one phase.
type Timeline struct {
	// Metrics has a nil value for each time at which the node did not answer.
	Metrics []Sample[Metrics]
	Usage   []Sample[Usage]
}

// Metrics holds the nonzero series of a node, without the buckets of histograms.
type Metrics map[string]float64

// ParseMetrics reads the text format of Prometheus.
func ParseMetrics(text string) Metrics {
	metrics := Metrics{}
	for line := range strings.Lines(text) {
		separator := strings.LastIndexByte(line, ' ')
		if !strings.HasPrefix(line, "tidemark_") || separator < 0 || strings.Contains(line, "_bucket{") {
			continue
		}
		if value, err := strconv.ParseFloat(strings.TrimSpace(line[separator:]), 64); err == nil && value != 0 {
			metrics[line[:separator]] = value
		}
	}
	return metrics
}

// SumSeries adds all series of the metric name. A name with labels selects one series.
func (m Metrics) SumSeries(name string) (sum float64) {
	for series, value := range m {
		if series == name || strings.HasPrefix(series, name+"{") {
			sum += value
		}
	}
	return sum
}

// Usage accumulates samples of a process's threads.
type Usage struct {
	// A sample is runnable if any thread is, otherwise blocked if any is in an uninterruptible wait, otherwise idle.
	RunnableCount, BlockedCount, IdleCount float64
	CPUSeconds, RunQueueSeconds            float64
	// StealSeconds is the CPU time that the hypervisor has withheld from the whole machine.
	StealSeconds float64
	// WrittenBytes and ReadBytes are the process's traffic to and from its disk.
	WrittenBytes, ReadBytes float64
}

// Add adds other to u.
func (u *Usage) Add(other Usage) {
	u.RunnableCount += other.RunnableCount
	u.BlockedCount += other.BlockedCount
	u.IdleCount += other.IdleCount
	u.CPUSeconds += other.CPUSeconds
	u.RunQueueSeconds += other.RunQueueSeconds
	u.StealSeconds += other.StealSeconds
	u.WrittenBytes += other.WrittenBytes
	u.ReadBytes += other.ReadBytes
}

// Recorder samples a node of this machine, also across restarts. It needs Linux.
type Recorder struct {
	GetPID                        func() int
	ReadMetrics                   func(context.Context) (string, error)
	MetricInterval, UsageInterval time.Duration
}

// Start takes the first sample of the metrics, and continues in the background. The returned function takes the last one.
// Sample.Elapsed counts from start.
func (r *Recorder) Start(ctx context.Context, start time.Time) (stop func() *Timeline) {
	var timeline Timeline
	sampleMetrics := func() {
		var metrics Metrics
		if text, err := r.ReadMetrics(ctx); err == nil {
			metrics = ParseMetrics(text)
		}
		timeline.Metrics = append(timeline.Metrics, Sample[Metrics]{time.Since(start), metrics})
	}
	sampleMetrics()
	samplingContext, cancel := context.WithCancel(ctx)
	var samplers sync.WaitGroup
	samplers.Go(func() {
		for retry.SleepFor(samplingContext, r.MetricInterval) == nil {
			sampleMetrics()
		}
	})
	samplers.Go(func() {
		var sampler usageSampler
		for retry.SleepFor(samplingContext, r.UsageInterval) == nil {
			if usage, err := sampler.sampleProcess(r.GetPID()); err == nil {
				timeline.Usage = append(timeline.Usage, Sample[Usage]{time.Since(start), usage})
			}
		}
	})
	return func() *Timeline {
		cancel()
		samplers.Wait()
		sampleMetrics()
		return &timeline
	}
}

// usageSampler holds the counters of the previous sample.
type usageSampler struct {
	pid          int
	threadTimes  map[int]procfs.ProcSchedstat
	io           procfs.ProcIO
	stealSeconds float64
}

// sampleProcess returns the state of the threads, and the usage since the previous call. It skips threads that end meanwhile.
func (s *usageSampler) sampleProcess(pid int) (usage Usage, err error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return usage, err
	}
	machine, err := fileSystem.Stat()
	if err != nil {
		return usage, err
	}
	threads, err := fileSystem.AllThreads(pid)
	if err != nil {
		return usage, err
	}
	process, err := fileSystem.Proc(pid)
	if err != nil {
		return usage, err
	}
	io, err := process.IO()
	if err != nil {
		return usage, err
	}
	if s.pid == pid {
		usage.WrittenBytes, usage.ReadBytes = float64(io.WriteBytes-s.io.WriteBytes), float64(io.ReadBytes-s.io.ReadBytes)
		usage.StealSeconds = machine.CPUTotal.Steal - s.stealSeconds
	} else {
		s.threadTimes = map[int]procfs.ProcSchedstat{}
	}
	s.pid, s.io, s.stealSeconds = pid, io, machine.CPUTotal.Steal
	s.sampleThreads(threads, &usage)
	return usage, nil
}

func (s *usageSampler) sampleThreads(threads procfs.Procs, usage *Usage) {
	states := map[string]bool{}
	for _, thread := range threads {
		status, statusError := thread.Stat()
		times, timesError := thread.Schedstat()
		if statusError != nil || timesError != nil {
			continue
		}
		states[status.State] = true
		if earlier, isKnown := s.threadTimes[thread.PID]; isKnown {
			usage.CPUSeconds += time.Duration(times.RunningNanoseconds - earlier.RunningNanoseconds).Seconds()
			usage.RunQueueSeconds += time.Duration(times.WaitingNanoseconds - earlier.WaitingNanoseconds).Seconds()
		}
		s.threadTimes[thread.PID] = times
	}
	switch {
	case states["R"]:
		usage.RunnableCount = 1
	case states["D"]:
		usage.BlockedCount = 1
	default:
		usage.IdleCount = 1
	}
}
