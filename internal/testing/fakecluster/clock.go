package fakecluster

import (
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
)

// clock is a node's cluster time: its wall clock, with an accuracy that the test sets.
type clock struct {
	*hlc.SystemSource
	// accuracy lacks Time.
	accuracy atomic.Pointer[hlc.Reading]
}

func newClock() *clock {
	c := &clock{SystemSource: hlc.NewSystemSource()}
	c.accuracy.Store(&hlc.Reading{Quality: hlc.QualitySynchronized, Era: 1, Notice: 3 * time.Second})
	return c
}

// GetReading implements hlc.ClusterSource.
func (c *clock) GetReading(now hlc.Instant) hlc.Reading {
	reading := *c.accuracy.Load()
	reading.Time = c.ReadWall().Add(now.Sub(c.ReadMonotonic()))
	return reading
}

// GetLowerBound implements hlc.ClusterSource, for a node whose last heartbeat was answered 500 ms ago.
func (c *clock) GetLowerBound(now hlc.Instant) hlc.Timestamp {
	answeredAt := now.Add(-500 * time.Millisecond)
	var bound hlc.LowerBound
	bound.RecordSample(liveness.SubtractMissedSlew(hlc.Sample{Reading: c.GetReading(answeredAt), SentAt: answeredAt}), answeredAt)
	return bound.GetTime(now)
}

// DetectSuspension implements hlc.ClusterSource.
func (*clock) DetectSuspension(hlc.Instant) {}

// SetClockOffset steps the node's cluster time.
func (n *Node) SetClockOffset(offset time.Duration) { n.time.SetOffset(offset) }

// SetClockQuality sets what the node says of its cluster time. It is synchronized at first, with a notice of 3 s.
func (n *Node) SetClockQuality(quality hlc.Quality, notice time.Duration) {
	accuracy := hlc.Reading{Quality: quality}
	if quality == hlc.QualitySynchronized {
		accuracy.Era, accuracy.Notice = 1, notice
	}
	n.time.accuracy.Store(&accuracy)
}

// SetClockAccuracy is SetClockQuality for all fields of accuracy but Time.
func (n *Node) SetClockAccuracy(accuracy hlc.Reading) { n.time.accuracy.Store(&accuracy) }
