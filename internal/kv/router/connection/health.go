package connection

import (
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/routepolicy"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

const (
	// PingInterval separates the pings of a connection with reads, and the probes of a node that is down.
	// A connection that waits for replies and receives nothing for that long also sends one.
	PingInterval = 100 * time.Millisecond
	// ProbeTimeout is how long a call waits for a probe or a new connection.
	ProbeTimeout = 500 * time.Millisecond
	// QuorumTimeout is how long most of a range's replicas must have been down before its calls fail early.
	QuorumTimeout = 1500 * time.Millisecond
	// coldProbeInterval separates the probes of a node that is up but cold. Its region's reads stay away until a pong ends that state.
	coldProbeInterval = 5 * time.Millisecond
	// writePingInterval replaces PingInterval on a connection with only writes, where the pong needs a packet of its own.
	writePingInterval = time.Second
	// After downTimeout the node is marked as down, and after closeTimeout the connection is closed.
	// Both are extended by round trips, the client's congestion, and the time to upload the largest request.
	downTimeout  = 500 * time.Millisecond
	closeTimeout = 5 * time.Second
	// UploadTimePerByte covers the gaps between the node's KindProgress frames while a large request saturates the link.
	UploadTimePerByte = time.Microsecond
)

// health is a connection's failure detector. All but the atomic fields are guarded by the connection's mutex.
type health struct {
	hasReceived atomic.Bool
	// isOverdue is true while the node has sent nothing for a round trip and PingInterval, although it owes a reply.
	isOverdue   atomic.Bool
	isMonitored bool
	meter       routepolicy.Meter
	// idleDuration is the time since the last receipt. It adds up the monitor's intervals, so that a pause of this process does not count.
	idleDuration time.Duration
	isMarkedDown bool
	// tunnelRoundTrip is the shortest of a gateway's connection, up to dialTimeout. Through a relay, it exceeds that of the node.
	tunnelRoundTrip time.Duration
	// isPingQueued is true for the first part of isPingInFlight, until the writer takes the ping and times it anew.
	isPingInFlight, isPingQueued bool
	ping                         routepolicy.Attempt
	// isPingBehindReads is true if the node's own queue may explain the ping's delay.
	isPingBehindReads   bool
	largestRequestBytes int
	// uploadCount is the number of large requests that are encoded and have no reply.
	uploadCount int
	download    download
	frameInput  frameInput
	// These cover the time since the last check. The counts are of successful replies.
	answerCount, smallReadAnswerCount int
	hasRefusedSmallRead               bool
	// degradedNodes is from the last dataprotocol.KindDegradedNodes.
	degradedNodes []*Node
	// nextLeaseCheck is when the calls that wait for a degraded node are next compared with the range cache.
	nextLeaseCheck hlc.Instant
}

func (h *health) recordReply(request *Request, kind dataprotocol.Kind, now hlc.Instant) {
	if request.kind == KindShortRead {
		h.meter.RecordReply(request.timing, now)
	}
	if kind != dataprotocol.KindError {
		if h.answerCount++; request.kind.isRead() && !request.IsLargeRead {
			h.smallReadAnswerCount++
		}
	}
	if request.encodedBytes >= minLargeFrameBytes {
		if h.uploadCount--; h.uploadCount == 0 {
			h.largestRequestBytes = minLargeFrameBytes - 1
		}
	}
}

func (c *Conn) startMonitoringLocked() {
	if !c.health.isMonitored {
		c.health.isMonitored = true
		c.node.pool.monitor.addConnection(c)
	}
}

func (c *Conn) stopMonitoringIfIdle() (isStopped bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := &c.health
	if c.failure != nil || c.countInFlightLocked() == 0 && !state.isPingInFlight {
		state.isMonitored, state.idleDuration, state.largestRequestBytes = false, 0, 0
		state.isOverdue.Store(false)
	}
	return !state.isMonitored
}

// restartMeterLocked excludes from all ages the time so far, and that of the handshakes that the connection still needs.
func (c *Conn) restartMeterLocked(now hlc.Instant) {
	const handshakeCount = 3
	if !c.isEstablished.Load() {
		now = now.Add(handshakeCount * max(c.node.GetRoundTrip(), routepolicy.MinHedgeDelay))
	}
	c.health.meter.Restart(now)
	c.reportMeterLocked()
}

func (c *Conn) reportMeterLocked() {
	c.health.meter.Report(&c.node.policy, c.node.getDistance(), &c.node.pool.congestion)
}

// RequestPing makes the node prove that it is up. On a connection that is opening, the hello does that.
// It returns false if the node already owes a pong.
func (c *Conn) RequestPing() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasInFlight := c.health.isPingInFlight
	c.sendPingLocked(c.node.pool.config.Time.ReadMonotonic())
	return !wasInFlight
}

func (c *Conn) sendPingLocked(now hlc.Instant) {
	if c.queuePingLocked(now) {
		c.SignalWriter()
	}
}

func (c *Conn) queuePingLocked(now hlc.Instant) (isQueued bool) {
	if !c.isEstablished.Load() || c.failure != nil || c.health.isPingInFlight {
		return false
	}
	c.health.isPingInFlight, c.health.isPingQueued, c.health.ping = true, true, routepolicy.Attempt{SentAt: now}
	c.queue = dataprotocol.AppendSignal(c.queue, dataprotocol.KindPing)
	c.startMonitoringLocked()
	return true
}

// addSamplingPingLocked runs just before the queue is written, so that the ping shares a packet with requests.
func (c *Conn) addSamplingPingLocked(now hlc.Instant) {
	if age := now.Sub(c.health.ping.SentAt); age >= writePingInterval || age >= PingInterval && c.CountReads() > 0 {
		c.queuePingLocked(now)
	}
	if c.health.isPingQueued {
		c.health.isPingQueued, c.health.ping.SentAt = false, now
		c.health.isPingBehindReads = c.isBusy() || c.node.window.smallReads.hasRecentQueue(now)
	}
}

