package router

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

const (
	// monitorInterval is the resolution of timeouts.
	monitorInterval = 20 * time.Millisecond
	// A connection that waits for replies and receives nothing sends a ping after pingSilence.
	// After downSilence its node is marked as down, and after closeSilence it is closed.
	// All are extended by the node's round trip and the client's congestion, and the last two by the time to upload the largest request.
	pingSilence  = 100 * time.Millisecond
	downSilence  = 500 * time.Millisecond
	closeSilence = 5 * time.Second
	// maxPingDeferral bounds the first extension of pingSilence, so that the pong of a very distant node precedes downSilence.
	maxPingDeferral = 150 * time.Millisecond
	// uploadTimePerByte is that of a slow link, 1 MB/s.
	uploadTimePerByte = time.Microsecond
	// maxQueueDelay is how long a ping may wait behind many reads before further reads are refused.
	// A bound on the count alone would let a slow node's queue grow until every read in it times out.
	maxQueueDelay = 250 * time.Millisecond
	// A ping that shares a packet with requests samples the node's clock and delay. Beside reads its pong shares a packet too.
	readSamplingInterval  = 100 * time.Millisecond
	writeSamplingInterval = time.Second
)

// monitor times out calls and detects silent nodes, without a timer per call.
// Its goroutine runs only while some connection waits for a reply.
type monitor struct {
	client *Client
	mutex  sync.Mutex
	// added holds the connections that the goroutine has not seen yet.
	added     []*connection
	isRunning bool
}

func (m *monitor) addConnection(conn *connection) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.added = append(m.added, conn)
	if !m.isRunning {
		m.isRunning = true
		go m.runChecks()
	}
}

func (m *monitor) runChecks() {
	var watched []*connection
	for {
		m.mutex.Lock()
		watched, m.added = append(watched, m.added...), nil
		m.isRunning = len(watched) > 0
		m.mutex.Unlock()
		if len(watched) == 0 {
			return
		}
		time.Sleep(monitorInterval)
		now := m.client.time.ReadMonotonic()
		var seen activity
		watched = slices.DeleteFunc(watched, func(conn *connection) bool { return !conn.checkHealth(now, &seen) })
		m.client.congestion.recordActivity(seen, now)
	}
}

// health is a connection's failure detector. All but hasReceived is guarded by the connection's mutex.
type health struct {
	hasReceived atomic.Bool
	isMonitored bool
	// silence counts monitor intervals rather than elapsed time, so that a pause of this process blames no node.
	silence      time.Duration
	isMarkedDown bool
	// isPingQueued is true for the first part of isPingInFlight, until the writer takes the ping and sets pingedAt.
	isPingInFlight, isPingQueued bool
	pingedAt                     hlc.Instant
	// isPingBehindReads is true if the node's own queue may explain the ping's delay.
	isPingBehindReads bool
	// queueDelay counts the monitor intervals in which the node answered other requests, but not the ping in flight.
	queueDelay time.Duration
	// isOverloaded is true while many reads are in flight and queueDelay exceeds maxQueueDelay.
	isOverloaded        bool
	largestRequestBytes int
	// requestCount covers the present monitor interval.
	requestCount int
}

func (c *connection) startMonitoringLocked() {
	if !c.health.isMonitored {
		c.health.isMonitored = true
		c.node.client.monitor.addConnection(c)
	}
}

// requestPing makes the node prove that it is up. On a connection that is opening, the hello does that.
// It returns false if the node already owes a pong.
func (c *connection) requestPing() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasInFlight := c.health.isPingInFlight
	c.sendPingLocked(c.node.client.time.ReadMonotonic())
	return !wasInFlight
}

func (c *connection) sendPingLocked(now hlc.Instant) {
	if c.queuePingLocked(now) {
		c.signalWriter()
	}
}

func (c *connection) queuePingLocked(now hlc.Instant) (isQueued bool) {
	if !c.isEstablished || c.failure != nil || c.health.isPingInFlight {
		return false
	}
	c.health.isPingInFlight, c.health.isPingQueued, c.health.pingedAt = true, true, now
	c.queue = dataprotocol.AppendSignal(c.queue, dataprotocol.KindPing)
	c.startMonitoringLocked()
	return true
}

