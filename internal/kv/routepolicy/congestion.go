package routepolicy

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// AssumedRoundTrip is that of a node in another region that has not been measured.
	AssumedRoundTrip = 50 * time.Millisecond
	// minSampledNodeCount is the fewest nodes whose delays say anything about the client.
	minSampledNodeCount = 3
	// maxStandingDecayTime is long, because spacing the writes also removes the delay that it is derived from.
	maxStandingDecayTime = 20 * time.Second
	// maxOwnDelay leaves a read with the default timeout 2 s for other replicas.
	maxOwnDelay = 1250 * time.Millisecond
	// Writes are spaced only with minSpacedNodeCount nodes in use: with few, each packet already carries many requests at any high rate.
	minSpacedNodeCount = 32
)

// Congestion estimates the delay that all nodes share, whose cause is therefore the client's own network or CPU.
// Failing over does not avoid such a delay, and adds packets and connections to it (journal/client-routing.md).
// A delay is shared only if every region that the client uses has it, so the loss of nodes or of regions does not count.
// The zero value is ready for use. The getters are safe for concurrent use, and one goroutine calls the other methods.
type Congestion struct {
	// ownDelay follows the worst recent delays of the slowest tenth of the nodes, in nanoseconds.
	ownDelay atomic.Int64
	// standingDelay follows the least recent delay of the median node, in nanoseconds.
	standingDelay atomic.Int64
	// detour is the round trip to the nearest other region, in nanoseconds, or zero before the first estimate.
	remoteRoundTrip atomic.Int64
	// localRoundTrip is that to the nearest node of the client's region, or zero if another region is nearer still.
	localRoundTrip atomic.Int64
	// overloadedAt is the time of the last RecordLocalOverload, or zero.
	overloadedAt atomic.Int64
	// minHedgeDelay is zero except in tests.
	minHedgeDelay atomic.Int64

	estimatedAt hlc.Instant
	// standingDecayTime grows while there is a standing delay, and shrinks ten times more slowly.
	// So a short delay spaces writes briefly, and a lasting limit is approached slowly.
	standingDecayTime time.Duration
	// totalIdleDuration is how long nothing has arrived on any connection while some ping was overdue.
	totalIdleDuration time.Duration
}

// pingHistory holds how much longer than its shortest round trip a node's last pings took.
type pingHistory struct {
	delays  [3]time.Duration
	takenAt hlc.Instant
}

// RecordPingDelay takes what a ping took beyond the node's shortest round trip. If it waited behind many of
// this client's reads, the cause may be the node or the client, so the node's earlier pings no longer count either.
func (n *Node) RecordPingDelay(delay time.Duration, wasBehindReads bool, now hlc.Instant) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if wasBehindReads {
		n.pings = pingHistory{}
	} else {
		n.pings = pingHistory{delays: [...]time.Duration{delay, n.pings.delays[0], n.pings.delays[1]}, takenAt: now}
	}
}

func (n *Node) getPings() pingHistory {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.pings
}

// GetOwnDelay returns the delay that no choice of a node avoids.
func (c *Congestion) GetOwnDelay() time.Duration { return time.Duration(c.ownDelay.Load()) }

// GetTimeoutExtension returns what is added to each timeout after which a node is considered slow or down.
func (c *Congestion) GetTimeoutExtension() time.Duration { return 2 * c.GetOwnDelay() }

// IsCongested reports whether a further connection would do more harm than good.
func (c *Congestion) IsCongested() bool { return c.GetOwnDelay() >= controlInterval }

// GetWriteInterval returns the least time between a connection's writes. If the limit is on packets, fewer of them remove the delay.
func (c *Congestion) GetWriteInterval() time.Duration {
	if delay := time.Duration(c.standingDelay.Load()); isStanding(delay) {
		return min(delay/2, controlInterval)
	}
	return 0
}

func isStanding(delay time.Duration) bool { return delay >= MinHedgeDelay/2 }

// isDelayEverywhere reports whether the shared delay exceeds what another region costs. Reads then stay in theirs and are not hedged.
func (c *Congestion) isDelayEverywhere() bool {
	return c.GetOwnDelay() >= max(c.getRemoteRoundTrip(), c.getMinHedgeDelay())
}

// SetMinHedgeDelay raises MinHedgeDelay, for tests that assert which replica answers.
func (c *Congestion) SetMinHedgeDelay(delay time.Duration) { c.minHedgeDelay.Store(int64(delay)) }

func (c *Congestion) getMinHedgeDelay() time.Duration {
	return max(MinHedgeDelay, time.Duration(c.minHedgeDelay.Load()))
}

