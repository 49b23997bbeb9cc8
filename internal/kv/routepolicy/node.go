// Package routepolicy decides which replica a client asks, when it hedges a read, and how much it may repeat.
// It does no I/O and reads no clock, so the simulation runs it unchanged. journal/hedging.md has the measurements.
//
// A Meter times the attempts on one connection. A Node turns the meters' observations into a latency estimate and a
// window of reads in flight. Congestion finds the delay that all nodes share, and a Budget bounds hedges and retries.
package routepolicy

import (
	"cmp"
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
	// initialWindow is that of a node that has restarted or is flapping. If it is slow, that many reads need their hedges.
	initialWindow = 16
	// A node that recovers twice within flappingInterval may be a slow one.
	flappingInterval = 30 * time.Second
	// fullCost ranks a node whose window is full after all others.
	fullCost = time.Hour
)

// Node is a client's estimate of one node. The zero value is a healthy node. It is safe for concurrent use.
//
// A node that is slower than the detour to another region, or that is cold, gets a window: it is the first choice only
// while it has fewer reads in flight. The window halves while reads need their hedges, and doubles while they find no queue.
// It is at least one, so real reads keep probing the node, and their hedges hide the cost of that from their callers.
type Node struct {
	// window is zero while there is no limit.
	window    atomic.Int32
	coldUntil atomic.Int64
	// slowUntil is sampleLifetime after the window was last halved.
	slowUntil atomic.Int64
	// latency is what a read should expect, in nanoseconds. It is valid until sampleLifetime after updatedAt.
	latency, updatedAt atomic.Int64

	mutex sync.Mutex
	// mean and deviation follow the worst latency of each Update, as in RFC 6298.
	mean, deviation time.Duration
	// unloadedLatency is the best latency while the window was last one. roundTrip is that of the last report.
	unloadedLatency, roundTrip time.Duration
	// sinceUpdate and sinceAdjustment cover the attempts since the last Update, and since adjustedAt.
	sinceUpdate, sinceAdjustment observation
	adjustedAt                   hlc.Instant
	pings                        pingHistory
	// recoveredAt is the time of the last RecordRecovery, or zero.
	recoveredAt hlc.Instant
	// isInSlowStart is true from a node's return until it is first slow. As in TCP, each timely answer then adds one to the window.
	isInSlowStart bool
	// peakReplyCount is the most replies in one Update since the window was last halved.
	peakReplyCount int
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
// Among full nodes the nearest wins: their latencies describe queues of the past, and would send all reads to and fro.
func (n *Node) GetCost(distance Distance, countReads func() int, shared *Congestion, now hlc.Instant) time.Duration {
	switch window := int(n.window.Load()); {
	case n.IsCold(now), distance.Bias == 0 && n.IsSaturated(shared, now),
		window != 0 && countReads() >= window && (distance.Bias == 0 || !shared.isDelayEverywhere()):
		return fullCost + cmp.Or(distance.Bias, distance.RoundTrip)
	case distance.Bias != 0:
		return distance.Bias
	case now.Sub(hlc.Instant(n.updatedAt.Load())) < sampleLifetime:
		return max(distance.RoundTrip, time.Duration(n.latency.Load()))
	}
	return distance.RoundTrip
}

// HasCapacity reports whether a node of the given cost may receive a hedge.
func HasCapacity(cost time.Duration) bool { return cost < fullCost }

// exchangeReport takes a meter's observation, and returns the ages at which its attempts are hedged, and count as late.
func (n *Node) exchangeReport(observed observation, distance Distance, shared *Congestion) (hedgeAge, lateAge time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sinceUpdate.addObservation(observed)
	roundTrip := distance.RoundTrip
	if distance.Bias != 0 {
		// The node may have been slow since before the first measurement.
		roundTrip = min(roundTrip, time.Duration(shared.localRoundTrip.Load()))
	}
	n.roundTrip = roundTrip
	margin := shared.getMinHedgeDelay()
	lateAge = roundTrip + max(margin, shared.getRemoteRoundTrip()) + shared.GetTimeoutExtension()
	switch hedgeAge = roundTrip + margin; {
	case shared.isDelayEverywhere():
		return sampleLifetime, lateAge
	case n.window.Load() == 0:
		return max(hedgeAge, n.mean+4*n.deviation), lateAge
	case n.unloadedLatency < lateAge:
		// The node has not proved itself, so only the latency that it has without load postpones a hedge, and only if that beats the detour.
		hedgeAge = max(hedgeAge, n.unloadedLatency+margin)
	}
	return hedgeAge, min(hedgeAge, lateAge)
}

// RecordRecovery follows a pause or a partition. It opens the window again, unless the node is cold or flapping.
// The window is not lifted, because the latencies of the outage would then postpone hedges.
func (n *Node) RecordRecovery(now hlc.Instant) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case n.IsCold(now):
		n.setWindowLocked(1, now)
	case n.recoveredAt != 0 && now.Sub(n.recoveredAt) < flappingInterval:
		n.setWindowLocked(initialWindow, now)
	default:
		n.setWindowLocked(maxWindow/2, now)
	}
	n.recoveredAt, n.sinceUpdate, n.isInSlowStart = now, observation{}, true
}

