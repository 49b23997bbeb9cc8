package router

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// A read keeps its timestamp while the clock is corrected by at most hlc.MaxSampleError plus this fraction of the staleness.
	stalenessErrorDivisor = 25
)

var (
	errClockCorrected   = meta.NewError(meta.CodeUnavailable, "the cluster time has stepped during the read")
	errClockUnconfirmed = meta.NewError(meta.CodeUnavailable, "staleness cannot be measured: no node that answers has had the time from the system group recently")
	errDowntimeUnknown  = meta.NewError(meta.CodeUnavailable,
		"staleness cannot be measured: it reaches back to before all nodes were restarted or possibly paused, and no monotonic clock has measured that downtime; use a shorter one, or max_staleness")
	errPauseSuspected = meta.NewError(meta.CodeUnavailable,
		"staleness cannot be measured: it reaches back to before a jump of most wall clocks, which may have been a pause of all nodes; use a shorter one, or max_staleness")
)

// ReadClock implements client.Client.ReadClock.
func (c *Client) ReadClock() Timestamp { return c.getReading(c.time.ReadMonotonic()).Time }

// getReading returns the cluster time at now. A gateway has its node's, unless another node has reported a more recent one.
func (c *Client) getReading(now hlc.Instant) hlc.Reading {
	if c.gateway == nil {
		return c.clock.GetReading(now)
	}
	own := c.gateway.Clock.GetReading(now)
	if !own.CanMeasure(0) {
		c.clock.DetectSuspension(now)
		other := c.clock.GetReading(now)
		if other.Quality == hlc.QualitySynchronized && !other.MayLag && (own.Quality != other.Quality || own.MayLag || other.Notice > own.Notice) {
			return other
		}
	}
	return own
}

// recordUpperBound takes the UpperBound of a pong.
func (c *Client) recordUpperBound(sample hlc.Sample, now hlc.Instant) {
	if sample.Quality != hlc.QualitySynchronized {
		return
	}
	if previous, isValid := c.getUpperBound(now); !isValid || sample.Notice > previous.Notice+hlc.MaxSampleError {
		clock := hlc.NewClientClock(c.time)
		clock.Synchronize(sample, now)
		c.upperBound.Store(clock)
	}
}

// getUpperBound is for a client that has no usable time of its own, because it reaches only cut-off nodes whose wall clocks have jumped.
func (c *Client) getUpperBound(now hlc.Instant) (bound hlc.Reading, isValid bool) {
	clock := c.upperBound.Load()
	if clock == nil {
		return hlc.Reading{}, false
	}
	clock.DetectSuspension(now)
	bound, own := clock.GetReading(now), c.clock.GetReading(now)
	return bound, !bound.MayLag && !own.MayLag && own.Time.Sub(bound.Time) <= hlc.MaxSampleError
}

// stalenessMeasurement turns a read's staleness into a timestamp. The read does not wait for the clock to be confirmed:
// an idle client sends a ping ahead of it, and checks the measurement when the reply arrives. The zero value always passes.
type stalenessMeasurement struct {
	staleness time.Duration
	isBound   bool
	// floor is the lowest timestamp, whatever the clock says.
	floor Timestamp
	// present is what the cluster time was taken to be at startedAt.
	startedAt hlc.Instant
	present   Timestamp
	// timestamp is the last result of measureTimestamp.
	timestamp Timestamp
	// needsSample is true if the clock was not confirmed when present was read.
	needsSample bool
}

// measureTimestamp reads the clock, and returns the read's timestamp or bound.
func (m *stalenessMeasurement) measureTimestamp(client *Client) Timestamp {
	if client.gateway != nil {
		client.gateway.Clock.DetectSuspension(m.startedAt)
	} else {
		client.clock.DetectSuspension(m.startedAt)
	}
	reading := m.getReading(client)
	if m.spansPause(reading) {
		// Any instant of the call will do, and a later one may be far enough from the pause.
		m.startedAt = client.time.ReadMonotonic()
		reading = m.getReading(client)
	}
	m.present, m.needsSample = reading.Time, !m.accepts(reading) || m.spansPause(reading)
	if m.timestamp = max(m.present.Add(-m.staleness), m.floor, 1); m.isBound {
		m.timestamp = max(m.timestamp, reading.Era.GetStalenessFloor())
		m.timestamp = max(m.timestamp, m.getPauseBound(reading.Pause))
	}
	return m.timestamp
}

// spansPause reports whether an exact staleness reaches back to before reading.Pause.
func (m *stalenessMeasurement) spansPause(reading hlc.Reading) bool {
	return !m.isBound && max(reading.Time.Add(-m.staleness), m.floor) < reading.Pause.Floor
}

// getPauseBound returns the lowest bound that is right if pause was one.
func (m *stalenessMeasurement) getPauseBound(pause hlc.Pause) Timestamp {
	return min(pause.Floor, m.present.Add(pause.Duration-m.staleness))
}

// getReading counts a jump of the wall clock as elapsed time for a bound, which may be too high but must not be in the future.
func (m *stalenessMeasurement) getReading(client *Client) hlc.Reading {
	reading := client.getReading(m.startedAt)
	if m.isBound && reading.WallJump < m.staleness {
		reading = reading.AddWallJump()
	}
	if m.isBound && !m.accepts(reading) {
		if bound, isValid := client.getUpperBound(m.startedAt); isValid && bound.Notice > reading.Notice && m.accepts(bound) {
			return bound
		}
	}
	return reading
}

// accepts lets a bound rest on a wall clock, so that a node that has restarted without a majority gives its data back.
func (m *stalenessMeasurement) accepts(reading hlc.Reading) bool {
	return reading.CanMeasure(m.staleness) || m.isBound && reading.Quality == hlc.QualityEstimated
}

// checkClock returns errClockCorrected, errClockUnconfirmed, errDowntimeUnknown, errPauseSuspected or nil.
func (m *stalenessMeasurement) checkClock(client *Client) *Error {
	if m.staleness == 0 {
		return nil
	}
	switch reading := m.getReading(client); {
	case reading.Time.Sub(m.present).Abs() > hlc.MaxSampleError+m.staleness/stalenessErrorDivisor:
		return errClockCorrected
	case m.needsSample && !m.accepts(reading):
		return errClockUnconfirmed
	case m.isBound:
		if m.timestamp < max(reading.Era.GetStalenessFloor(), m.getPauseBound(reading.Pause)) {
			return errClockCorrected // The next measurement raises the bound.
		}
	case m.timestamp < reading.Pause.Floor:
		if m.needsSample && m.spansPause(client.getReading(client.time.ReadMonotonic())) {
			return errPauseSuspected
		}
		return errClockCorrected // The next measurement is later, or asks for samples.
	case m.timestamp < reading.Era.GetStalenessFloor():
		return errDowntimeUnknown
	}
	return nil
}

// isWaitingForEstimate reports whether the read can be served once a node that has just started relies on its wall clock.
func (m *stalenessMeasurement) isWaitingForEstimate(client *Client, now hlc.Instant) bool {
	return m.needsSample && m.isBound && client.getReading(now).Quality == hlc.QualityUnknown
}
