package router

import "github.com/tidemark-db/tidemark/internal/base/hlc"

// SetLinkRate replaces the highest rate at which a large reply has arrived.
func (c *Client) SetLinkRate(bytesPerSecond int64) { c.monitor.link.rate.Store(bytesPerSecond) }

// DisableTrialHedges must precede the client's first call.
func (c *Client) DisableTrialHedges() { c.monitor.link.nextTrialAt = hlc.Never }