func (c *Conn) handlePongLocked(frame dataprotocol.Frame, now hlc.Instant) error {
	pong, err := dataprotocol.DecodePong(frame.Body)
	if err != nil {
		return err
	}
	state := &c.health
	state.meter.RecordReply(state.ping, now)
	state.isPingInFlight = false
	state.tunnelRoundTrip = min(state.tunnelRoundTrip, now.Sub(state.ping.SentAt))
	c.node.recordPong(pong, state.ping.SentAt, now)
	delay := now.Sub(state.ping.SentAt) - c.node.GetRoundTrip()
	c.node.policy.RecordPingDelay(delay, state.isPingBehindReads, now)
	if !c.isDraining {
		c.node.markUp(now)
	}
	return nil
}

// checkHealth hedges the reads that are late, and fails the calls whose node is down or whose deadline has passed.
func (c *Conn) checkHealth(current *check) {
	c.mutex.Lock()
	state, now := &c.health, current.now
	if current.wasPaused {
		c.restartMeterLocked(now)
	}
	excess := c.measureIdleDurationLocked(current)
	excess -= time.Duration(state.largestRequestBytes) * UploadTimePerByte
	link := &c.node.pool.monitor.link
	if excess >= downTimeout && !c.isDraining && c.canAwaitSlowLinkLocked(now) {
		c.node.policy.RecordCold(now) // The node may be down, so new reads prefer the others.
	}
	excess -= c.getStarvationTimeoutLocked(now)
	var cause *meta.Error
	var abandoned []Request
	switch down := c.node.outage.Load(); {
	case excess >= downTimeout && !state.isMarkedDown || excess >= closeTimeout:
		if !state.isMarkedDown && !c.isDraining && !c.node.IsInProcess {
			go c.replaceIfReachable()
		}
		state.isMarkedDown = true
		cause = meta.NewError(meta.CodeUnavailable, "node %d has been silent for %s", c.node.ID, state.idleDuration.Round(time.Millisecond))
		if !c.isDraining {
			// The replacement has ProbeTimeout to open before the outage makes calls fail early.
			c.node.MarkDown(cause, now.Add(-min(state.idleDuration, QuorumTimeout-ProbeTimeout)))
		}
		c.detachWritesLocked()
		abandoned = c.abandonCallsLocked(func(waiting *Request) bool { return waiting.encodedBytes == 0 || waiting.call.CanRepeat() })
	case !c.isEstablished.Load() && down != nil:
		// Another connection has marked the node as down, so these calls need not wait for the dial to time out.
		cause = down.Cause
		abandoned = c.abandonCallsLocked(func(*Request) bool { return true })
	case now >= c.nextExpiry:
		cause = meta.NewError(meta.CodeUnavailable, "node %d did not answer in time", c.node.ID)
		abandoned = c.abandonCallsLocked(func(waiting *Request) bool {
			if waiting.hasProgressTimeout {
				waiting.expiresAt = link.extendDeadline(waiting.expiresAt)
			}
			return now >= waiting.expiresAt
		})
	case c.node.IsDegraded() && !c.node.IsInProcess && now >= state.nextLeaseCheck:
		state.nextLeaseCheck = now.Add(PingInterval)
		cause = meta.NewError(meta.CodeUnavailable, "node %d is degraded, and has lost the lease", c.node.ID)
		abandoned = c.abandonCallsLocked(func(waiting *Request) bool { return c.hasLostLease(waiting, now) })
	}
	hedges := c.hedgeLateReadsLocked(current)
	c.reportMeterLocked()
	current.answerCount, state.answerCount = current.answerCount+state.answerCount, 0
	c.mutex.Unlock()

	for _, sendHedge := range hedges {
		sendHedge(now)
	}
	for _, pending := range abandoned {
		pending.failAttempt(cause)
	}
	if excess >= closeTimeout {
		c.closeWithCause(cause)
	}
}

// measureIdleDurationLocked pings a node that is busy or unresponsive, and returns the part of idleDuration that neither round trips nor congestion explain.
func (c *Conn) measureIdleDurationLocked(current *check) time.Duration {
	state, congestion, roundTrip := &c.health, &c.node.pool.congestion, c.node.GetRoundTrip()
	hasReceived := state.hasReceived.Swap(false)
	if hasReceived {
		c.detectSlowLinkLocked(current.now)
	}
	if hasReceived || !c.isEstablished.Load() {
		state.idleDuration, state.isMarkedDown = 0, false
	} else {
		state.idleDuration += current.interval
	}
	if state.isPingInFlight {
		state.meter.RecordPending(&state.ping, current.now)
	}
	isUnresponsive := state.idleDuration >= PingInterval
	c.reportSmallReadsLocked(current.now)
	isOverdue := state.idleDuration >= PingInterval+roundTrip+congestion.GetOwnDelay()
	if state.isOverdue.Store(isOverdue && state.uploadCount == 0); c.isBusy() || isOverdue {
		c.sendPingLocked(current.now)
	}
	current.hasReceived = current.hasReceived || hasReceived
	isPingOverdue := isUnresponsive && state.isPingInFlight && current.now.Sub(state.ping.SentAt) >= PingInterval+roundTrip
	current.hasOverduePing = current.hasOverduePing || isPingOverdue && !state.isMarkedDown
	return state.idleDuration - 2*roundTrip - max(congestion.GetTimeoutExtension(), c.node.policy.GetSustainedDelay(current.now), state.tunnelRoundTrip-2*roundTrip)
}
