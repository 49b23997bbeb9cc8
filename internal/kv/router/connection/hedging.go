package connection

import (
	"math"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// hedgeLateReadsLocked times the follower reads in flight, and returns hedges for the caller to send.
func (c *Conn) hedgeLateReadsLocked(current *check) (hedges []func(hlc.Instant)) {
	remainingCount := c.followerReadCount.Load()
	for i := 0; remainingCount > 0; i++ {
		waiting := &c.slots[i]
		if !waiting.kind.isFollowerRead() {
			continue
		}
		remainingCount--
		if waiting.kind == KindShortRead {
			c.health.meter.RecordPending(&waiting.timing, current.now)
		}
		read, canHedge := waiting.call.(HedgeableAttempt)
		if !canHedge {
			continue
		}
		if wait := c.getTimeToHedgeLocked(waiting, current.now); wait > 0 {
			current.nextInterval = min(current.nextInterval, wait)
			continue
		}
		if c.shouldAwaitDownloadLocked(waiting, dataprotocol.CallID(i), current.now) {
			continue
		}
		var sendHedge func(hlc.Instant)
		if waiting.call, sendHedge = read.TryHedge(current.now); sendHedge != nil {
			hedges = append(hedges, sendHedge)
		} else {
			waiting.timing.DeferHedge()
		}
	}
	return hedges
}

// getTimeToHedgeLocked judges a long read by a ping, because its own age says nothing about the node.
func (c *Conn) getTimeToHedgeLocked(waiting *Request, now hlc.Instant) time.Duration {
	wait := c.health.meter.GetTimeToHedge(waiting.timing, now)
	switch {
	case c.node.pool.isHedgingForced.Load():
		return 0
	case wait > 0 || waiting.kind == KindShortRead || !c.isEstablished.Load():
		return wait
	case c.health.isPingInFlight:
		return c.health.meter.GetTimeToHedge(c.health.ping, now)
	}
	c.sendPingLocked(now)
	return math.MaxInt64
}

// TakeHedgeToken reports whether a late read may be hedged.
func (p *Pool) TakeHedgeToken(now hlc.Instant) bool {
	return p.isHedgingForced.Load() || p.Budget.TryHedge(now)
}

// hedgeAllReads implements Pool.ForceHedging.
func (c *Conn) hedgeAllReads(now hlc.Instant) {
	c.mutex.Lock()
	hedges := c.hedgeLateReadsLocked(&check{now: now})
	c.mutex.Unlock()
	for _, sendHedge := range hedges {
		sendHedge(now)
	}
}
