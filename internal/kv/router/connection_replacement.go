package router

// A gateway's dial goes through a relay while a link has failed. These functions move its calls to that route, and back.

// ReplaceConnections makes further calls to a node open new connections. Only Tidemark's server uses it.
func (c *Client) ReplaceConnections(nodeID NodeID) {
	target := c.nodes.findNode(nodeID)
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
func (c *connection) startDraining() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isEstablished.Load() {
		c.isDraining = true
		c.node.detachConnection(c)
		c.sendPingLocked(c.node.client.time.ReadMonotonic())
	}
}

// replaceIfReachable replaces an unresponsive connection if a new stream opens before it receives anything.
// That of a node that is only slow must stay, because its replacement could exceed dialTimeout.
func (c *connection) replaceIfReachable() {
	stream, err := c.dialStream()
	if err != nil {
		return
	}
	_ = stream.Close()
	c.mutex.Lock()
	isUnresponsive := c.health.isMarkedDown && !c.health.hasReceived.Load()
	c.mutex.Unlock()
	if isUnresponsive {
		c.node.client.ReplaceConnections(c.node.id)
		c.node.getConnection().requestPing()
	}
}
