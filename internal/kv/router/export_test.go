package router

import "time"

// SetMinHedgeDelay keeps a busy machine from moving the reads of a test that expects a particular replica. Zero restores the default.
func (c *Client) SetMinHedgeDelay(delay time.Duration) { c.congestion.SetMinHedgeDelay(delay) }
