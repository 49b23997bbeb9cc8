package router

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// estimateInterval limits the passes over all nodes.
	estimateInterval = 100 * time.Millisecond
	// delaySampleLifetime is how long a node's delays count after its last pong.
	delaySampleLifetime = 3 * time.Second
	// minDelaySampleCount is the fewest nodes whose delays say anything about the client.
	minDelaySampleCount = 3
	// The half-lives are long, because the measures that the estimates cause also remove the delay.
	ownDelayHalfLife    = 4 * time.Second
	maxStandingHalfLife = 15 * time.Second
	// witnessTimeout is how long a node that works may take to accept a connection and to answer its hello.
	witnessTimeout = 200 * time.Millisecond
	// maxOwnDelay leaves a read with the default timeout 2 s for other replicas.
	maxOwnDelay = 1250 * time.Millisecond
	// From congestedDelay on, a client retries within a budget and opens no second connection to a node.
	congestedDelay = 100 * time.Millisecond
	// The budget is one retry per requestsPerRetry requests, plus one per monitorInterval, saved up to maxRetryTokens.
	requestsPerRetry = 5
	maxRetryTokens   = 1000
	// A standing delay of at least minStandingDelay spaces each connection's writes by half of it, up to maxWriteInterval.
	// That needs minSpacedNodeCount nodes in use: with few, each packet already carries many requests at any high rate.
	minStandingDelay   = 10 * time.Millisecond
	maxWriteInterval   = 100 * time.Millisecond
	minSpacedNodeCount = 32
)

// congestion estimates the delay that all nodes share, whose cause is therefore the client's own network or CPU.
// Failing over does not avoid such a delay, and adds packets and connections to it (journal/client-routing.md).
// A delay is shared only if every region that the client uses has it, so the loss of nodes or of regions does not count.
type congestion struct {
	client *Client
	// ownDelay follows the worst recent delays of the slowest tenth of the nodes, in nanoseconds.
	ownDelay atomic.Int64
	// standingDelay follows the least recent delay of the median node, in nanoseconds.
	standingDelay atomic.Int64
	retryTokens   atomic.Int64

	// The remaining fields belong to the monitor's goroutine.
	estimatedAt hlc.Instant
	// standingHalfLife grows while there is a standing delay, and shrinks ten times more slowly.
	// So a short delay spaces writes briefly, and a lasting limit is approached slowly.
	standingHalfLife time.Duration
	// totalSilence is how long nothing has arrived on any connection while some ping was overdue.
	totalSilence time.Duration
	// uncreditedRequestCount is the remainder of requests that have not yet earned a retry token.
	uncreditedRequestCount int
}

// activity is what the monitor saw on all connections in one interval.
type activity struct {
	hasReceived, hasOverduePing bool
	requestCount                int
}

// delayHistory holds how much longer than its shortest round trip a node's last pings took. It is never modified.
type delayHistory struct {
	delays  [3]time.Duration
	takenAt hlc.Instant
}

func (c *congestion) getOwnDelay() time.Duration { return time.Duration(c.ownDelay.Load()) }

// getTimeoutExtension returns what is added to each timeout after which a node is considered down.
func (c *congestion) getTimeoutExtension() time.Duration { return 2 * c.getOwnDelay() }

func (c *congestion) isCongested() bool { return c.getOwnDelay() >= congestedDelay }

// getWriteInterval returns the least time between a connection's writes. If the limit is on packets, fewer of them remove the delay.
func (c *congestion) getWriteInterval() time.Duration {
	if delay := time.Duration(c.standingDelay.Load()); delay >= minStandingDelay {
		return delay / 2
	}
	return 0
}

// tryRetry reports whether a request may be repeated now. Without congestion it always may, so failover is not slowed.
func (c *congestion) tryRetry() bool {
	return !c.isCongested() || c.retryTokens.Load() > 0 && c.retryTokens.Add(-1) >= 0
}

// recordActivity runs once per monitorInterval.
func (c *congestion) recordActivity(seen activity, now hlc.Instant) {
	c.uncreditedRequestCount += seen.requestCount
	c.retryTokens.Add(min(int64(1+c.uncreditedRequestCount/requestsPerRetry), maxRetryTokens-c.retryTokens.Load()))
	c.uncreditedRequestCount %= requestsPerRetry

	if seen.hasReceived || !seen.hasOverduePing {
		c.totalSilence = 0
	} else {
		if c.totalSilence%estimateInterval == 0 {
			c.pingWitnesses()
		}
		c.totalSilence += monitorInterval
		c.ownDelay.Store(int64(max(c.getOwnDelay(), min(c.totalSilence-witnessTimeout, maxOwnDelay))))
	}
	if now.Sub(c.estimatedAt) >= estimateInterval {
		c.updateEstimates(now)
	}
}

// pingWitnesses pings a random node of each region. Any answer shows that the silence of the others is not the client's.
func (c *congestion) pingWitnesses() {
	for _, members := range c.client.nodes.getRegions() {
		first := rand.N(len(members))
		for i := range members {
			if witness := members[(first+i)%len(members)]; witness.outage.Load() == nil && witness.getConnection().requestPing() {
				break
			}
		}
	}
}

func (c *congestion) updateEstimates(now hlc.Instant) {
	worst, standing := c.measureSharedDelays(now)
	elapsed := now.Sub(c.estimatedAt)
	c.estimatedAt = now
	if standing >= minStandingDelay {
		c.standingHalfLife = min(c.standingHalfLife+estimateInterval, maxStandingHalfLife)
	} else {
		c.standingHalfLife = max(c.standingHalfLife-elapsed/10, 0)
	}
	updatePeak(&c.ownDelay, min(worst, maxOwnDelay), elapsed, ownDelayHalfLife)
	updatePeak(&c.standingDelay, min(standing, 2*maxWriteInterval), elapsed, c.standingHalfLife)
}

// updatePeak lets peak decay for elapsed, which is positive, and raises it to sample.
func updatePeak(peak *atomic.Int64, sample, elapsed, halfLife time.Duration) {
	decay := math.Exp2(-float64(elapsed) / float64(halfLife))
	peak.Store(max(int64(sample), int64(decay*float64(peak.Load()))))
}

// measureSharedDelays returns the present values of ownDelay and standingDelay, each for the region in which it is lowest.
func (c *congestion) measureSharedDelays(now hlc.Instant) (worst, standing time.Duration) {
	worst, standing = math.MaxInt64, math.MaxInt64
	sampleCount := 0
	var highest, lowest []time.Duration
	for _, members := range c.client.nodes.getRegions() {
		highest, lowest = highest[:0], lowest[:0]
		for _, member := range members {
			if history := member.delays.Load(); history != nil && now.Sub(history.takenAt) < delaySampleLifetime {
				highest, lowest = append(highest, slices.Max(history.delays[:])), append(lowest, slices.Min(history.delays[:]))
			}
		}
		if last := len(highest) - 1; last >= 0 {
			slices.Sort(highest)
			slices.Sort(lowest)
			worst, standing = min(worst, highest[last*9/10]), min(standing, lowest[last/2])
			sampleCount += len(highest)
		}
	}
	switch {
	case sampleCount < minDelaySampleCount:
		return 0, 0
	case sampleCount < minSpacedNodeCount:
		return worst, 0
	}
	return worst, standing
}
