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
// Each read that it served might displace one of its own region, so it gets only those that would otherwise fail.
func (n *Node) isSaturated(shared *Congestion, now hlc.Instant) bool {
	slowAt := hlc.Instant(n.slowAt.Load())
	return slowAt != 0 && now.Sub(slowAt) < sampleLifetime && shared.isLocalRegionOverloaded(now)
}

// checkSaturationLocked finds an overload of the client's region, or limits a saturated node of another.
func (n *Node) checkSaturationLocked(observed observation, distance Distance, shared *Congestion, now hlc.Instant) {
	switch isLocal := distance.Bias != 0; {
	case isLocal && n.window.Load() != 0 && observed.replyCount-observed.onTimeCount >= initialWindow:
		// Many late replies come from a queue. A node that is frozen, or behind a slow link, sends few.
		shared.RecordLocalOverload(now)
	case !isLocal && n.isSaturated(shared, now) && observed.isSlow():
		// Only a few reads probe the node afterwards, since the whole excess would double its queue each time.
		n.setWindowLocked(initialWindow, now)
	}
}
