package connection

import (
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// maxQueueDelay is how long a burst of reads may wait at a node before further reads are refused.
	// A fixed bound on the count would let a slow node's queue grow until every read in it times out.
	maxQueueDelay = 200 * time.Millisecond
	// minQueueAge is how long reads must have waited to count as a queue.
	minQueueAge = maxQueueDelay / 2
	// maxBurstDuration is how long a queue may cause refusals before it counts as an overload. That of a stall is gone sooner.
	maxBurstDuration = 500 * time.Millisecond
	// maxStandingQueueDelay then replaces maxQueueDelay, until overloadDuration after the last refusal.
	maxStandingQueueDelay, overloadDuration = 40 * time.Millisecond, time.Second
	// minDelayedReadCount distinguishes a queue from a few reads that wait for the disk.
	minDelayedReadCount = spillReadCount / 8
	// The rate of answers is sampled over rateInterval. Each sample lowers it to rateDecay of its value at most, so a brief stall hardly counts.
	rateInterval, rateDecay = 80 * time.Millisecond, 0.85
)

// smallReadLimiter is the part of a window for small reads. A node seldom refuses those, and they never wait in the client,
// because another replica can answer. So their limit is what the node answers within the permitted delay (Little's law).
// The age of the oldest read would show an overload too late: at twice the capacity, the newest then waits twice as long.
type smallReadLimiter struct {
	// limit is zero while there is none.
	limit atomic.Int32
	// limitedAt is the hlc.Instant of the last check that has found a limit in effect, or zero. Only the monitor uses the other fields.
	limitedAt      atomic.Int64
	readsPerSecond float64
	// answerCount covers the time since sampledAt.
	answerCount int
	sampledAt   hlc.Instant
	// Until overloadedUntil, maxStandingQueueDelay applies.
	overloadedUntil hlc.Instant
	// drainedAt is the last check that has found no limit for minQueueAge.
	drainedAt hlc.Instant
	reports   smallReadReports
}

// hasRecentQueue reports whether the node has had a limit within overloadDuration. Fewer than spillReadCount reads can then
// delay a ping. If that counted as the client's own delay, it would lengthen the permitted queue of every node.
func (l *smallReadLimiter) hasRecentQueue(now hlc.Instant) bool {
	limitedAt := hlc.Instant(l.limitedAt.Load())
	return limitedAt != 0 && now.Sub(limitedAt) < overloadDuration
}

// smallReadReports combines what a node's connections have found in one check.
type smallReadReports struct {
	connectionCount          int
	roundTrip                time.Duration
	hasQueue, hasRefusedRead bool
	// hasGap is true if a busy connection has stopped receiving.
	hasGap bool
}

func (c *Conn) admitsRead(isLarge bool) bool {
	if isLarge {
		return c.largeReadCount.Load() < maxReadsInFlight
	}
	limit := c.node.window.smallReads.limit.Load()
	return c.countSmallReads() < maxReadsInFlight && (limit == 0 || c.node.countSmallReads() < limit)
}

func (n *Node) countSmallReads() (count int32) {
	for i := range n.connections {
		if conn := n.connections[i].Load(); conn != nil {
			count += conn.countSmallReads()
		}
	}
	return count
}

// reportSmallReadsLocked runs in each check, before limitSmallReads.
func (c *Conn) reportSmallReadsLocked(now hlc.Instant) {
	limiter, state := &c.node.window.smallReads, &c.health
	reports, roundTrip := &limiter.reports, max(c.node.GetRoundTrip(), state.tunnelRoundTrip)
	reports.connectionCount++
	reports.roundTrip = max(reports.roundTrip, roundTrip)
	reports.hasQueue = reports.hasQueue || c.hasQueueLocked(roundTrip+minQueueAge+c.node.pool.congestion.GetTimeoutExtension(), now)
	reports.hasGap = reports.hasGap || c.countSmallReads() > 0 && state.idleDuration >= PingInterval
	reports.hasRefusedRead, limiter.answerCount = reports.hasRefusedRead || state.hasRefusedSmallRead, limiter.answerCount+state.smallReadAnswerCount
	state.hasRefusedSmallRead, state.smallReadAnswerCount = false, 0
}

// limitSmallReads sets the limit only for a node that has a queue, because the rate of any other says nothing about its capacity.
// Only the first call in a check has an effect.
func (n *Node) limitSmallReads(now hlc.Instant) {
	limiter, congestion := &n.window.smallReads, &n.pool.congestion
	reports, isLimited := limiter.reports, limiter.limit.Load() != 0
	if limiter.reports = (smallReadReports{}); reports.connectionCount == 0 {
		return
	}
	if elapsed := now.Sub(limiter.sampledAt); elapsed >= rateInterval {
		limiter.readsPerSecond = max(float64(limiter.answerCount)/elapsed.Seconds(), rateDecay*limiter.readsPerSecond)
		limiter.answerCount, limiter.sampledAt = 0, now
	}
	if isLimited {
		if limiter.limitedAt.Store(int64(now)); reports.hasRefusedRead && now.Sub(limiter.drainedAt) >= maxBurstDuration {
			limiter.overloadedUntil = now.Add(overloadDuration)
		}
	} else if now.Sub(hlc.Instant(limiter.limitedAt.Load())) > minQueueAge {
		// A large batch of replies can hide a queue from a few checks. One that shows again within minQueueAge has never drained.
		limiter.drainedAt = now
	}
	delay := reports.roundTrip + maxStandingQueueDelay + congestion.GetOwnDelay()
	if now >= limiter.overloadedUntil {
		delay = reports.roundTrip + maxQueueDelay + congestion.GetTimeoutExtension()
		// Only replies show that a queue has gone. Otherwise each gap in an overloaded node's replies would admit
		// maxReadsInFlight, and restart maxBurstDuration.
		if keepsLimit := isLimited && reports.hasGap; !keepsLimit && !reports.hasQueue {
			limiter.limit.Store(0)
			return
		}
	}
	// The node serves each connection on one core, so each keeps enough reads for a batch.
	minLimit := float64(spillReadCount * min(reports.connectionCount, maxConnectionsPerNode))
	limiter.limit.Store(int32(min(max(limiter.readsPerSecond*delay.Seconds(), minLimit), maxConnectionsPerNode*maxReadsInFlight)))
}

// hasQueueLocked reports whether the node answers, but has left requests unanswered for maxAge.
// A ping shows only the queue in the sockets, because it overtakes the reads that missed the cache.
func (c *Conn) hasQueueLocked(maxAge time.Duration, now hlc.Instant) bool {
	state := &c.health
	if c.countSmallReads() < spillReadCount || state.idleDuration >= PingInterval {
		return false
	}
	delayedCount := 0
	for i := 0; i < len(c.slots) && delayedCount < minDelayedReadCount; i++ {
		if waiting := &c.slots[i]; waiting.kind == KindShortRead && waiting.encodedBytes > 0 && state.meter.GetAge(waiting.timing, now) > maxAge {
			delayedCount++
		}
	}
	return delayedCount == minDelayedReadCount || state.isPingInFlight && state.meter.GetAge(state.ping, now) > maxAge
}
