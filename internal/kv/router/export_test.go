package router

import "time"

// SetMinHedgeDelay keeps a busy machine from moving the reads of a test that expects a particular replica.
func (c *Client) SetMinHedgeDelay(delay time.Duration) { c.congestion.SetMinHedgeDelay(delay) }

// GetPendingBytes returns the memory that the client's calls have reserved.
func (c *Client) GetPendingBytes() int { return c.memory.GetUsedBytes() }
