package router

import "time"

// SetMinHedgeDelay keeps a busy machine from moving the reads of a test that expects a particular replica.
func (c *Client) SetMinHedgeDelay(delay time.Duration) { c.nodes.SetMinHedgeDelay(delay) }

// GetPendingBytes returns the memory that the client's calls have reserved.
func (c *Client) GetPendingBytes() int { return c.memory.GetUsedBytes() }

// CountUnsentRequests returns the length of the backlog of the first connection to the node.
func (c *Client) CountUnsentRequests(nodeID NodeID) int {
	return c.nodes.FindNode(nodeID).CountUnsentRequests()
}
