package main

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/timeline"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

const (
	// startDuration is what a node needs to start, in the limit of a catch-up.
	startDuration = 2 * time.Second
	// maxRemoteFraction is the share of a second's reads that other regions may serve while reads count as local.
	maxRemoteFraction = 0.005
	// refusedReadsMetric grows while a replica is behind. A node can be ready before that ends.
	refusedReadsMetric = `tidemark_reads_total{outcome="not_closed",role="follower"}`
)

const reportHeader = `| Run | Result | Limit | Half; 90%; last | Runnable; only disk; asleep | Cores, stolen cores; disk MB/s written, read | The last node, and the median one |
|---|---|---|---|---|---|---|`

// runResults holds the files of one run.
type runResults struct {
	name    string
	servers []*serverRecord
	loaders []loaderRecord
	// checked is nil until the coordinator has checked the histories.
	checked *workload.Report
}

// printReport prints a Markdown table with a row for each run that has results anywhere below --output-dir.
func (s *settings) printReport(context.Context) error {
	runs, err := readResults(s.outputDirectory)
	if err != nil {
		return err
	}
	if len(runs) == 0 {
		return fmt.Errorf("no file below %s ends with %s", s.outputDirectory, timelineSuffix)
	}
	fmt.Println(reportHeader)
	for _, run := range runs {
		fmt.Printf("| %s |\n", strings.Join(run.formatCells(), " | "))
	}
	return nil
}

// readResults returns the runs that have a server's record, in the order of their starts.
func readResults(directory string) ([]*runResults, error) {
	runs := map[string]*runResults{}
	err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		for _, suffix := range []string{timelineSuffix, loaderSuffix, checkedSuffix} {
			if name, hasSuffix := strings.CutSuffix(filepath.Base(path), suffix); hasSuffix {
				if runs[name] == nil {
					runs[name] = &runResults{name: name}
				}
				return runs[name].addFile(path, suffix)
			}
		}
		return err
	})
	maps.DeleteFunc(runs, func(_ string, run *runResults) bool { return len(run.servers) == 0 })
	return slices.SortedFunc(maps.Values(runs), func(a, b *runResults) int { return a.servers[0].Start.Compare(b.servers[0].Start) }), err
}

func (r *runResults) addFile(path, suffix string) error {
	switch suffix {
	case timelineSuffix:
		r.servers = append(r.servers, &serverRecord{})
		return readJSON(path, r.servers[len(r.servers)-1])
	case loaderSuffix:
		r.loaders = append(r.loaders, loaderRecord{})
		return readJSON(path, &r.loaders[len(r.loaders)-1])
	}
	return readJSON(path, &r.checked)
}

func (r *runResults) isLoad() bool { return r.servers[0].Phase == phases[0].name }

// getFinishTime returns when a node had taken its writes of the load, or had recovered from the fault. It may be timeline.End.
func (r *runResults) getFinishTime(server *serverRecord) time.Duration {
	switch {
	case r.isLoad():
		return server.FindFinishTime(ledWritesMetric, 0)
	case server.HasFault:
		readyTime := server.FindLastingTime(func(metrics timeline.Metrics) bool { return metrics.SumSeries("tidemark_ready") > 0 })
		return max(server.MeasuredFrom, readyTime, server.FindFinishTime(refusedReadsMetric, server.MeasuredFrom))
	}
	return server.Duration
}

func (r *runResults) formatCells() []string {
	affected := slices.DeleteFunc(slices.Clone(r.servers), func(server *serverRecord) bool { return !server.IsAffected })
	if len(affected) == 0 {
		return []string{r.name, "The records of the servers with the fault are missing"}
	}
	median, most, last := timeline.SelectQuantiles(affected, r.getFinishTime)
	limit, quantiles := "", "See the latencies"
	if r.isLoad() || median.HasFault {
		limit = formatSeconds(r.getLimit(median))
		quantiles = fmt.Sprintf("%s; %s; %s", r.formatFinishTime(median), r.formatFinishTime(most), r.formatFinishTime(last))
	} else {
		// All finish together, so the busiest node stands for the last.
		median, _, last = timeline.SelectQuantiles(affected, func(server *serverRecord) time.Duration {
			return time.Duration(server.SumUsage(server.MeasuredFrom, server.Duration).CPUSeconds * float64(time.Second))
		})
	}
	from, to := most.MeasuredFrom, min(r.getFinishTime(most), most.Duration)
	var usage timeline.Usage
	for _, server := range affected {
		usage.Add(server.SumUsage(from, to))
	}
	nodeSeconds := max(1, (to-from).Seconds()) * float64(len(affected))
	return []string{
		r.name, r.formatResult(affected), limit, quantiles, usage.FormatStates(),
		fmt.Sprintf("%.1f, %.1f; %.0f, %.0f", usage.CPUSeconds/nodeSeconds, usage.StealSeconds/nodeSeconds, usage.WrittenBytes/1e6/nodeSeconds, usage.ReadBytes/1e6/nodeSeconds),
		describeServerRecord(last) + ". " + describeServerRecord(median),
	}
}

