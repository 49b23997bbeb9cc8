package connection

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// maxQueueDelay is how long a burst of reads may wait at a node before further reads are refused.
	// A fixed bound on the count would let a slow node's queue grow until every read in it times out.
	maxQueueDelay = 200 * time.Millisecond
	// maxBurstDuration is how long a queue may cause refusals before it counts as an overload. That of a stall is gone sooner.
	maxBurstDuration = 500 * time.Millisecond
	// maxStandingQueueDelay then replaces maxQueueDelay, until overloadDuration after the last refusal.
	maxStandingQueueDelay, overloadDuration = 40 * time.Millisecond, time.Second
	// minDelayedReadCount distinguishes a queue from a few reads that wait for the disk.
	minDelayedReadCount = spillReadCount / 8
	// The rate of answers is sampled over rateInterval. Each sample lowers it to rateDecay of its value at most, so a brief stall hardly counts.
	rateInterval, rateDecay = 80 * time.Millisecond, 0.85
)

// readLimiter bounds a connection's reads in flight to those that its node answers within the permitted delay (Little's law).
// The age of the oldest read would show an overload too late: at twice the capacity, the newest then waits twice as long.
type readLimiter struct {
	// limit is zero while there is none.
	limit          int32
	readsPerSecond float64
	// answerCount covers the time since sampledAt.
	answerCount int
	sampledAt   hlc.Instant
	// hasRefusedRead covers the time since the last check. Until overloadedUntil, maxStandingQueueDelay applies.
	hasRefusedRead  bool
	overloadedUntil hlc.Instant
	// unlimitedAt is the last check that has found no limit in effect.
	unlimitedAt hlc.Instant
}

func (l *readLimiter) sampleRate(now hlc.Instant) {
	if elapsed := now.Sub(l.sampledAt); elapsed >= rateInterval {
		l.readsPerSecond = max(float64(l.answerCount)/elapsed.Seconds(), rateDecay*l.readsPerSecond)
		l.answerCount, l.sampledAt = 0, now
	}
}

// limitReadsLocked sets the limit only for a node that has a queue, because the rate of any other says nothing about its capacity.
func (c *Conn) limitReadsLocked(now hlc.Instant) {
	limiter, congestion := &c.health.reads, &c.node.pool.congestion
	if limiter.sampleRate(now); limiter.limit == 0 {
		limiter.unlimitedAt = now
	} else if limiter.hasRefusedRead && now.Sub(limiter.unlimitedAt) >= maxBurstDuration {
		limiter.overloadedUntil = now.Add(overloadDuration)
	}
	// Only replies show that a queue has gone. Without this, each gap in an overloaded node's replies would admit
	// maxReadsInFlight, and restart maxBurstDuration.
	keepsLimit := limiter.limit != 0 && c.health.idleDuration >= PingInterval
	limiter.limit, limiter.hasRefusedRead = 0, false
	roundTrip := max(c.node.GetRoundTrip(), c.health.tunnelRoundTrip)
	delay := roundTrip + maxStandingQueueDelay + congestion.GetOwnDelay()
	if now >= limiter.overloadedUntil {
		delay = roundTrip + maxQueueDelay + congestion.GetTimeoutExtension()
		if !keepsLimit && !c.hasQueueLocked(delay-maxQueueDelay/2, now) {
			return
		}
	}
	limiter.limit = int32(min(max(limiter.readsPerSecond*delay.Seconds(), spillReadCount), maxReadsInFlight))
}

// hasQueueLocked reports whether the node answers, but has left requests unanswered for maxAge.
// A ping shows only the queue in the sockets, because it overtakes the reads that missed the cache.
func (c *Conn) hasQueueLocked(maxAge time.Duration, now hlc.Instant) bool {
	state := &c.health
	if !c.isBusy() || state.idleDuration >= PingInterval {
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
