package transport

import (
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// endpoint is where a node runs.
type endpoint struct {
	address string
	region  meta.Region
}

// peer holds all connections to and from one other node.
type peer struct {
	id meta.NodeID
	// endpoint comes from the node's record or from its hello, whichever changed last. It is nil until one has arrived.
	endpoint                             atomic.Pointer[endpoint]
	isOutgoingBlocked, isIncomingBlocked atomic.Bool
	// isPortClosed means that the last dial was answered with a reset.
	isPortClosed atomic.Bool
	links        [meta.ChannelCount]link

	mutex            sync.Mutex
	recordedEndpoint endpoint
	// incoming holds the newest accepted connection of each channel.
	incoming      [meta.ChannelCount]net.Conn
	tunnels       map[*tunnel]struct{}
	lastErrorText string
}

func (p *peer) setRecordedEndpoint(recorded endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if recorded != p.recordedEndpoint {
		p.recordedEndpoint = recorded
		p.endpoint.Store(&recorded)
	}
}

// replaceIncoming closes the channel's previous connection, which a peer that lost power has never closed.
func (p *peer) replaceIncoming(channel meta.Channel, conn net.Conn) {
	p.mutex.Lock()
	previous := p.incoming[channel]
	p.incoming[channel] = conn
	p.mutex.Unlock()
	if previous != nil {
		_ = previous.Close()
	}
}

func (p *peer) closeConnections() {
	for channel := range meta.ChannelCount {
		p.links[channel].resetConnection()
		p.replaceIncoming(channel, nil)
	}
	p.closeTunnels()
}

// handleHandshakeError returns to the recorded endpoint, because a copy of the peer's data directory may have
// announced the dialled one. It logs err unless that repeats the previous error.
func (p *peer) handleHandshakeError(dialled *endpoint, logger *slog.Logger, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.recordedEndpoint.address != "" {
		p.endpoint.CompareAndSwap(dialled, new(p.recordedEndpoint))
	}
	if err.Error() != p.lastErrorText {
		p.lastErrorText = err.Error()
		logger.Warn("cannot connect to peer", "peer", p.id, "error", err)
	}
}
