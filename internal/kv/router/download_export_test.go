package router

// SetLinkRate replaces the highest rate at which a large reply has arrived.
func (c *Client) SetLinkRate(bytesPerSecond int64) { c.nodes.SetLinkRate(bytesPerSecond) }

// DisableTrialHedges must precede the client's first call.
func (c *Client) DisableTrialHedges() { c.nodes.DisableTrialHedges() }
