// Package routepolicy decides which replica a client asks, when it hedges a read, and how much it may repeat.
// It does no I/O and reads no clock, so the simulation runs it unchanged. journal/hedging.md has the measurements.
//
// A Meter times the attempts on one connection. A Node turns the meters' observations into a latency estimate and a
// window of reads in flight. Congestion finds the delay that all nodes share, and a Budget bounds hedges and retries.
package routepolicy

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// MinHedgeDelay is how much longer than its node's round trip a read takes before it is hedged.
	// A healthy node exceeds it for fewer than 0.1% of its reads.
	MinHedgeDelay = 20 * time.Millisecond
	// controlInterval is the time over which a window is measured and estimates are smoothed.
	controlInterval = 100 * time.Millisecond
	// sampleLifetime is how long a node's measurements count after the last one.
	sampleLifetime = 3 * time.Second
	// A node is slow while more than one of lateRatio attempts is late. Hedges cover a smaller share.
	lateRatio = 20
	// minWindowLifetime keeps the window of a node that stalls again and again, as after each lost packet.
	minWindowLifetime = 5 * controlInterval
	// maxWindow keeps a window within an int32.
	maxWindow = 1 << 20
	// initialWindow is that of a node that has restarted or is flapping. If it is slow, that many reads need their hedges.
	initialWindow = 16
	// A node that recovers twice within flappingInterval may be a slow one.
	flappingInterval = 30 * time.Second
	// fullCost ranks a node that is full or saturated after all others. A full one of another region follows those,
	// with closedCost if it is cold or still slow, and otherwise with recoveringCost.
	fullCost, recoveringCost, closedCost = time.Hour, 2 * time.Hour, 3 * time.Hour
)

// Node is a client's estimate of one node. The zero value is a healthy node. It is safe for concurrent use.
//
// A read is late once it has taken longer than the detour to another region. Its hedge bounds its latency, so a brief
// stall is no reason to avoid a node. Only one that stays slow for a second detour gets a window: it is then the first
// choice for as many reads at a time as it answers within the detour (Little's law), and at least for one. So real reads
// keep probing the node, and their hedges hide the cost of that from their callers.
type Node struct {
	// window is zero while there is no limit.
	window    atomic.Int32
	coldUntil atomic.Int64
	// slowAt is the last Update that has found the node slow, or zero.
	slowAt atomic.Int64
	// isSlow is the result of the last Update.
	isSlow atomic.Bool
	// latency is what a read should expect, in nanoseconds. It is valid until sampleLifetime after updatedAt.
	latency, updatedAt atomic.Int64

	mutex sync.Mutex
	// allLatencies follows the worst latency of each Update, and timelyLatencies that of each without a late read.
	allLatencies, timelyLatencies latencyEstimate
	// lateAge and detour are those of the last report.
	lateAge, detour time.Duration
	// sinceUpdate and sinceMeasurement cover the attempts since the last Update, and since measuredAt.
	sinceUpdate, sinceMeasurement observation
	measuredAt                    hlc.Instant
	// slowSince is the first of the consecutive Updates that have found the node slow, or zero.
	slowSince hlc.Instant
	pings     pingHistory
	// recoveredAt is the time of the last RecordRecovery, or zero.
	recoveredAt hlc.Instant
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
	window, isRemote := int(n.window.Load()), distance.Bias == 0
	isFull := n.IsCold(now) || window != 0 && countReads() >= window && (isRemote || !shared.isDelayEverywhere())
	switch {
	case isFull && isRemote && (n.IsCold(now) || n.isSlow.Load()):
		return closedCost + distance.RoundTrip
	case isFull && isRemote:
		// The window of a node that gets few reads falls to one, and then says nothing about its capacity.
		return recoveringCost + distance.RoundTrip
	case isFull, isRemote && n.isSaturated(shared, now):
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

// AcceptsRefusedRead reports whether a node of the given cost may receive a read that another has had no capacity for,
// unless the overload is lasting.
func AcceptsRefusedRead(cost time.Duration) bool { return cost < closedCost }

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
	margin := shared.getMinHedgeDelay()
	n.detour = max(margin, shared.getRemoteRoundTrip())
	n.lateAge = roundTrip + n.detour + shared.GetTimeoutExtension()
	switch {
	case shared.isDelayEverywhere():
		return sampleLifetime, n.lateAge
	case n.slowSince != 0:
		return roundTrip + margin, n.lateAge
	}
	// A hedge is due once the node has exceeded its usual latency. Late replies do not postpone it: it would have beaten them.
	usualLatency := min(n.timelyLatencies.mean+4*n.timelyLatencies.deviation, roundTrip+n.detour+shared.GetOwnDelay())
	return max(roundTrip+margin, usualLatency), n.lateAge
}

// RecordRecovery follows a pause or a partition. It lifts the window, unless the node is cold or flapping.
func (n *Node) RecordRecovery(now hlc.Instant) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case n.IsCold(now):
		n.setWindowLocked(1, now)
	case n.recoveredAt != 0 && now.Sub(n.recoveredAt) < flappingInterval:
		n.setWindowLocked(initialWindow, now)
	default:
		n.setWindowLocked(0, now)
	}
	n.recoveredAt, n.sinceUpdate, n.slowSince = now, observation{}, 0
}

