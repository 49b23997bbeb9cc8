package router

// SetLinkRate replaces the highest rate at which a large reply has arrived.
func (c *Client) SetLinkRate(bytesPerSecond int64) { c.monitor.link.rate.Store(bytesPerSecond) }
