package router

import (
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// Each write to a node costs it a wake-up and three system calls, as much as 50 point reads. So a busy connection
// writes once per gatherInterval, unless that slows its callers (journal/wake-ups.md).
const (
	gatherInterval = time.Millisecond
	// minGatherRate is in requests per second and connection. From maxGatherRate on, batches are large without waiting.
	minGatherRate = 10_000
	maxGatherRate = 400_000

	// rateWindow is the time over which a rate is measured.
	rateWindow = 50 * time.Millisecond
	// Gathering pauses for one window after gatherWindowCount, to measure the rate without it again.
	gatherWindowCount = 20
	// If the rate falls below minRateFraction of that, gathering stops for a time that grows by suspensionFactor.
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
// at most gatherInterval. Callers that wait for each reply would lose most of their throughput, which shows as a
// lower rate. They share the connections, so one decision covers all. It is safe for concurrent use.
type gatherer struct {
	mutex sync.Mutex
	meter rateMeter
	// windowsLeft is zero unless connections gather, and baseRate is the rate before they began.
	windowsLeft int
	baseRate    float64
	suspension  time.Duration
	resumeAt    hlc.Instant
}

// recordWrite counts the requests of one write in the connection's meter, and returns the least time until its next write.
func (g *gatherer) recordWrite(connectionMeter *rateMeter, requestCount int, now hlc.Instant) time.Duration {
	if connectionMeter.addRequests(requestCount, now); connectionMeter.rate < minGatherRate {
		return 0
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.meter.addRequests(requestCount, now) {
		g.finishWindowLocked(now)
	}
	if g.windowsLeft == 0 || connectionMeter.rate >= maxGatherRate {
		return 0
	}
	return gatherInterval
}

func (g *gatherer) finishWindowLocked(now hlc.Instant) {
	switch {
	case g.windowsLeft == 0:
		// A rate that is still rising would hide a loss.
		if now >= g.resumeAt && g.meter.rate >= minGatherRate && g.meter.rate*minRateFraction <= g.baseRate {
			g.windowsLeft = gatherWindowCount
		}
		g.baseRate = g.meter.rate
	case g.meter.rate < minRateFraction*g.baseRate:
		g.suspension = min(max(g.suspension*suspensionFactor, minSuspension), maxSuspension)
		g.windowsLeft, g.resumeAt = 0, now.Add(g.suspension)
	default:
		if g.windowsLeft--; g.windowsLeft == 0 {
			g.suspension = 0
		}
	}
}
