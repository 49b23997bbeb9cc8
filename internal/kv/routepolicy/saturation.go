package routepolicy

import "github.com/tidemark-db/tidemark/internal/base/hlc"

// RecordLocalOverload follows a read that a node of the client's region had no capacity for.
func (c *Congestion) RecordLocalOverload(now hlc.Instant) {
	c.overloadedUntil.Store(int64(now.Add(sampleLifetime)))
}

// IsSaturated reports whether a node of another region has recently been slow while the client's region is overloaded.
// The excess would fill any window, and each read that the node served would displace one of its own region.
func (n *Node) IsSaturated(shared *Congestion, now hlc.Instant) bool {
	return now < hlc.Instant(min(n.slowUntil.Load(), shared.overloadedUntil.Load()))
}

// LimitIfSaturated lets only a few reads probe a node of another region once it no longer counts as saturated.
// The whole excess would otherwise double its queue each time.
func (n *Node) LimitIfSaturated(shared *Congestion, now hlc.Instant) {
	if n.IsSaturated(shared, now) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		// The window does not grow with the time in which the node is avoided.
		n.setWindowLocked(initialWindow, hlc.Instant(min(n.slowUntil.Load(), shared.overloadedUntil.Load())))
	}
}
