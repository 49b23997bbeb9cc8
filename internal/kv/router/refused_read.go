package router

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/routepolicy"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
)

const (
	// maxFollowerWait is how long a read that the leaseholder refuses as overloaded waits for a follower to close its timestamp.
	maxFollowerWait = time.Second
	// maxCapacityWait is the age, of a small read that all replicas have refused and of its overloadPeriod,
	// up to which the read pauses and asks them again.
	maxCapacityWait = 600 * time.Millisecond
	// maxRefusalGap exceeds the pause of such a read, so its retries extend the overloadPeriod.
	maxRefusalGap = 2 * maxBackoff
)

var errReplicasOverloaded = meta.NewOverloadedError(meta.ReasonReads, "no replica on the route has capacity for the read")

// overloadPeriod is a series of reads that all replicas have refused, without a gap of maxRefusalGap.
// It is safe for concurrent use.
type overloadPeriod struct {
	mutex                sync.Mutex
	startedAt, refusedAt hlc.Instant
}

// recordRefusal returns the duration of the period so far.
func (p *overloadPeriod) recordRefusal(now hlc.Instant) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.refusedAt == 0 || now.Sub(p.refusedAt) >= maxRefusalGap {
		p.startedAt = now
	}
	p.refusedAt = max(p.refusedAt, now)
	return now.Sub(p.startedAt)
}

// isLasting reports whether refused reads fail at once.
func (p *overloadPeriod) isLasting(now hlc.Instant) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Sub(p.refusedAt) < maxRefusalGap && p.refusedAt.Sub(p.startedAt) >= maxCapacityWait
}

// mayShedTo reports whether a refused read may ask a node of another region. One that was slow recently may only have stalled.
// In a lasting overload it is left to its own region.
func (c *call) mayShedTo(remote *connection.Node, now hlc.Instant) bool {
	cost := remote.GetCost(now)
	return routepolicy.HasCapacity(cost) || routepolicy.AcceptsRefusedRead(cost) && !c.client.readOverload.isLasting(now)
}

// pauseOrRefuseRead follows a round in which no replica had capacity. A stall of a node or of its disk leaves a queue
// that is gone soon after, so the read asks again. In a lasting overload it fails at once, because its retry would only
// displace another read.
func (c *call) pauseOrRefuseRead(now hlc.Instant) {
	isSmallRead := c.read != nil && !c.read.request.IsLarge() && !isMemoryExhausted(c.retry.LastError)
	isBrief := isSmallRead && c.client.readOverload.recordRefusal(now) < maxCapacityWait
	hasTime := now.Sub(c.startedAt) < min(maxCapacityWait, c.deadline.Sub(c.startedAt)/4)
	if !isBrief || !hasTime || c.hedge != nil || !c.client.nodes.Budget.TryRetryRefusedRead(now) {
		c.operation.failCall(errReplicasOverloaded)
	} else if resumeAt := now.Add(min(maxBackoff/2+rand.N(maxBackoff/2), c.deadline.Sub(now)/2)); c.beginWait() {
		c.client.waiting.pauseCall(c, resumeAt, resumeAt) // It has its token.
	}
}

// recordRefusedRound follows each round. The wait starts again after one in which the leaseholder has not refused the read.
func (c *call) recordRefusedRound(now hlc.Instant) {
	if !c.retry.Round.IsLeaseholderOverloaded || !c.retry.IsAwaitingFollower() {
		c.followerDeadline = 0
	} else if c.followerDeadline == 0 {
		c.followerDeadline = now.Add(min(maxFollowerWait, c.deadline.Sub(now)/4))
	}
}

// getPauseDeadline returns when a paused call goes on, even if the budget does not permit a retry.
func (c *call) getPauseDeadline() hlc.Instant {
	if c.followerDeadline == 0 {
		return c.deadline
	}
	return min(c.followerDeadline, c.deadline)
}

func (c *call) newRefusedReadError() *Error {
	return meta.NewOverloadedError(meta.ReasonReads, "the leaseholder, node %d, has no capacity for the read, and no follower can serve it: %s", c.entry.Leaseholder, c.retry.LastError.Message)
}
