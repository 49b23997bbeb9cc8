package router

import (
	"cmp"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
)

// IsDegraded reports whether the nodes consider nodeID degraded. Only Tidemark's commands use it.
func (c *Client) IsDegraded(nodeID NodeID) bool {
	found := c.nodes.FindNode(nodeID)
	return found != nil && found.IsDegraded()
}

// avoidDegradedNode returns alternate, which may be nil, unless that is degraded and another candidate is not.
func (c *call) avoidDegradedNode(alternate *connection.Node, now hlc.Instant) *connection.Node {
	if alternate == nil || !alternate.IsDegraded() || alternate.IsInProcess {
		return alternate
	}
	return cmp.Or(c.findSuccessor(now), alternate)
}

// HasLostLease implements connection.LeaseholderAttempt.
func (c *call) HasLostLease(nodeID NodeID, now hlc.Instant) bool {
	if !c.CanRepeat() || !c.PrefersLeaseholder() || c.entry.Leaseholder != nodeID {
		return false
	}
	// Repeating a large write elsewhere would turn its coming refusal into an unknown outcome, since the same load overloads the next leaseholder.
	if c.isLargeWrite() && c.ticket.HasRecentRefusal(largeWriteLatency, now) {
		return false
	}
	if c.client.findRange(c.key, c.Route).Leaseholder != nodeID {
		return true
	}
	c.client.directory.RefreshRange(c.key, now)
	return false
}

// findSuccessor returns the nearest candidate that is not degraded, or nil. It holds the lease, or knows who does.
func (c *call) findSuccessor(now hlc.Instant) (nearest *connection.Node) {
	for _, nodeID := range c.entry.GetVoters() {
		candidate := c.findCandidate(nodeID, now)
		if candidate != nil && !candidate.IsDegraded() && (nearest == nil || candidate.GetRoundTrip() < nearest.GetRoundTrip()) {
			nearest = candidate
		}
	}
	return nearest
}
