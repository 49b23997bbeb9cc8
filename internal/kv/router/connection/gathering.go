package connection

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// Each write to a node costs it a wake-up and three system calls, as much as 50 point reads. So a busy connection
// writes once per gatherInterval, unless that slows its callers (journal/wake-ups.md).
const (
	gatherInterval = time.Millisecond
	// minGatherRate is in requests per second and node. Below it, the node has time to spare between two requests.
	// From maxGatherRate on, batches are large without waiting.
	minGatherRate = 50_000
	maxGatherRate = 400_000

	// rateWindow is the time over which a rate is measured.
	rateWindow = 50 * time.Millisecond
	// Gathering pauses for one window, to measure the rate without it again. The time between pauses doubles within these bounds.
	minGatherWindowCount = 20
	maxGatherWindowCount = 160
	// If the rate then falls below minRateFraction of that, gathering stops for a time that grows by suspensionFactor.
	minRateFraction  = 0.85
	minSuspension    = 250 * time.Millisecond
	maxSuspension    = 16 * time.Second
	suspensionFactor = 4
)

// rateMeter measures requests per second.
type rateMeter struct {
	startedAt    hlc.Instant
	requestCount int
	// rate is that of the last complete window.
	rate float64
}

// addRequests reports whether a window has ended.
func (m *rateMeter) addRequests(requestCount int, now hlc.Instant) bool {
	m.requestCount += requestCount
	elapsed := now.Sub(m.startedAt)
	if elapsed < rateWindow {
		return false
	}
	*m = rateMeter{startedAt: now, rate: float64(m.requestCount) / elapsed.Seconds()}
	return true
}

// gatherer decides whether a client's busy connections gather requests. Callers that send at their own pace lose
// at most gatherInterval. A blocking get or write ends the wait. Other callers that wait for each reply would lose most
// of their throughput, which shows as a lower rate. They share the connections, so one decision covers all.
// It is safe for concurrent use.
type gatherer struct {
	// flushed is closed by flushRequests. It is nil if no connection has gathered since its last call.
	flushed atomic.Pointer[chan struct{}]

	mutex sync.Mutex
	meter rateMeter
	// windowsLeft is zero unless connections gather, and baseRate is the rate before they began.
	windowsLeft int
	baseRate    float64
	// windowCount is the length of the last period of gathering, or zero if that has lowered the rate.
	windowCount int
	suspension  time.Duration
	resumeAt    hlc.Instant
}

// planWrite precedes a write, and counts the requests of the previous one in the node's meter. Unless it
// returns nil, the write after this one waits for gatherInterval, or until the result is closed.
func (g *gatherer) planWrite(nodeMeter *rateMeter, requestCount int, now hlc.Instant) (flushed <-chan struct{}) {
	if nodeMeter.addRequests(requestCount, now); nodeMeter.rate < minGatherRate {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.meter.addRequests(requestCount, now) {
		g.finishWindowLocked(now)
	}
	if g.windowsLeft == 0 || nodeMeter.rate >= maxGatherRate {
		return nil
	}
	signal := g.flushed.Load()
	if signal == nil {
		signal = new(make(chan struct{}))
		g.flushed.Store(signal)
	}
	return *signal
}

// planWrite is gatherer.planWrite for one of the node's connections.
func (n *Node) planWrite(requestCount int, now hlc.Instant) (flushed <-chan struct{}) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.pool.gatherer.planWrite(&n.meter, requestCount, now)
}

// FlushRequests makes the connections write what they have gathered. It precedes a wait for a reply.
func (p *Pool) FlushRequests() { p.gatherer.flushRequests() }

// flushRequests makes the connections write what they have gathered.
func (g *gatherer) flushRequests() {
	if signal := g.flushed.Load(); signal != nil && g.flushed.CompareAndSwap(signal, nil) {
		close(*signal)
	}
}

func (g *gatherer) finishWindowLocked(now hlc.Instant) {
	switch {
	case g.windowsLeft == 0:
		// A rate that is still rising would hide a loss.
		if now >= g.resumeAt && g.meter.rate >= minGatherRate && g.meter.rate*minRateFraction <= g.baseRate {
			g.windowCount = min(max(2*g.windowCount, minGatherWindowCount), maxGatherWindowCount)
			g.windowsLeft = g.windowCount
		}
		g.baseRate = g.meter.rate
	case g.meter.rate < minRateFraction*g.baseRate:
		// Callers that wait for replies slow down at once. A later drop has another cause, and needs only a new base rate.
		if g.windowsLeft == g.windowCount {
			g.suspension = min(max(g.suspension*suspensionFactor, minSuspension), maxSuspension)
			g.windowCount, g.resumeAt = 0, now.Add(g.suspension)
		}
		g.windowsLeft = 0
	default:
		g.windowsLeft, g.suspension = g.windowsLeft-1, 0
	}
}
