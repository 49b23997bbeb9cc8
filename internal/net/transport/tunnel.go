package transport

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// tunnel is a byte stream between two nodes. It is counted and blocked like their other traffic.
type tunnel struct {
	net.Conn
	peer    *peer
	metrics *metrics
	// hasGap is set once bytes were dropped. The stream can never resume after that.
	hasGap atomic.Bool
}

// DialTunnel opens a connection to the client protocols of another node, for a gateway or a forwarded call.
// It is authenticated and encrypted like peer traffic, and has no simulated delay.
func (t *Transport) DialTunnel(ctx context.Context, nodeID meta.NodeID) (net.Conn, error) {
	to := t.findPeer(nodeID)
	if to == nil {
		return nil, fmt.Errorf("the address of node %d is unknown", nodeID)
	}
	return t.dialStream(ctx, to, tunnelChannel, nil)
}

func (t *Transport) dialStream(ctx context.Context, to *peer, channel meta.Channel, firstPayload []byte) (net.Conn, error) {
	address := to.endpoint.Load().address
	tcpConn, err := connectTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	conn, err := t.startSession(ctx, socket.NewImpaired(tcpConn, t.config.Impairment), to.id, address, channel, firstPayload)
	if err == nil {
		err = to.discardIfBlocked(ctx, conn, t.metrics)
	}
	if err != nil {
		return nil, err
	}
	return to.addTunnel(conn, t.metrics), nil
}

// discardIfBlocked makes a tunnel's handshake with a blocked peer hang as on a failed link, until the block, conn or ctx ends.
func (p *peer) discardIfBlocked(ctx context.Context, conn net.Conn, metrics *metrics) error {
	if !p.isOutgoingBlocked.Load() && !p.isIncomingBlocked.Load() {
		return nil
	}
	blocked := p.addTunnel(conn, metrics)
	defer blocked.Close()
	defer context.AfterFunc(ctx, func() { _ = blocked.Close() })()
	blocked.hasGap.Store(true)
	_, _ = io.Copy(io.Discard, blocked)
	return fmt.Errorf("node %d is blocked", p.id)
}

func (p *peer) addTunnel(conn net.Conn, metrics *metrics) *tunnel {
	added := &tunnel{Conn: conn, peer: p, metrics: metrics}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.tunnels == nil {
		p.tunnels = make(map[*tunnel]struct{})
	}
	p.tunnels[added] = struct{}{}
	return added
}

func (p *peer) closeTunnels() {
	p.mutex.Lock()
	tunnels := slices.Collect(maps.Keys(p.tunnels))
	p.mutex.Unlock()
	for _, open := range tunnels {
		_ = open.Close()
	}
}

// NetConn returns the wrapped connection, as tls.Conn does.
func (t *tunnel) NetConn() net.Conn { return t.Conn }

func (t *tunnel) Read(buffer []byte) (int, error) {
	for {
		size, err := t.Conn.Read(buffer)
		if !t.mustDrop(t.peer.isIncomingBlocked.Load()) {
			return size, err
		}
		if err != nil {
			return 0, err
		}
	}
}

func (t *tunnel) Write(data []byte) (int, error) {
	if t.mustDrop(t.peer.isOutgoingBlocked.Load()) {
		return len(data), nil
	}
	t.metrics.countMessage(tunnelChannel, len(data))
	return t.Conn.Write(data)
}

// mustDrop reports whether bytes in a direction are dropped. Once the peer is no longer blocked,
// it closes a stream that has a gap, so that its user reconnects.
func (t *tunnel) mustDrop(isDirectionBlocked bool) bool {
	if isDirectionBlocked {
		t.hasGap.Store(true)
		return true
	}
	hasGap := t.hasGap.Load()
	if hasGap && !t.peer.isOutgoingBlocked.Load() && !t.peer.isIncomingBlocked.Load() {
		_ = t.Close()
	}
	return hasGap
}

func (t *tunnel) Close() error {
	t.peer.mutex.Lock()
	delete(t.peer.tunnels, t)
	t.peer.mutex.Unlock()
	return t.Conn.Close()
}
