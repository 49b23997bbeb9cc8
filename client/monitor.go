package client

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
)

const (
	// monitorInterval is the resolution of timeouts.
	monitorInterval = 20 * time.Millisecond
	// A connection that waits for replies and receives nothing sends a ping after pingSilence.
	// After downSilence its node is marked as down, and after closeSilence it is closed.
	// The last two are extended by the node's round trip and the time to upload the largest request.
	pingSilence  = 100 * time.Millisecond
	downSilence  = 500 * time.Millisecond
	closeSilence = 5 * time.Second
	// uploadTimePerByte is that of a slow link, 1 MB/s.
	uploadTimePerByte = time.Microsecond
	// maxQueueDelay is how long a ping may wait behind many reads before further reads are refused.
	// A bound on the count alone would let a slow node's queue grow until every read in it times out.
	maxQueueDelay = 250 * time.Millisecond
	// clockPingInterval is how often a connection in use samples its node's clock.
	clockPingInterval = time.Second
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
		watched = slices.DeleteFunc(watched, func(conn *connection) bool { return !conn.checkHealth(now) })
	}
}

// health is a connection's failure detector. All but hasReceived is guarded by the connection's mutex.
type health struct {
	hasReceived atomic.Bool
	isMonitored bool
	// silence counts monitor intervals rather than elapsed time, so that a pause of this process blames no node.
	silence        time.Duration
	isMarkedDown   bool
	isPingInFlight bool
	// isCongested is true while the node answers, but the ping in flight has waited for more than maxQueueDelay.
	isCongested         bool
	pingedAt            hlc.Instant
	largestRequestBytes int
}

func (c *connection) startMonitoringLocked() {
	if !c.health.isMonitored {
		c.health.isMonitored = true
		c.node.client.monitor.addConnection(c)
	}
}

// requestPing makes the node prove that it is up. On a connection that is opening, the hello does that.
func (c *connection) requestPing() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queuePingLocked(c.node.client.time.ReadMonotonic())
}

func (c *connection) queuePingLocked(now hlc.Instant) {
	if c.isEstablished && c.failure == nil && !c.health.isPingInFlight {
		c.health.isPingInFlight, c.health.pingedAt = true, now
		c.queue = dataprotocol.AppendSignal(c.queue, dataprotocol.KindPing)
		c.signalWriter()
		c.startMonitoringLocked()
	}
}

func (c *connection) handlePongLocked(frame dataprotocol.Frame) error {
	clock, err := dataprotocol.DecodeTimestampReply(frame.Body)
	if err != nil {
		return err
	}
	c.health.isPingInFlight, c.health.isCongested = false, false
	now := c.node.client.time.ReadMonotonic()
	c.node.recordPong(clock, c.health.pingedAt, now)
	if !c.isDraining {
		c.node.markUp(now)
	}
	return nil
}

// checkHealth runs once per monitorInterval, and returns false when the connection no longer needs it.
func (c *connection) checkHealth(now hlc.Instant) bool {
	c.mutex.Lock()
	state := &c.health
	if state.hasReceived.Swap(false) || !c.isEstablished {
		state.silence, state.isMarkedDown = 0, false
	} else {
		state.silence += monitorInterval
	}
	isBusy := c.readCount.Load() >= spillReadCount
	if isBusy || state.silence >= pingSilence || now.Sub(state.pingedAt) >= clockPingInterval {
		c.queuePingLocked(now)
	}
	state.isCongested = isBusy && state.isPingInFlight && state.silence < pingSilence &&
		now.Sub(state.pingedAt) > maxQueueDelay+c.node.getRoundTrip()
	excess := state.silence - c.node.getRoundTrip() - time.Duration(state.largestRequestBytes)*uploadTimePerByte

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
