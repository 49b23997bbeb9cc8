package main

import (
	"fmt"
	"log"
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

// A second is normal if no request fails, no read takes longer than a round trip to another region, and few leave their own.
const (
	maxNormalReadMilliseconds = 60
	minNormalHitFraction      = 0.99
	// maxNormalWriteMilliseconds covers the longest round trip from the client, and the longest from the leaseholder.
	maxNormalWriteMilliseconds = 320
)

var resultColumns = []string{
	"Build", "Fault", "Longest read ms", "Worst p99 ms", "Failed reads", "Failed writes", "Longest write ms", "Hedged", "Normal after", "Cores, nodes + generator",
}

// result is the report of one fault and its recovery.
type result struct {
	*workload.Report
	faultEndTime time.Time
}

func isNormal(second workload.Traffic) bool {
	return second.FailedReadCount+second.FailedWriteCount == 0 && second.LongestReadWaitMilliseconds <= maxNormalReadMilliseconds &&
		(second.FollowerMissCount == 0 || second.GetFollowerHitFraction() >= minNormalHitFraction)
}

// formatCells returns the columns after the build and the fault.
func (r *result) formatCells() []string {
	worstP99, normalTime := 0.0, r.Start
	for _, region := range r.Regions {
		for index, second := range region.Seconds {
			worstP99 = max(worstP99, second.ReadP99BoundMilliseconds)
			if end := r.Start.Add(time.Duration(index+1) * time.Second); !isNormal(second) && end.After(normalTime) {
				normalTime = end
			}
		}
	}
	p99, hedged := fmt.Sprintf("%.0f", worstP99), fmt.Sprintf("%.3f%%", 100*float64(r.HedgedReadCount)/(r.ReadsPerSecond*r.DurationSeconds))
	if worstP99 == 0 {
		// The build's generator does not report these.
		p99, hedged = "-", "-"
	}
	return []string{
		fmt.Sprintf("%.0f", r.LongestReadWaitMilliseconds), p99, fmt.Sprint(r.FailedReadCount), fmt.Sprint(r.FailedWriteCount),
		fmt.Sprintf("%.0f", r.LongestWriteWaitMilliseconds), hedged, max(normalTime.Sub(r.faultEndTime), 0).Round(time.Second).String(),
		fmt.Sprintf("%.2f + %.2f", r.ServerCPUSeconds/r.DurationSeconds, r.GeneratorCPUSeconds/r.DurationSeconds),
	}
}

func (r *result) logTimeSeries() {
	log.Printf("the fault lasted from second %.0f to %.1f", leadTime.Seconds(), r.faultEndTime.Sub(r.Start).Seconds())
	for _, name := range slices.Sorted(maps.Keys(r.Regions)) {
		for index, second := range r.Regions[name].Seconds {
			if !isNormal(second) || second.HedgedReadCount > 0 || second.LongestWriteWaitMilliseconds > maxNormalWriteMilliseconds {
				log.Printf("%s, second %d: read p99 %.0f ms, longest %.0f ms, %.1f%% hits, %d hedged, failed %v; longest write %.0f ms, failed %v",
					name, index, second.ReadP99BoundMilliseconds, second.LongestReadWaitMilliseconds, 100*second.GetFollowerHitFraction(),
					second.HedgedReadCount, second.ReadFailures, second.LongestWriteWaitMilliseconds, second.WriteFailures)
			}
		}
	}
}