func (c *Congestion) getRemoteRoundTrip() time.Duration {
	if remoteRoundTrip := time.Duration(c.remoteRoundTrip.Load()); remoteRoundTrip != 0 {
		return remoteRoundTrip
	}
	return AssumedRoundTrip
}

// RecordUnresponsiveTime counts the time since the previous call if isTotal: nothing has arrived on any connection, although a ping is
// overdue. It reports whether the client should ping a further node of each region, whose answer would show that it is not cut off.
func (c *Congestion) RecordUnresponsiveTime(isTotal bool, elapsed time.Duration) (needsVerifiers bool) {
	if !isTotal {
		c.totalIdleDuration = 0
		return false
	}
	previous := c.totalIdleDuration
	c.totalIdleDuration += elapsed
	// A node that works has two intervals to accept a connection and to answer its hello.
	c.ownDelay.Store(int64(max(c.GetOwnDelay(), min(c.totalIdleDuration-2*controlInterval, maxOwnDelay))))
	return previous == 0 || previous/controlInterval != c.totalIdleDuration/controlInterval
}

// Region holds the nodes of one region that are up.
type Region struct {
	Nodes []*Node
	// RoundTrip is that of its nearest node, or zero if none is known.
	RoundTrip time.Duration
	IsLocal   bool
}

// Update estimates again, at most once per controlInterval. regions may reuse the slices that it yields.
func (c *Congestion) Update(regions iter.Seq[Region], now hlc.Instant) {
	elapsed := now.Sub(c.estimatedAt)
	if elapsed < controlInterval {
		return
	}
	c.estimatedAt = now
	var remoteRoundTrip, localRoundTrip time.Duration
	delays := sharedDelays{worst: math.MaxInt64, standing: math.MaxInt64}
	for region := range regions {
		if region.IsLocal {
			localRoundTrip = region.RoundTrip
		} else if region.RoundTrip != 0 {
			remoteRoundTrip = min(cmp.Or(remoteRoundTrip, region.RoundTrip), region.RoundTrip)
		}
		delays.addRegion(region.Nodes, now)
	}
	if remoteRoundTrip != 0 && remoteRoundTrip < localRoundTrip {
		localRoundTrip = 0
	}
	// Without another region, the alternative to a node is as near as the node.
	c.remoteRoundTrip.Store(int64(max(remoteRoundTrip, 1)))
	c.localRoundTrip.Store(int64(localRoundTrip))
	if delays.nodeCount < minSampledNodeCount {
		delays.worst = 0
	}
	if delays.nodeCount < minSpacedNodeCount {
		delays.standing = 0
	}
	if isStanding(delays.standing) {
		c.standingDecayTime = min(c.standingDecayTime+3*controlInterval/2, maxStandingDecayTime)
	} else {
		c.standingDecayTime = max(c.standingDecayTime-elapsed/10, 0)
	}
	updatePeak(&c.ownDelay, min(delays.worst, maxOwnDelay), getDecay(elapsed, savingTime))
	updatePeak(&c.standingDelay, min(delays.standing, 2*controlInterval), getDecay(elapsed, c.standingDecayTime))
}

// getDecay returns the factor by which a value with the time constant decayTime falls in elapsed, which is positive.
func getDecay(elapsed, decayTime time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(decayTime))
}

// updatePeak lets peak decay, and raises it to sample.
func updatePeak(peak *atomic.Int64, sample time.Duration, decay float64) {
	peak.Store(max(int64(sample), int64(decay*float64(peak.Load()))))
}

// sharedDelays holds the present samples of ownDelay and standingDelay, each for the region in which it is lowest.
type sharedDelays struct {
	worst, standing time.Duration
	nodeCount       int
}

func (d *sharedDelays) addRegion(nodes []*Node, now hlc.Instant) {
	var highest, lowest []time.Duration
	for _, node := range nodes {
		if pings := node.getPings(); pings.takenAt != 0 && now.Sub(pings.takenAt) < sampleLifetime {
			highest, lowest = append(highest, slices.Max(pings.delays[:])), append(lowest, slices.Min(pings.delays[:]))
		}
	}
	if last := len(highest) - 1; last >= 0 {
		slices.Sort(highest)
		slices.Sort(lowest)
		d.worst, d.standing, d.nodeCount = min(d.worst, highest[last*9/10]), min(d.standing, lowest[last/2]), d.nodeCount+len(highest)
	}
}

// GetSustainedDelay returns the delay that both of the node's last pings had, so a single pause does not count.
// Silence for that long is no failure: each attempt of a lone call would otherwise be abandoned before its reply.
func (n *Node) GetSustainedDelay(now hlc.Instant) time.Duration {
	pings := n.getPings()
	if now.Sub(pings.takenAt) >= sampleLifetime {
		return 0
	}
	return min(pings.delays[0], pings.delays[1], 2*maxOwnDelay)
}
