package router

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// maxStalenessWait is the longest time for which a read retries until its timestamp reaches the MinStalenessTimestamp.
const maxStalenessWait = 5 * time.Second

// maxGatewayAdvance covers the drift of a node's own clock. A clock that may lag further may lead as far, so the read would be too recent.
const maxGatewayAdvance = 150 * time.Millisecond

var (
	errClockCorrected   = meta.NewError(meta.CodeUnavailable, "the cluster time has stepped during the read")
	errClockUnconfirmed = meta.NewError(meta.CodeUnavailable, "staleness cannot be measured: no node that answers has had the time from the system group recently")
	errDowntimeUnknown  = meta.NewError(meta.CodeUnavailable, "staleness cannot be measured: it reaches back to before a reboot or a possible pause "+
		"of the system group, and no clock has measured that downtime; use a shorter one, or max_staleness")
	// errDowntimeRecent is errDowntimeUnknown for a read that a retry within maxStalenessWait can serve.
	errDowntimeRecent = new(*errDowntimeUnknown)
)

// ReadClock implements client.Client.ReadClock.
func (c *Client) ReadClock() Timestamp { return c.getReading(c.time.ReadMonotonic()).Time }

// WaitForClusterTime is ReadClock, but returns no estimate from a wall clock. A rebooted gateway asks other nodes until the deadline.
func (c *Client) WaitForClusterTime(ctx context.Context) (Timestamp, *Error) {
	now := c.time.ReadMonotonic()
	for deadline := c.getDeadline(ctx, now); ; now = c.time.ReadMonotonic() {
		if reading := c.getReading(now); reading.IsSynchronized() {
			return reading.Time, nil
		}
		if now >= deadline || ctx.Err() != nil {
			return 0, connection.ErrNoClusterTime
		}
		c.requestTimeFromPeer(now)
		time.Sleep(connection.MaxCheckInterval)
	}
}

// getReading returns the cluster time at now. A gateway has its node's, unless another node has reported a more recent one.
func (c *Client) getReading(now hlc.Instant) hlc.Reading {
	reading, _ := c.chooseReading(now)
	return reading
}

// chooseReading also reports whether the reading is that of the gateway's node.
func (c *Client) chooseReading(now hlc.Instant) (reading hlc.Reading, isOwn bool) {
	if c.gateway == nil {
		return c.clock.GetReading(now), false
	}
	own := c.gateway.Clock.GetReading(now)
	if !own.CanMeasure(0) {
		c.clock.DetectSuspension(now)
		if other := c.clock.GetReading(now); other.IsTrusted() && (!own.IsTrusted() || other.Expiration > own.Expiration) {
			return other, false
		}
	}
	return own, true
}

// getReadingWithLag also returns the most that the reading can lag. That includes the lag of a node that has forwarded the time.
func (c *Client) getReadingWithLag(now hlc.Instant) (reading hlc.Reading, maxLag time.Duration) {
	reading, isOwn := c.chooseReading(now)
	if isOwn && reading.MayLag {
		if advanced := c.gateway.Clock.AdvanceExpiredReading(now); advanced.IsTrusted() {
			return advanced, hlc.MaxSampleError
		}
	}
	if isOwn {
		return reading, c.gateway.Clock.MeasureUncertainty(now).MaxLag
	}
	return reading, c.clock.MeasureUncertainty(now).MaxLag + hlc.MaxSampleError
}

// stalenessMeasurement turns a read's staleness into a timestamp. The read does not wait for the clock to be confirmed:
// an idle client sends a ping ahead of it, and checks the measurement when the reply arrives. The zero value always passes.
type stalenessMeasurement struct {
	staleness time.Duration
	isBound   bool
	// reduction is what a bound omits of staleness to cover a possible pause.
	reduction time.Duration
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
	reading, maxLag := client.getReadingWithLag(m.startedAt)
	if m.measureWait(reading) > 0 {
		// Any instant of the call will do, and a later one may be far enough from the downtime.
		m.startedAt = client.time.ReadMonotonic()
		reading, maxLag = client.getReadingWithLag(m.startedAt)
	}
	if m.isBound {
		m.reduction = client.pauses.getPause().GetBoundReduction(m.staleness, reading.Expiration)
	}
	excessLag, canMeasure := m.measureExcessLag(client, reading, maxLag)
	m.present, m.needsSample = reading.Time, !canMeasure || m.measureWait(reading) > 0
	if m.timestamp = max(m.present.Add(excessLag+m.reduction-m.staleness), m.floor, 1); m.isBound {
		m.timestamp = max(m.timestamp, reading.MinStalenessTimestamp)
	}
	return m.timestamp
}

