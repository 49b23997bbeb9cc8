package connection

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// The nodes decide which of them is degraded, and push that to their clients. A client's own latencies would not
// tell a slow node from a busy one, or from a slow link of the client.

// IsDegraded reports whether the node is giving up its leases, according to some open connection.
func (n *Node) IsDegraded() bool { return n.degradedReportCount.Load() > 0 }

func (c *Conn) handleDegradedNodesLocked(frame dataprotocol.Frame) error {
	nodeIDs, err := dataprotocol.DecodeDegradedNodes(frame.Body)
	if err == nil && c.failure == nil {
		c.setDegradedNodesLocked(nodeIDs)
	}
	return err
}

// setDegradedNodesLocked replaces the connection's report.
func (c *Conn) setDegradedNodesLocked(nodeIDs []meta.NodeID) {
	previous := c.health.degradedNodes
	c.health.degradedNodes = nil
	for _, nodeID := range nodeIDs {
		if degraded := c.node.pool.FindNode(nodeID); degraded != nil {
			degraded.degradedReportCount.Add(1)
			c.health.degradedNodes = append(c.health.degradedNodes, degraded)
		}
	}
	for _, degraded := range previous {
		degraded.degradedReportCount.Add(-1)
	}
}

// hasLostLease reports whether waiting is to be repeated at another leaseholder.
// This node's redirect, or the reply itself, can wait for seconds in its network.
func (c *Conn) hasLostLease(waiting *Request, now hlc.Instant) bool {
	attempt, needsLease := waiting.call.(LeaseholderAttempt)
	return needsLease && attempt.HasLostLease(c.node.ID, now)
}
