package router

import (
	"math/rand/v2"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// maxFollowerWait is how long a read that the leaseholder refuses as overloaded waits for a follower to close its timestamp.
	maxFollowerWait = time.Second
	// maxCapacityWait is the age up to which a small read that all replicas have refused pauses and asks them again.
	maxCapacityWait = 600 * time.Millisecond
)

var errReplicasOverloaded = meta.NewOverloadedError(meta.ReasonReads, "no replica on the route has capacity for the read")

// pauseOrRefuseRead follows a round in which no replica had capacity. A stall of a node or of its disk leaves a queue
// that is gone soon after, so the read asks again. In a lasting overload, a retry would only displace another read,
// so reads fail at once: the client has found a standing queue, or the nodes' refusals have spent the budget.
func (c *call) pauseOrRefuseRead(now hlc.Instant) {
	isSmallRead := c.read != nil && !c.read.request.IsLarge() && !isMemoryExhausted(c.retry.LastError)
	hasTime := now.Sub(c.startedAt) < min(maxCapacityWait, c.deadline.Sub(c.startedAt)/4)
	nodes := c.client.nodes
	if !isSmallRead || !hasTime || c.hedge != nil || nodes.HasStandingQueue(now) || !nodes.Budget.TryRetryRefusedRead(now) {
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