// addSamplingPingLocked runs just before the queue is written.
func (c *connection) addSamplingPingLocked(now hlc.Instant) {
	if age := now.Sub(c.health.pingedAt); age >= writeSamplingInterval || age >= readSamplingInterval && c.readCount.Load() > 0 {
		c.queuePingLocked(now)
	}
	if c.health.isPingQueued {
		c.health.isPingQueued, c.health.pingedAt, c.health.isPingBehindReads = false, now, c.readCount.Load() >= spillReadCount
	}
}

func (c *connection) handlePongLocked(frame dataprotocol.Frame) error {
	reading, err := dataprotocol.DecodePong(frame.Body)
	if err != nil {
		return err
	}
	c.health.isPingInFlight, c.health.isOverloaded, c.health.queueDelay = false, false, 0
	now := c.node.client.time.ReadMonotonic()
	c.node.recordPong(reading, c.health.pingedAt, now)
	if !c.health.isPingBehindReads {
		c.node.recordDelay(c.health.pingedAt, now)
	}
	if !c.isDraining {
		c.node.markUp(now)
	}
	return nil
}

// measureSilenceLocked pings a node that is busy or silent, and returns the part of the silence that nothing else explains.
func (c *connection) measureSilenceLocked(now hlc.Instant, seen *activity) time.Duration {
	state, congestion, roundTrip := &c.health, &c.node.client.congestion, c.node.getRoundTrip()
	hasReceived := state.hasReceived.Swap(false)
	if hasReceived || !c.isEstablished {
		state.silence, state.isMarkedDown = 0, false
	} else {
		state.silence += monitorInterval
	}
	isBusy, isSilent := c.readCount.Load() >= spillReadCount, state.silence >= pingSilence
	if state.isPingInFlight && !isSilent {
		state.queueDelay += monitorInterval
	}
	state.isOverloaded = isBusy && !isSilent && state.queueDelay > maxQueueDelay+roundTrip+congestion.getTimeoutExtension()
	if isBusy || state.silence >= pingSilence+min(roundTrip, maxPingDeferral)+congestion.getOwnDelay() {
		c.sendPingLocked(now)
	}

	isPingOverdue := isSilent && state.isPingInFlight && now.Sub(state.pingedAt) >= pingSilence+roundTrip
	seen.hasReceived = seen.hasReceived || hasReceived
	seen.hasOverduePing = seen.hasOverduePing || isPingOverdue && !state.isMarkedDown
	seen.requestCount, state.requestCount = seen.requestCount+state.requestCount, 0
	return state.silence - roundTrip - congestion.getTimeoutExtension() - time.Duration(state.largestRequestBytes)*uploadTimePerByte
}

// checkHealth runs once per monitorInterval, and returns false when the connection no longer needs it.
func (c *connection) checkHealth(now hlc.Instant, seen *activity) bool {
	c.mutex.Lock()
	state, excess := &c.health, c.measureSilenceLocked(now, seen)
	var cause *Error
	var abandoned []attempt
	switch down := c.node.outage.Load(); {
	case excess >= downSilence && !state.isMarkedDown || excess >= closeSilence:
		state.isMarkedDown = true
		cause = meta.NewError(meta.CodeUnavailable, "node %d has been silent for %s", c.node.id, state.silence)
		c.node.markDown(cause, now.Add(-state.silence))
		abandoned = c.abandonCallsLocked(func(waiting *slot) bool { return waiting.call.canRepeat() })
	case !c.isEstablished && down != nil:
		// Another connection has found the node silent, so these calls need not wait for the dial to time out.
		cause = down.cause
		abandoned = c.abandonCallsLocked(func(*slot) bool { return true })
	case now >= c.nextExpiry:
		cause = meta.NewError(meta.CodeUnavailable, "node %d did not answer in time", c.node.id)
		abandoned = c.abandonCallsLocked(func(waiting *slot) bool { return now >= waiting.expiresAt })
	}
	isWaiting := c.failure == nil && (c.countInFlightLocked() > 0 || state.isPingInFlight)
	if !isWaiting {
		state.isMonitored, state.silence, state.largestRequestBytes = false, 0, 0
	}
	wasSent := c.isEstablished
	c.mutex.Unlock()

	for _, pending := range abandoned {
		pending.handleFailure(cause, wasSent)
	}
	if excess >= closeSilence {
		c.closeWithCause(cause)
	}
	return isWaiting
}
