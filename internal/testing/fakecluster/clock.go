package fakecluster

import (
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// clock is a node's cluster time: its wall clock, with an accuracy that the test sets.
type clock struct {
	*hlc.SystemSource
	// accuracy lacks Time, and its Expiration is relative to that.
	accuracy atomic.Pointer[hlc.Reading]
	maxLag   atomic.Int64
}

func newClock() *clock {
	c := &clock{SystemSource: hlc.NewSystemSource()}
	c.accuracy.Store(&hlc.Reading{StepID: 1, Expiration: hlc.Timestamp(3 * time.Second)})
	return c
}

// GetReading implements hlc.ClusterSource.
func (c *clock) GetReading(now hlc.Instant) hlc.Reading {
	reading := *c.accuracy.Load()
	reading.Time = c.ReadWall().Add(now.Sub(c.ReadMonotonic()))
	reading.Expiration += reading.Time
	return reading
}

// DetectSuspension implements hlc.ClusterSource.
func (*clock) DetectSuspension(hlc.Instant) {}

// MeasureUncertainty implements hlc.ClusterSource.
func (c *clock) MeasureUncertainty(hlc.Instant) hlc.Uncertainty {
	return hlc.Uncertainty{MaxLag: time.Duration(c.maxLag.Load())}
}

// AdvanceExpiredReading implements hlc.ClusterSource.
func (*clock) AdvanceExpiredReading(hlc.Instant) hlc.Reading { return hlc.Reading{} }

// SetMaxClockLag sets by how much the node thinks that its cluster time can lag.
func (n *Node) SetMaxClockLag(maxLag time.Duration) { n.time.maxLag.Store(int64(maxLag)) }

// SetClockOffset steps the node's cluster time.
func (n *Node) SetClockOffset(offset time.Duration) { n.time.SetOffset(offset) }

// SetClockAccuracy sets what the node says of its cluster time: all fields of accuracy but Time, and an Expiration that is
// always validity ahead. At first, StepID is 1 and validity is 3 s.
func (n *Node) SetClockAccuracy(accuracy hlc.Reading, validity time.Duration) {
	accuracy.Expiration = hlc.Timestamp(validity)
	n.time.accuracy.Store(&accuracy)
}
