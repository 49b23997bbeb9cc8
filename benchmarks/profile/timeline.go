package main

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
)

// finishedFraction is the part of a node's progress after which it counts as finished.
const finishedFraction = 0.99

// threadUsage accumulates samples of a process's threads.
type threadUsage struct {
	// A sample is runnable if any thread is, otherwise blocked if any is in an uninterruptible wait, otherwise idle.
	runnableCount, blockedCount, idleCount float64
	cpuSeconds, runQueueSeconds            float64
	// writtenBytes is what the process has sent to its disk.
	writtenBytes float64
}

func (u *threadUsage) add(other threadUsage) {
	u.runnableCount += other.runnableCount
	u.blockedCount += other.blockedCount
	u.idleCount += other.idleCount
	u.cpuSeconds += other.cpuSeconds
	u.runQueueSeconds += other.runQueueSeconds
	u.writtenBytes += other.writtenBytes
}

type timedValue[T any] struct {
	elapsed time.Duration
	value   T
}

// timeline is the record of one node during one phase.
type timeline struct {
	process  *localcluster.Process
	progress []timedValue[float64]
	usage    []timedValue[threadUsage]
}

// readMetricSum adds all series of a metric.
func readMetricSum(ctx context.Context, process *localcluster.Process, name string) (sum float64, err error) {
	metrics, err := process.CallHTTP(ctx, http.MethodGet, "/metrics", nil)
	for line := range strings.Lines(string(metrics)) {
		if strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
			value, _ := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
			sum += value
		}
	}
	return sum, err
}

// recordProgress samples the metric until ctx ends, and once more. It skips the times at which the node does not answer.
func (t *timeline) recordProgress(ctx context.Context, metric string, start time.Time, interval time.Duration) {
	for isLast := false; !isLast; {
		isLast = retry.SleepFor(ctx, interval) != nil
		if value, err := readMetricSum(context.WithoutCancel(ctx), t.process, metric); err == nil {
			t.progress = append(t.progress, timedValue[float64]{time.Since(start), value})
		}
	}
}

// recordUsage samples the threads until ctx ends. It needs Linux, and skips threads that end meanwhile.
func (t *timeline) recordUsage(ctx context.Context, start time.Time, interval time.Duration) {
	previous := map[int]procfs.ProcSchedstat{}
	var previousBytes float64
	for retry.SleepFor(ctx, interval) == nil {
		node := harness.Node(t.process.GetNode())
		threads, err := procfs.AllThreads(node.PID)
		if err != nil {
			continue
		}
		var usage threadUsage
		if totalBytes, err := node.ReadIOCounter("write_bytes"); err == nil {
			usage.writtenBytes, previousBytes = totalBytes-cmp.Or(previousBytes, totalBytes), totalBytes
		}
		states := map[string]bool{}
		for _, thread := range threads {
			status, statusError := thread.Stat()
			times, timesError := thread.Schedstat()
			if statusError != nil || timesError != nil {
				continue
			}
			states[status.State] = true
			if earlier, isKnown := previous[thread.PID]; isKnown {
				usage.cpuSeconds += time.Duration(times.RunningNanoseconds - earlier.RunningNanoseconds).Seconds()
				usage.runQueueSeconds += time.Duration(times.WaitingNanoseconds - earlier.WaitingNanoseconds).Seconds()
			}
			previous[thread.PID] = times
		}
		switch {
		case states["R"]:
			usage.runnableCount = 1
		case states["D"]:
			usage.blockedCount = 1
		default:
			usage.idleCount = 1
		}
		t.usage = append(t.usage, timedValue[threadUsage]{time.Since(start), usage})
	}
}

// getWork returns the growth of the progress metric.
func (t *timeline) getWork() float64 {
	return slices.MaxFunc(t.progress, func(a, b timedValue[float64]) int { return cmp.Compare(a.value, b.value) }).value - t.progress[0].value
}

// getFinishTime returns the time of the first sample with finishedFraction of the work.
func (t *timeline) getFinishTime() time.Duration {
	threshold := t.progress[0].value + finishedFraction*t.getWork()
	return t.progress[slices.IndexFunc(t.progress, func(sample timedValue[float64]) bool { return sample.value >= threshold })].elapsed
}

// sumUsage adds the samples through end.
func (t *timeline) sumUsage(end time.Duration) (total threadUsage) {
	for _, sample := range t.usage {
		if sample.elapsed <= end {
			total.add(sample.value)
		}
	}
	return total
}