// RecordReturn makes the reads return to a node whose caches may be cold as fast as it answers them.
func (n *Node) RecordReturn(now hlc.Instant) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.setWindowLocked(initialWindow, now)
	n.sinceUpdate, n.isInSlowStart = observation{}, true
}

// RecordCold takes the node's report that it is still starting. Its window then counts as full,
// for a time in which the next pong repeats the report.
func (n *Node) RecordCold(now hlc.Instant) {
	n.coldUntil.Store(int64(now.Add(3 * controlInterval)))
	n.RecordReturn(now)
}

// RecordWarm takes the node's report that it is not starting.
func (n *Node) RecordWarm() { n.coldUntil.Store(0) }

// IsCold reports whether RecordCold is in effect.
func (n *Node) IsCold(now hlc.Instant) bool { return now < hlc.Instant(n.coldUntil.Load()) }

// RecordOverload counts a read that the node has refused for lack of capacity.
func (n *Node) RecordOverload() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sinceUpdate.lateCount++
}

// Update applies what the node's meters have reported. readCount is the number of reads in flight.
func (n *Node) Update(readCount int, now hlc.Instant) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	observed := n.sinceUpdate
	if observed == (observation{}) {
		return
	}
	n.sinceUpdate = observation{}
	n.sinceAdjustment.addObservation(observed)
	if n.window.Load() == 1 && observed.bestLatency != 0 {
		n.unloadedLatency = observed.bestLatency
	}
	n.peakReplyCount = max(n.peakReplyCount, observed.replyCount)
	n.adjustWindowLocked(readCount, observed, now)
	if observed.worstLatency != 0 {
		n.smoothLatencyLocked(observed.worstLatency, now)
		n.latency.Store(int64(n.mean + n.deviation))
		n.updatedAt.Store(int64(now))
	}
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

func (n *Node) adjustWindowLocked(readCount int, recent observation, now hlc.Instant) {
	window, observed, elapsed := float64(n.window.Load()), n.sinceAdjustment, now.Sub(n.adjustedAt)
	isSlow := observed.lateCount*lateRatio > observed.onTimeCount
	// Even the best recent read has waited, so twice as many would wait long enough for a hedge.
	hasQueue := recent.bestLatency > max(n.unloadedLatency, n.roundTrip)+MinHedgeDelay/3
	n.isInSlowStart = n.isInSlowStart && !isSlow && window != 0
	// Updates are at most MinHedgeDelay apart, so the node has served this many reads in half of that time.
	provenWindow := float64(n.peakReplyCount / 2)
	switch {
	case window != 0 && (window < provenWindow || isSlow && provenWindow > 0) && recent.onTimeCount > 0 && recent.lateCount == 0:
		// A stall has ended. Unlike a saturated node, this one has answered its backlog at once.
		n.setWindowLocked(provenWindow, now)
	case n.isInSlowStart && !hasQueue:
		n.setWindowLocked(max(window+float64(observed.onTimeCount), getDoubledWindow(window, elapsed-observed.worstLatency)), now)
	case isSlow && (window == 0 || elapsed >= controlInterval):
		n.slowUntil.Store(int64(now.Add(sampleLifetime)))
		n.peakReplyCount = recent.replyCount
		n.setWindowLocked(max(min(float64(readCount), cmp.Or(window, maxWindow))/2, 1), now)
	case elapsed < controlInterval:
	case window == 0 || observed.onTimeCount == 0:
		n.setWindowLocked(window, now)
	case hasQueue:
		// The node may also have become slower without load, so the window must not stand still.
		n.setWindowLocked(window*9/8+1, now)
	default:
		// Growth follows the time in which no read was waiting, so that a client with few reads also trusts the node again.
		n.setWindowLocked(getDoubledWindow(window, max(elapsed-observed.worstLatency, controlInterval)), now)
	}
}

// getDoubledWindow doubles window once for each controlInterval of elapsed.
func getDoubledWindow(window float64, elapsed time.Duration) float64 {
	return window * math.Exp2(min(float64(elapsed)/float64(controlInterval), 32))
}

func (n *Node) setWindowLocked(window float64, now hlc.Instant) {
	if window >= maxWindow {
		window, n.unloadedLatency = 0, 0
	}
	n.window.Store(int32(window))
	n.sinceAdjustment, n.adjustedAt = observation{}, now
}
