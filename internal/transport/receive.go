package transport

import (
	"bufio"
	"errors"
	"net"

	"github.com/tidemark-db/tidemark/internal/eventloop"
	"github.com/tidemark-db/tidemark/internal/meta"
)

const (
	// readBufferBytes holds a typical batch. A larger payload is read directly into its own buffer.
	readBufferBytes = 8 << 10
	// messageOverheadBytes is charged for each queued message, so that empty ones are bounded too.
	messageOverheadBytes = 128
)

// Receiver handles the messages of one channel on an event loop.
type Receiver struct {
	Executor eventloop.Executor
	// HandleMessage owns payload.
	HandleMessage func(from meta.NodeID, channel meta.Channel, payload []byte)
}

// ServeConnection takes an accepted connection that starts with Preamble, and blocks while it is in use.
// The caller has terminated TLS, and has checked that the other end is a node.
func (t *Transport) ServeConnection(conn net.Conn) {
	defer t.closeOnShutdown(conn)()
	h, err := receiveHello(conn, t.config.ClusterID, t.config.NodeID)
	if err != nil {
		t.config.Logger.Debug("refused peer connection", "remote_address", conn.RemoteAddr(), "error", err)
		_ = conn.Close()
		return
	}
	from := t.getOrAddPeer(h.from)
	from.endpoint.Store(&h.endpoint)
	if h.channel == tunnelChannel {
		t.config.ServeTunnel(from.addTunnel(conn, t.metrics))
		return
	}
	from.replaceIncoming(h.channel, conn)
	if err := t.receiveFrames(conn, from, h.channel); errors.Is(err, errCorruptFrame) {
		t.config.Logger.Warn("closing peer connection", "peer", from.id, "channel", h.channel.String(), "error", err)
	}
	_ = conn.Close()
}

// receiveFrames stops reading while the channel's event loop is behind. TCP then holds back the sender.
func (t *Transport) receiveFrames(conn net.Conn, from *peer, channel meta.Channel) error {
	reader := frameReader{reader: bufio.NewReaderSize(conn, readBufferBytes), limitBytes: maxPayloadBytes}
	receiver, budget := t.receivers[channel], t.receiveBudgets[channel]
	for {
		payload, err := reader.readFrame()
		if err != nil {
			return err
		}
		if from.isIncomingBlocked.Load() {
			continue
		}
		cost := int64(min(len(payload)+messageOverheadBytes, t.config.ReceiveQueueBytes))
		if err := budget.Acquire(t.ctx, cost); err != nil {
			return err
		}
		receiver.Executor.Post(func() {
			receiver.HandleMessage(from.id, channel, payload)
			budget.Release(cost)
		})
	}
}
