package router

import (
	"cmp"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// The nodes decide which of them is degraded, and push that to their clients. A client's own latencies would not
// tell a slow node from a busy one, or from a slow link of the client.

// isDegraded reports whether the node is giving up its leases, according to some open connection.
func (n *node) isDegraded() bool { return n.degradedReportCount.Load() > 0 }

// IsDegraded reports whether the nodes consider nodeID degraded. Only Tidemark's commands use it.
func (c *Client) IsDegraded(nodeID NodeID) bool {
	found := c.nodes.findNode(nodeID)
	return found != nil && found.isDegraded()
}

func (c *connection) handleDegradedNodesLocked(frame dataprotocol.Frame) error {
	nodeIDs, err := dataprotocol.DecodeDegradedNodes(frame.Body)
	if err == nil && c.failure == nil {
		c.setDegradedNodesLocked(nodeIDs)
	}
	return err
}

// setDegradedNodesLocked replaces the connection's report.
func (c *connection) setDegradedNodesLocked(nodeIDs []NodeID) {
	previous := c.health.degradedNodes
	c.health.degradedNodes = nil
	for _, nodeID := range nodeIDs {
		if degraded := c.node.client.nodes.findNode(nodeID); degraded != nil {
			degraded.degradedReportCount.Add(1)
			c.health.degradedNodes = append(c.health.degradedNodes, degraded)
		}
	}
	for _, degraded := range previous {
		degraded.degradedReportCount.Add(-1)
	}
}

// avoidDegradedNode returns alternate, which may be nil, unless that is degraded and another candidate is not.
func (c *call) avoidDegradedNode(alternate *node, now hlc.Instant) *node {
	if alternate == nil || !alternate.isDegraded() || alternate.isInProcess {
		return alternate
	}
	return cmp.Or(c.findSuccessor(now), alternate)
}

// hasLostLease reports whether the attempt in waiting is repeatable, and its target is no longer the cached leaseholder.
// The target's redirect, or the reply itself, can wait for seconds in its network.
func (c *connection) hasLostLease(waiting *slot, now hlc.Instant) bool {
	pending, isCall := waiting.call.(*call)
	if !isCall || !pending.canRepeat() || !pending.PrefersLeaseholder() || pending.entry.Leaseholder != c.node.id {
		return false
	}
	if pending.client.findRange(pending.key, pending.Route).Leaseholder != c.node.id {
		return !c.awaitsRefusalLocked(waiting, now)
	}
	pending.client.directory.refreshRange(pending.key, now)
	return false
}

// findSuccessor returns the nearest candidate that is not degraded, or nil. It holds the lease, or knows who does.
func (c *call) findSuccessor(now hlc.Instant) (nearest *node) {
	for _, nodeID := range c.entry.GetVoters() {
		candidate := c.findCandidate(nodeID, now)
		if candidate != nil && !candidate.isDegraded() && (nearest == nil || candidate.getRoundTrip() < nearest.getRoundTrip()) {
			nearest = candidate
		}
	}
	return nearest
}
