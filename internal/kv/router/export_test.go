package router

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
)

// SetMinHedgeDelay keeps a busy machine from moving the reads of a test that expects a particular replica.
func (c *Client) SetMinHedgeDelay(delay time.Duration) { c.nodes.SetMinHedgeDelay(delay) }

// GetPendingBytes returns the memory that the client's calls have reserved.
func (c *Client) GetPendingBytes() int { return c.memory.GetUsedBytes() }

// CountUnsentRequests returns the length of the backlog of the first connection to the node.
func (c *Client) CountUnsentRequests(nodeID NodeID) int {
	return c.nodes.FindNode(nodeID).CountUnsentRequests()
}

func (c *Client) SumHeldTickets() int64 { return c.nodes.SumHeldTickets() }

// RefuseTicket acts as if a node had refused a read of class, with the longest RetryAfter.
func (c *Client) RefuseTicket(nodeID NodeID, class connection.Class) {
	node, ticket := c.nodes.FindNode(nodeID), &connection.Ticket{Class: class, Cost: 1}
	node.AcquireBeyondLimit(ticket)
	node.ReleaseRefused(ticket, errReplicasOverloaded.WithRetryAfter(time.Hour), c.time.ReadMonotonic())
}
