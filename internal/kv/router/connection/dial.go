package connection

import (
	"context"
	"net"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// PenaltyRank is added to the rank of a Target that has failed.
const PenaltyRank = 24 * time.Hour

// Target is a node or a configured address that a client may dial.
type Target struct {
	// NodeID is zero for a configured address.
	NodeID   meta.NodeID
	Location *Location
	// Rank is lower for a target that is to be tried sooner.
	Rank time.Duration
}

// Dial opens a byte stream to target, with the delay that the topology simulates. protocol is for ALPN.
func (p *Pool) Dial(ctx context.Context, target Target, protocol string) (net.Conn, error) {
	startedAt := time.Now()
	conn, err := p.config.Dial(ctx, target.NodeID, target.Location.Address, protocol)
	if err != nil {
		return nil, err
	}
	if elapsed, shortest := int64(time.Since(startedAt)), p.shortestDial.Load(); p.gateway == nil && (shortest == 0 || elapsed < shortest) {
		p.shortestDial.Store(elapsed)
	}
	return socket.NewDelayedConn(conn, target.Location.SimulatedRoundTrip), nil
}

// GetDialTimeoutExtension says how far a Go client is from its cluster. It covers the fastest dial, and as many round trips
// again for the handshake and the first request. A slow node therefore counts only until the next dial.
func (p *Pool) GetDialTimeoutExtension() time.Duration {
	return 2 * time.Duration(p.shortestDial.Load())
}