// RecordReturn makes the reads return to a node whose caches may be cold as fast as it answers them.
func (n *Node) RecordReturn(now hlc.Instant) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.setWindowLocked(initialWindow, now)
	n.sinceUpdate = observation{}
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

// Update applies what the node's meters have reported.
func (n *Node) Update(distance Distance, shared *Congestion, now hlc.Instant) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	observed := n.sinceUpdate
	if observed == (observation{}) {
		return
	}
	n.sinceUpdate = observation{}
	if n.allLatencies.addSample(observed.worstLatency, now); observed.worstLatency != 0 {
		n.latency.Store(int64(n.allLatencies.mean + n.allLatencies.deviation))
		n.updatedAt.Store(int64(now))
	}
	if observed.lateCount == 0 && observed.replyCount == observed.onTimeCount {
		n.timelyLatencies.addSample(observed.worstLatency, now)
	}
	if n.isSlow.Store(observed.isSlow()); !observed.isSlow() {
		n.slowSince = 0
	} else {
		n.slowSince = cmp.Or(n.slowSince, now)
		n.slowAt.Store(int64(now))
	}
	if n.window.Load() != 0 {
		n.sinceMeasurement.addObservation(observed)
		// The excess of an overloaded region would reach a distant node at once, and fill its queue for a second.
		n.resizeWindowLocked(distance.Bias != 0 || !shared.isLocalRegionOverloaded(now), now)
	} else if n.slowSince != 0 && now.Sub(n.slowSince) >= n.detour {
		n.setWindowLocked(n.computeWindowLocked(observed, MinHedgeDelay), now)
	}
	n.checkSaturationLocked(observed, distance, shared, now)
}

// resizeWindowLocked raises the window at once, and lowers or lifts it only after a whole controlInterval.
func (n *Node) resizeWindowLocked(canLift bool, now hlc.Instant) {
	observed, elapsed, window := n.sinceMeasurement, now.Sub(n.measuredAt), n.window.Load()
	switch measuredWindow := n.computeWindowLocked(observed, max(elapsed, MinHedgeDelay)); {
	case elapsed < controlInterval:
		n.window.Store(max(window, measuredWindow))
	case canLift && observed.totalLatency < time.Duration(window)*elapsed/2 && now.Sub(hlc.Instant(n.slowAt.Load())) >= minWindowLifetime:
		// On average the window was less than half full, so the node can serve all reads.
		n.setWindowLocked(0, now)
	default:
		n.setWindowLocked(measuredWindow, now)
	}
}

// computeWindowLocked returns how many reads the node answers before they are late, with 30% of the detour to spare,
// or a third of that if some were late.
func (n *Node) computeWindowLocked(observed observation, elapsed time.Duration) int32 {
	window := time.Duration(observed.replyCount) * (n.lateAge - n.detour*3/10) / elapsed
	if observed.isSlow() {
		window /= 3
	}
	return int32(min(max(window, 1), maxWindow))
}

func (n *Node) setWindowLocked(window int32, now hlc.Instant) {
	n.window.Store(window)
	n.sinceMeasurement, n.measuredAt = observation{}, now
}

// latencyEstimate smooths samples as in RFC 6298, by time instead of by count.
type latencyEstimate struct {
	mean, deviation time.Duration
	sampledAt       hlc.Instant
}

// addSample ignores a sample of zero.
func (e *latencyEstimate) addSample(sample time.Duration, now hlc.Instant) {
	const maxGain, smoothingTime = 0.25, 4 * controlInterval
	switch elapsed := now.Sub(e.sampledAt); {
	case sample == 0:
		return
	case e.mean == 0 || elapsed >= sampleLifetime:
		e.mean, e.deviation = sample, 0
	default:
		gain, difference := min(float64(elapsed)/float64(smoothingTime), maxGain), sample-e.mean
		e.mean += time.Duration(gain * float64(difference))
		e.deviation += time.Duration(gain * float64(difference.Abs()-e.deviation))
	}
	e.sampledAt = now
}
