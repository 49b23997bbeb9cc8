package transport

import (
	"bufio"
	"errors"
	"net"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/net/tickloop"
)

const (
	// readBufferBytes holds a typical batch. A larger payload is read directly into its own buffer.
	readBufferBytes = 8 << 10
	// heartbeatBufferBytes replaces it for the connections that the system group has from every node.
	heartbeatBufferBytes = 512
	// receiveWindowBytes is half of what one connection can have waiting in an event loop.
	receiveWindowBytes = 1 << 20
	// messageOverheadBytes is charged for each queued message, so that empty ones are bounded too.
	messageOverheadBytes = 128
	// From minBatchedCount connections on, requests to the system group are read through a socket.BatchPoller.
	// Most are heartbeats, which wait for the leader's next tick anyway.
	minBatchedCount = 64
)

// Receiver takes the messages of one channel.
type Receiver struct {
	// Deliver hands a message to Executor, and owns payload.
	Deliver  func(from meta.NodeID, channel meta.Channel, payload []byte)
	Executor interface{ Post(task func()) }
}

// ServeConnection takes an accepted connection that starts with Preamble. The caller has terminated TLS,
// and has checked that the other end is a node. If the connection comes from DialTunnel, the result is
// its stream, for the caller to serve. Otherwise ServeConnection blocks until the connection ends, and returns nil.
func (t *Transport) ServeConnection(conn net.Conn) net.Conn {
	defer t.closeOnShutdown(conn)()
	h, err := receiveHello(conn, &t.config, t.admitConnection)
	if err != nil {
		t.config.Logger.Debug("refused peer connection", "remote_address", conn.RemoteAddr(), "error", err)
		_ = conn.Close()
		return nil
	}
	if h.channel == probeChannel {
		_ = writeFrame(conn, wire.AppendInt(nil, t.processID))
		_ = conn.Close()
		return nil
	}
	from := t.getOrAddPeer(h.from)
	from.recordHandshake(nil)
	if h.channel == tunnelChannel {
		return from.addTunnel(conn, t.metrics)
	}
	if h.channel == relayChannel {
		t.serveRelay(from.addTunnel(conn, t.metrics))
		return nil
	}
	index, _ := findLinkIndex(h.channel)
	defer from.removeIncoming(index, conn)
	if err := t.receiveFrames(conn, from, index.getChannel(), h); errors.Is(err, errCorruptFrame) {
		t.config.Logger.Warn("closing peer connection", "peer", from.id, "channel", index.getChannel().String(), "error", err)
	}
	_ = conn.Close()
	return nil
}

// admitConnection is admitProcess, but leaves the hello of a blocked peer's tunnel unanswered.
func (t *Transport) admitConnection(h hello, conn net.Conn) error {
	err := t.admitProcess(h, conn)
	if err == nil && h.channel == tunnelChannel {
		return t.getOrAddPeer(h.from).discardIfBlocked(t.ctx, conn, t.metrics)
	}
	return err
}

// receiveFrames returns the error that has ended the connection.
func (t *Transport) receiveFrames(conn net.Conn, from *peer, channel meta.Channel, h hello) error {
	in := &incomingLink{transport: t, from: from, channel: channel, versions: h.versions, pendingMarker: make(chan struct{}, 1)}
	var unbatched *socket.Conn
	bufferBytes := readBufferBytes
	if channel == meta.ChannelSystemRequest {
		unbatched, bufferBytes = socket.FindConn(conn), heartbeatBufferBytes
		t.systemRequesterCount.Add(1)
		defer t.systemRequesterCount.Add(-1)
	}
	input := bufio.NewReaderSize(conn, bufferBytes)
	in.reader = frameReader{reader: input, limitBytes: maxPayloadBytes, isPooled: channel == meta.ChannelRaft, senderVersions: &in.versions}
	var polling *tickloop.Conn
	roundTrip := socket.GetMinRoundTrip(conn) + t.config.RoundTrips.GetDuration(t.config.Region, h.endpoint.region)
	if t.config.Loops != nil && channel == meta.ChannelRaft && roundTrip >= tickloop.SlowRequestDuration {
		polling = t.config.Loops.NewConn(conn, in)
	}
	for in.err == nil {
		if unbatched != nil && t.systemRequesterCount.Load() >= minBatchedCount {
			unbatched.MoveToPoller(&t.poller)
			unbatched = nil
		}
		if in.err = in.receiveNext(); in.err == nil && polling != nil && input.Buffered() == 0 {
			polling.FinishBatch(in.endBatch())
		}
	}
	return in.err
}
