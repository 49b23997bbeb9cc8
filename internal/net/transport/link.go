package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// redialInterval is the least time between two dials of one link.
const redialInterval = 100 * time.Millisecond

// link is the sending end of one connection to a peer. It has a goroutine only while it is dialling or connected.
type link struct {
	transport *Transport
	peer      *peer
	index     linkIndex
	channel   meta.Channel

	mutex sync.Mutex
	// conn writes to socket, through TLS if it is configured. Both are nil unless the link is connected.
	conn       net.Conn
	socket     *socket.BacklogConn
	isDialling bool
	// announcedVersion is at most the active version that the other end of conn has been told.
	announcedVersion clusterversion.Version
	// waiting holds the messages sent while dialling.
	waiting      [][]byte
	waitingBytes int
	nextDialTime time.Time
	// isUsed is set by each write, and cleared by each idle check.
	isUsed bool
}

func (l *link) sendPayload(payload []byte) {
	if !l.peer.isOutgoingBlocked.Load() {
		l.chooseLink(len(payload)).writeOrQueuePayload(payload)
	}
}

func (l *link) writeOrQueuePayload(payload []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.conn != nil && l.writeLocked(payload) {
		return
	}
	if l.waitingBytes > l.transport.getBacklogLimit() {
		l.transport.metrics.overflows[l.channel].Inc()
		l.waiting, l.waitingBytes = nil, 0
	}
	l.waiting = append(l.waiting, payload)
	l.waitingBytes += len(payload) + messageOverheadBytes
	l.startDialLocked()
}

// KeepConnected opens the connection of a channel to a node, or restarts its idle timeout, without sending a message.
func (t *Transport) KeepConnected(to meta.NodeID, channel meta.Channel) {
	p := t.findPeer(to)
	if p == nil || p.isOutgoingBlocked.Load() {
		return
	}
	p.links[channel].keepConnected()
}

func (l *link) keepConnected() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isUsed = true; l.conn == nil {
		l.startDialLocked()
	}
}

func (l *link) startDialLocked() {
	if !l.isDialling {
		l.isDialling = true
		go l.runConnection(time.Until(l.nextDialTime))
	}
}

// writeLocked reports whether the link is still connected after the write.
func (l *link) writeLocked(payload []byte) bool {
	if l.socket.GetBacklogBytes() > l.transport.getBacklogLimit() && !l.claimCatchUpBytesLocked() {
		l.transport.metrics.overflows[l.channel].Inc()
	} else if l.announceVersionLocked() == nil && writeFrame(l.conn, payload) == nil {
		l.isUsed = true
		l.transport.metrics.countMessage(l.channel, frameHeaderBytes+len(payload))
		if l.channel == meta.ChannelRaft {
			bufferpool.RecycleBuffer(payload)
		}
		return true
	}
	l.resetLocked()
	return false
}

// claimCatchUpBytesLocked reports whether Config.CatchUpBytes covers the excess of the link's backlog.
func (l *link) claimCatchUpBytesLocked() bool {
	config, holder := &l.transport.config, l.transport.catchUpSocket.Load()
	if l.socket.GetBacklogBytes() > l.transport.getBacklogLimit()+config.CatchUpBytes {
		return false
	}
	if l.channel != meta.ChannelRaft {
		return l.channel == meta.ChannelSnapshot // Their sender divides one budget among its windows.
	}
	return holder == l.socket ||
		(holder == nil || holder.GetBacklogBytes() <= l.transport.getBacklogLimit()) && l.transport.catchUpSocket.CompareAndSwap(holder, l.socket)
}

func (l *link) resetConnection() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.resetLocked()
}

func (l *link) resetLocked() {
	if l.socket != nil {
		l.socket.AbortConnection()
		l.conn, l.socket = nil, nil
	}
}

// runConnection dials after delay, and returns when the connection has ended.
func (l *link) runConnection(delay time.Duration) {
	time.Sleep(delay)
	dialled, version := l.peer.endpoint.Load(), l.transport.config.Versions.GetRange().Min
	conn, socket, err := l.dialPeer(dialled.address)
	if err != nil {
		l.transport.failedDialCount.Add(1)
		l.peer.switchEndpoint(dialled)
	}
	l.peer.isPortClosed.Store(errors.Is(err, syscall.ECONNREFUSED))
	var certificateErr *tls.CertificateVerificationError
	if errors.Is(err, errRefused) || errors.As(err, &certificateErr) {
		l.peer.handleHandshakeError(l.transport.config.Logger, err)
	}

	l.mutex.Lock()
	l.conn, l.socket, l.announcedVersion = conn, socket, version
	if l.peer.endpoint.Load().address != dialled.address {
		l.resetLocked()
	}
	for _, payload := range l.waiting {
		if l.conn == nil || !l.writeLocked(payload) {
			break
		}
	}
	l.isDialling, l.waiting, l.waitingBytes = false, nil, 0
	l.nextDialTime = time.Now().Add(redialInterval)
	l.mutex.Unlock()

	if err == nil {
		defer l.transport.closeOnShutdown(socket)()
		l.watchConnection(conn)
	}
}

func (l *link) dialPeer(address string) (net.Conn, *socket.BacklogConn, error) {
	tcpConn, err := connectTCP(l.transport.ctx, address)
	if err != nil {
		return nil, nil, err
	}
	backlogConn := &socket.BacklogConn{Conn: socket.NewImpaired(tcpConn, l.transport.config.Impairment)}
	conn, err := l.transport.startSession(l.transport.ctx, backlogConn, l.peer.id, address, l.index.getHelloChannel(), nil)
	if err != nil {
		return nil, nil, err
	}
	return conn, backlogConn, nil
}

// watchConnection resets the link when the peer closes conn, so that the next message is
// not written into a dead connection, or when conn has been idle for a whole IdleTimeout.
func (l *link) watchConnection(conn net.Conn) {
	for isOpen := true; isOpen; {
		_ = conn.SetReadDeadline(time.Now().Add(l.transport.config.IdleTimeout))
		_, err := conn.Read(make([]byte, 1))
		l.mutex.Lock()
		if l.conn == conn {
			if errors.Is(err, os.ErrDeadlineExceeded) && l.isUsed {
				l.isUsed = false
			} else {
				l.resetLocked()
			}
		}
		isOpen = l.conn == conn
		l.mutex.Unlock()
	}
}
