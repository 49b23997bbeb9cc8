package liveness

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// A correction of the cluster time by more than the clock bound shows that earlier timestamps were not the time of day.
// The leader records its end as hlc.Reading.TimeOfDayFloor. Every node saves that, and reports it to the next leader.

// mergeTimeOfDayFloor ignores a floor in the future, which is from a start that no heartbeat has committed.
func (k *Timekeeper) mergeTimeOfDayFloor(floor hlc.Timestamp, now hlc.Instant) {
	own := k.clock.GetReading(now)
	var merged hlc.Timestamp
	for _, candidate := range []hlc.Timestamp{own.TimeOfDayFloor, floor} {
		if candidate <= own.Time.Add(k.ttl) {
			merged = max(merged, candidate)
		}
	}
	k.clock.SetTimeOfDayFloor(merged)
}

// isCorrection reports whether offset exceeds both the clock bound and the error of a node's copy of the cluster time.
func (k *Timekeeper) isCorrection(offset time.Duration) bool {
	return offset > max(k.maxOffset, hlc.MaxSampleError)
}

// isAheadOfMostWallClocks compares the two times of each report, so that its delay does not count.
func (k *Timekeeper) isAheadOfMostWallClocks(nodeCount int) bool {
	behindCount := 0
	for _, report := range k.reports {
		if !report.IsWallUnfiltered && k.isCorrection(report.ClusterTime.Sub(report.Wall)) {
			behindCount++
		}
	}
	return 2*behindCount > nodeCount
}

// isStartAStep reports whether start is ahead of every cluster time that a monotonic clock or a boot clock has carried to now.
func (k *Timekeeper) isStartAStep(start, running hlc.Timestamp, now hlc.Instant) bool {
	continued := running
	if own := k.clock.GetReading(now); own.Era != 0 {
		continued = max(continued, own.Time)
	}
	for _, report := range k.reports {
		if report.ResumedTime != 0 {
			continued = max(continued, report.ResumedTime.Add(now.Sub(report.receivedAt)))
		}
	}
	return continued != 0 && k.isCorrection(start.Sub(continued))
}
