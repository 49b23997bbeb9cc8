package connection

import "github.com/tidemark-db/tidemark/internal/base/meta"

// A new connection can work where an open one does not: through a gateway's relay, at a changed address, or after a NAT has lost its table.

// ReplaceConnections makes further calls to a node open new connections.
func (p *Pool) ReplaceConnections(nodeID meta.NodeID) {
	target := p.FindNode(nodeID)
	if target == nil {
		return
	}
	for i := range target.connections {
		if conn := target.connections[i].Load(); conn != nil {
			conn.startDraining()
		}
	}
}

// startDraining lets the calls in flight finish. The ping's answer closes a connection that has none.
func (c *Conn) startDraining() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isDraining = true
	c.node.detachConnection(c)
	c.sendPingLocked(c.node.pool.config.Time.ReadMonotonic())
}

// replaceIfReachable replaces an unresponsive connection if a new one opens before it receives anything.
// That of a node that is only slow must stay, because its replacement could exceed dialTimeout.
func (c *Conn) replaceIfReachable() {
	if gateway := c.node.pool.gateway; gateway != nil && gateway.OnUnresponsive != nil {
		gateway.OnUnresponsive(c.node.ID)
	}
	replacement := newConnection(c.node)
	// A draining connection takes no calls, and marks its node neither as down nor as up.
	replacement.predecessor, replacement.isDraining = c, true
	replacement.runConnection()
}

// replacePredecessor makes c the node's only connection, if it has a predecessor that is still unresponsive.
func (c *Conn) replacePredecessor() {
	predecessor := c.predecessor
	if c.predecessor = nil; predecessor == nil {
		return
	}
	predecessor.mutex.Lock()
	isUnresponsive := predecessor.health.isMarkedDown && !predecessor.health.hasReceived.Load() && !predecessor.isDraining
	predecessor.mutex.Unlock()
	if !isUnresponsive {
		return
	}
	c.node.pool.ReplaceConnections(c.node.ID)
	var displaced *Conn
	c.mutex.Lock()
	if c.failure == nil {
		c.isDraining, displaced = false, c.node.connections[0].Swap(c)
	}
	c.mutex.Unlock()
	if displaced != nil {
		displaced.startDraining()
	}
}