// getLimit returns the least time that the disk needs. A load writes each byte once, and a catch-up twice.
func (r *runResults) getLimit(server *serverRecord) time.Duration {
	writeDuration := time.Duration(server.DueBytes / server.DiskBytesPerSecond * float64(time.Second))
	if r.isLoad() {
		return writeDuration
	}
	return startDuration + 2*writeDuration
}

func (r *runResults) formatFinishTime(server *serverRecord) string {
	if finishTime := r.getFinishTime(server); finishTime != timeline.End {
		return formatSeconds(finishTime - server.MeasuredFrom)
	}
	return "over " + formatSeconds(server.Duration-server.MeasuredFrom)
}

func formatSeconds(duration time.Duration) string { return fmt.Sprintf("%.0f s", duration.Seconds()) }

// describeServerRecord gives what tells more work from a slower machine or a fault.
func describeServerRecord(server *serverRecord) string {
	from := server.MeasuredFrom
	usage := server.SumUsage(from, server.Duration)
	degradedCount := 0
	for _, sample := range server.Metrics {
		if sample.Elapsed > from && sample.Value.SumSeries("tidemark_degraded") > 0 {
			degradedCount++
		}
	}
	return fmt.Sprintf("%s: %.3g reads, %.3g misses, %.3g writes led, %.0f CPU s, %.0f s stolen, %.2f GB written, degraded in %d samples",
		server.Host, server.GetGrowth("tidemark_reads_total", from), server.GetGrowth("tidemark_cache_misses_total", from), server.GetGrowth(ledWritesMetric, from),
		usage.CPUSeconds, usage.StealSeconds, usage.WrittenBytes/1e9, degradedCount)
}

func (r *runResults) formatResult(affected []*serverRecord) string {
	if r.isLoad() {
		return r.formatLoad()
	}
	report := r.checked
	if report == nil {
		return "**Not checked**"
	}
	result := fmt.Sprintf("%d wrong answers, %d keys not read back. %.0f reads and %.0f writes a second; %d and %d fail. %.0f reads per CPU-second; %.2f%% hits. p50 and p99: reads %.1f and %.1f ms, writes %.0f and %.0f ms",
		report.ViolationCount, report.UnverifiedKeyCount, report.ReadsPerSecond, report.WritesPerSecond, report.FailedReadCount, report.FailedWriteCount, report.ReadsPerServerCPUSecond,
		100*report.FollowerHitFraction, report.ReadLatency.P50, report.ReadLatency.P99, report.WriteLatency.P50, report.WriteLatency.P99)
	if affected[0].HasFault {
		result += ". " + r.formatRecovery(affected)
	}
	return result
}

func (r *runResults) formatLoad() string {
	var longest time.Duration
	var failureCount int
	for _, loader := range r.loaders {
		if longest = max(longest, loader.Duration); loader.Error != "" {
			failureCount++
		}
	}
	var writtenBytes, dueBytes float64
	for _, server := range r.servers {
		writtenBytes, dueBytes = writtenBytes+server.SumUsage(0, timeline.End).WrittenBytes, dueBytes+server.DueBytes
	}
	return fmt.Sprintf("%s; %d of %d loaders fail. %.1f bytes written per byte, until %s after a node's last write",
		formatSeconds(longest), failureCount, len(r.loaders), writtenBytes/dueBytes, formatSeconds(loadIdleDuration))
}

// formatRecovery counts from the end of the fault.
func (r *runResults) formatRecovery(affected []*serverRecord) string {
	from := affected[0].MeasuredFrom
	var sentBytes, laterBytes, missedBytes float64
	var recoveredAt time.Duration
	for _, server := range affected {
		missedBytes, recoveredAt = missedBytes+server.DueBytes, max(recoveredAt, r.getFinishTime(server))
	}
	// Replicas that move afterwards take the same channel.
	const sentMetric = `tidemark_peer_bytes_sent_total{type="snapshot"}`
	for _, server := range r.servers {
		growth := server.GetGrowthBetween(sentMetric, from, recoveredAt)
		sentBytes, laterBytes = sentBytes+growth, laterBytes+server.GetGrowth(sentMetric, from)-growth
	}
	formatEnd := func(isDisturbed func(workload.Traffic) bool) string {
		var end time.Duration
		for index, second := range r.checked.Seconds {
			if isDisturbed(second) {
				end = warmUp + time.Duration(index+1)*time.Second
			}
		}
		return formatSeconds(max(0, end-from))
	}
	return fmt.Sprintf("After the fault, requests fail for %s, and reads are remote for %s, of %s. %.2f GB of catch-up for %.2f GB offered during the fault, and %.2f GB of snapshots after it",
		formatEnd(func(second workload.Traffic) bool { return second.FailedReadCount+second.FailedWriteCount > 0 }),
		formatEnd(func(second workload.Traffic) bool {
			return float64(second.RemoteReadCount) > maxRemoteFraction*second.ReadsPerSecond
		}),
		formatSeconds(affected[0].Duration-from), sentBytes/1e9, missedBytes/1e9, laterBytes/1e9)
}
