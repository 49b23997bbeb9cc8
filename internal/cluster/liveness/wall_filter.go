package liveness

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// WallFilter reads a wall clock without its brief steps: a step counts once it has lasted for a delay.
// It starts from the cluster time, so a clock that is wrong from the start has stepped too. A return to the cluster time counts at once.
type WallFilter struct {
	maxOffset, delay time.Duration
	// origin is the filtered wall clock at Instant zero, and acceptedAt the last reading that it followed.
	origin     hlc.Timestamp
	acceptedAt hlc.Instant
}

// NewWallFilter returns a filter that takes a change above maxOffset for a step.
func NewWallFilter(maxOffset, delay time.Duration) WallFilter {
	return WallFilter{maxOffset: maxOffset, delay: delay}
}

// FilterReading takes the wall clock and the cluster time at now, and returns the filtered wall clock.
func (f *WallFilter) FilterReading(wall, clusterTime hlc.Timestamp, now hlc.Instant) hlc.Timestamp {
	if f.acceptedAt == 0 {
		f.origin, f.acceptedAt = getOrigin(clusterTime, now), now
	}
	origin := getOrigin(wall, now)
	if wall.Sub(clusterTime).Abs() <= f.maxOffset || origin.Sub(f.origin).Abs() <= f.maxOffset || now.Sub(f.acceptedAt) >= f.delay {
		f.origin, f.acceptedAt = origin, now
	}
	return f.origin.Add(now.Sub(0))
}

// getOrigin returns what a clock that shows timestamp at now would have shown at Instant zero. That is constant until it steps.
func getOrigin(timestamp hlc.Timestamp, now hlc.Instant) hlc.Timestamp {
	return timestamp.Add(-now.Sub(0))
}
