package routepolicy

import "github.com/tidemark-db/tidemark/internal/base/hlc"

// RecordLocalOverload follows a read that a node of the client's region had no capacity for.
func (c *Congestion) RecordLocalOverload(now hlc.Instant) {
	c.overloadedAt.Store(int64(now))
}

func (c *Congestion) isLocalRegionOverloaded(now hlc.Instant) bool {
	overloadedAt := hlc.Instant(c.overloadedAt.Load())
	return overloadedAt != 0 && now.Sub(overloadedAt) < sampleLifetime
}

// isSaturated reports whether a node of another region has recently been slow while the client's region is overloaded.
// The excess would fill any window, and each read that the node served would displace one of its own region.
func (n *Node) isSaturated(shared *Congestion, now hlc.Instant) bool {
	return now < n.getSaturationEnd(shared)
}

func (n *Node) getSaturationEnd(shared *Congestion) hlc.Instant {
	if startedAt := hlc.Instant(min(n.slowAt.Load(), shared.overloadedAt.Load())); startedAt != 0 {
		return startedAt.Add(sampleLifetime)
	}
	return 0
}

// checkSaturationLocked finds an overload of the client's region, or limits a saturated node of another.
func (n *Node) checkSaturationLocked(observed observation, distance Distance, shared *Congestion, now hlc.Instant) {
	switch isLocal := distance.Bias != 0; {
	case isLocal && n.window.Load() != 0 && observed.replyCount-observed.onTimeCount >= initialWindow:
		// Many late replies come from a queue. A node that is frozen, or behind a slow link, sends few.
		shared.RecordLocalOverload(now)
	case !isLocal && n.isSaturated(shared, now):
		// Only a few reads probe the node afterwards, since the whole excess would double its queue each time.
		// The window does not grow with the time in which the node is avoided.
		n.setWindowLocked(initialWindow, n.getSaturationEnd(shared))
	}
}