// measureExcessLag returns how far the timestamp must advance for the reader's share of the error. It is zero unless canMeasure.
func (m *stalenessMeasurement) measureExcessLag(client *Client, reading hlc.Reading, maxLag time.Duration) (excessLag time.Duration, canMeasure bool) {
	// The drift after the expiration uses up part of the tolerance.
	excessLag = max(maxLag-hlc.GetMaxClockError(m.staleness-max(reading.Time.Sub(reading.Expiration), 0)), 0)
	if !reading.CanMeasure(m.staleness-m.reduction) || client.pauses.getPause().CanExceedTolerance(m.staleness, m.reduction, reading.Expiration) ||
		client.gateway != nil && excessLag > maxGatewayAdvance {
		return 0, false
	}
	return excessLag, true
}

// measureWait returns by how much an exact staleness reaches back below reading.MinStalenessTimestamp.
func (m *stalenessMeasurement) measureWait(reading hlc.Reading) time.Duration {
	if m.isBound || m.floor >= reading.MinStalenessTimestamp {
		return 0
	}
	return m.staleness - max(reading.Time.Sub(reading.MinStalenessTimestamp), 0)
}

// checkClock returns errClockCorrected, errClockUnconfirmed, errDowntimeUnknown, errDowntimeRecent or nil.
func (m *stalenessMeasurement) checkClock(client *Client) *Error {
	if m.staleness == 0 {
		return nil
	}
	switch reading := client.getReading(m.startedAt); {
	case reading.Time.Sub(m.present).Abs() > hlc.GetMaxClockError(m.staleness):
		return errClockCorrected
	case m.needsSample && !m.canMeasureStaleness(client):
		return errClockUnconfirmed
	case m.needsSample && m.exceedsTolerance(client):
		return errClockCorrected
	case m.timestamp >= reading.MinStalenessTimestamp:
		return nil
	}
	switch wait := m.measureWait(client.getReading(client.time.ReadMonotonic())); {
	case wait > maxStalenessWait:
		return errDowntimeUnknown
	case wait > 0:
		return errDowntimeRecent
	}
	return errClockCorrected // The next measurement is later, or raises the bound.
}

func (m *stalenessMeasurement) canMeasureStaleness(client *Client) bool {
	reading, maxLag := client.getReadingWithLag(m.startedAt)
	_, canMeasure := m.measureExcessLag(client, reading, maxLag)
	return canMeasure
}

// exceedsTolerance reports whether the sample that has confirmed the clock may put the timestamp further back than a staleness allows.
func (m *stalenessMeasurement) exceedsTolerance(client *Client) bool {
	reading, maxLag := client.getReadingWithLag(m.startedAt)
	return reading.Time.Add(maxLag-m.staleness).Sub(m.timestamp) > hlc.GetMaxClockError(m.staleness)
}

// isWaitingForEstimate reports whether a bounded read on a rebooted gateway waits for the time of another node.
func (m *stalenessMeasurement) isWaitingForEstimate(client *Client, now hlc.Instant) bool {
	return m.needsSample && m.isBound && !client.getReading(now).IsSynchronized()
}

// requestTimeFromPeer pings one other node per connection.PingInterval if a gateway has no time at all, as after a reboot without a majority.
// A read of its own replica would ask no other node.
func (c *Client) requestTimeFromPeer(now hlc.Instant) {
	requestedAt := c.timeRequestedAt.Load()
	if c.gateway == nil || now.Sub(hlc.Instant(requestedAt)) < connection.PingInterval || c.getReading(now).IsTrusted() ||
		!c.timeRequestedAt.CompareAndSwap(requestedAt, int64(now)) {
		return
	}
	var peer *connection.Node
	for _, member := range c.nodes.ListNodes() {
		if member.IsInProcess {
			continue
		}
		if peer = member; member.GetOutage() == nil {
			break
		}
	}
	if peer != nil {
		peer.GetConnection().RequestPing()
	}
}

// handlePong implements connection.Config.HandlePong.
func (c *Client) handlePong(pong dataprotocol.Pong, sentAt, now hlc.Instant) {
	c.detectRollback(pong.Reading, pong.IsRecorded)
	if !c.clock.GetReading(now).IsSynchronized() {
		c.pauses.recordFirstPong(pong.Reading, sentAt)
	}
	c.clock.Synchronize(hlc.Sample{Reading: pong.Reading, SentAt: sentAt}, now)
}
