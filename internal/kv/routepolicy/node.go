// Package routepolicy decides which replica a client asks, when it hedges a read, and how much it may repeat.
// It does no I/O and reads no clock, so the simulation runs it unchanged. journal/hedging.md has the measurements.
//
// A Meter times the attempts on one connection. A Node turns the meters' observations into a latency estimate and a
// window of reads in flight. Congestion finds the delay that all nodes share, and a Budget bounds hedges and retries.
package routepolicy

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// MinHedgeDelay is how much longer than its node's round trip a read takes before it is hedged.
	// A healthy node exceeds it for fewer than 0.1% of its reads.
	MinHedgeDelay = 20 * time.Millisecond
	// controlInterval is the time in which a window doubles or halves, and over which estimates are smoothed.
	controlInterval = 100 * time.Millisecond
	// sampleLifetime is how long a node's measurements count after the last one.
	sampleLifetime = 3 * time.Second
	// A node is slow while more than one of lateRatio attempts is late. Hedges cover a smaller share.
	lateRatio = 20
	// A window that reaches maxWindow is lifted.
	maxWindow = 16 << 10
	// fullCost ranks a node whose window is full after all others.
	fullCost = time.Hour
)

// Node is a client's estimate of one node. The zero value is a healthy node. It is safe for concurrent use.
//
// A node that is slower than the detour to another region, or that was down, gets a window: it is the first choice only
// while it has fewer reads in flight. The window halves while the node is slow, and doubles while it is not. It is at
// least one, so real reads keep probing the node, and their hedges hide the cost of that from their callers.
type Node struct {
	// window is zero while there is no limit.
	window    atomic.Int32
	coldUntil atomic.Int64
	// latency is what a read should expect, in nanoseconds. It is valid until sampleLifetime after updatedAt.
	latency, updatedAt atomic.Int64

	mutex sync.Mutex
	// mean and deviation follow the worst latency of each Update, as in RFC 6298.
	mean, deviation time.Duration
	// observed covers the time since the last Update, and the counts the time since adjustedAt.
	observed               observation
	onTimeCount, lateCount int
	adjustedAt             hlc.Instant
	pings                  pingHistory
}

// Distance is what a node's position says about its latency.
type Distance struct {
	// RoundTrip is the shortest that was measured, or an assumption.
	RoundTrip time.Duration
	// Bias is zero for a node of another region. Otherwise it is tiny, and ranks the node among its region's.
	Bias time.Duration
}

// GetCost ranks the node for a read; the lowest is best. It calls countReads only if the node has a window.
// Within its window, a node of the client's region precedes all others, so that noise moves no read out of the region.
func (n *Node) GetCost(distance Distance, countReads func() int, now hlc.Instant) time.Duration {
	window := int(n.window.Load())
	isFull := window != 0 && countReads() >= window || n.IsCold(now)
	if !isFull && distance.Bias != 0 {
		return distance.Bias
	}
	cost := distance.RoundTrip
	if now.Sub(hlc.Instant(n.updatedAt.Load())) < sampleLifetime {
		cost = max(cost, time.Duration(n.latency.Load()))
	}
	if isFull {
		cost += fullCost
	}
	return cost
}

// HasCapacity reports whether a node of the given cost may receive a hedge.
func HasCapacity(cost time.Duration) bool { return cost < fullCost }

// getThresholds returns the ages at which the node's attempts are hedged, and count as late.
func (n *Node) getThresholds(roundTrip time.Duration, shared *Congestion) (hedge, late time.Duration) {
	hedge = roundTrip + max(shared.getMinHedgeDelay(), shared.GetOwnDelay())
	// A node with a window has not proved itself, so its own slowness must not postpone its hedges.
	if n.window.Load() == 0 {
		n.mutex.Lock()
		hedge = max(hedge, n.mean+4*n.deviation)
		n.mutex.Unlock()
	}
	return hedge, roundTrip + max(shared.getMinHedgeDelay(), shared.getDetour()) + shared.GetTimeoutExtension()
}

// RecordReturn follows an outage, after which the node's caches may be cold.
func (n *Node) RecordReturn(now hlc.Instant) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.setWindowLocked(1, now)
}

// RecordCold takes the node's own word that it is still starting. Its window then counts as full,
// for a time in which pings renew that word.
func (n *Node) RecordCold(now hlc.Instant) {
	n.coldUntil.Store(int64(now.Add(3 * controlInterval)))
	n.RecordReturn(now)
}

// IsCold reports whether RecordCold is in effect.
func (n *Node) IsCold(now hlc.Instant) bool { return now < hlc.Instant(n.coldUntil.Load()) }

// RecordOverload counts a read that the node has refused for lack of capacity.
func (n *Node) RecordOverload() { n.addObservation(observation{lateCount: 1}) }

func (n *Node) addObservation(other observation) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.observed = observation{
		onTimeCount: n.observed.onTimeCount + other.onTimeCount, lateCount: n.observed.lateCount + other.lateCount,
		worstLatency: max(n.observed.worstLatency, other.worstLatency), oldestAge: max(n.observed.oldestAge, other.oldestAge),
	}
}

// Update applies what the node's meters have reported. readCount is the number of reads in flight.
func (n *Node) Update(readCount int, now hlc.Instant) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	observed := n.observed
	if observed == (observation{}) {
		return
	}
	n.observed = observation{}
	n.onTimeCount, n.lateCount = n.onTimeCount+observed.onTimeCount, n.lateCount+observed.lateCount
	n.adjustWindowLocked(readCount, now)
	if observed.worstLatency != 0 {
		n.smoothLatencyLocked(observed.worstLatency, now)
	}
	latency := n.mean + n.deviation
	if n.window.Load() != 0 {
		// A silent node completes nothing that could raise its mean.
		latency = max(latency, observed.oldestAge)
	}
	n.latency.Store(int64(latency))
	n.updatedAt.Store(int64(now))
}

func (n *Node) smoothLatencyLocked(sample time.Duration, now hlc.Instant) {
	const maxGain, smoothingTime = 0.25, 4 * controlInterval
	elapsed := now.Sub(hlc.Instant(n.updatedAt.Load()))
	if n.mean == 0 || elapsed >= sampleLifetime {
		n.mean, n.deviation = sample, 0
		return
	}
	gain, difference := min(float64(elapsed)/float64(smoothingTime), maxGain), sample-n.mean
	n.mean += time.Duration(gain * float64(difference))
	n.deviation += time.Duration(gain * float64(difference.Abs()-n.deviation))
}

func (n *Node) adjustWindowLocked(readCount int, now hlc.Instant) {
	window, intervalCount := float64(n.window.Load()), float64(now.Sub(n.adjustedAt))/float64(controlInterval)
	switch isSlow := n.lateCount*lateRatio > n.onTimeCount; {
	case isSlow && window == 0:
		n.setWindowLocked(max(min(float64(readCount), maxWindow)/2, 1), now)
	case intervalCount < 1:
	case isSlow:
		n.setWindowLocked(max(min(float64(readCount), window)/2, 1), now)
	case window == 0:
		n.setWindowLocked(0, now)
	case n.onTimeCount > 0:
		// Growth follows the time, so that a client with few reads also trusts the node again.
		n.setWindowLocked(window*math.Exp2(min(intervalCount, 64)), now)
	}
}

func (n *Node) setWindowLocked(window float64, now hlc.Instant) {
	if window >= maxWindow {
		window = 0
	}
	n.window.Store(int32(window))
	n.onTimeCount, n.lateCount, n.adjustedAt = 0, 0, now
}
