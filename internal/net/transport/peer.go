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
	mismatch     atomic.Pointer[versionMismatch]
	// isRelayed means that a tunnel has needed a relay, or has run out of time, since the last direct one.
	isRelayed atomic.Bool
	// isProbingRelays is true while probeRelays runs.
	isProbingRelays atomic.Bool
	links           [linkCount]link

	// admissionMutex serializes admitProcess.
	admissionMutex sync.Mutex

	mutex sync.Mutex
	// announcedEndpoint is that of the last hello or suggestion since the record changed. Both may be zero.
	recordedEndpoint, announcedEndpoint endpoint
	// processID is that of the admitted process, which has advertised processAddress, or zero.
	processID      processID
	processAddress string
	// incoming holds the open connections of that process.
	incoming      [linkCount]net.Conn
	tunnels       map[*tunnel]struct{}
	lastErrorText string
}

// setRecordedEndpoint disconnects a process at another address than a new record's.
func (p *peer) setRecordedEndpoint(recorded endpoint) {
	p.mutex.Lock()
	hasMoved := false
	if recorded != p.recordedEndpoint {
		p.recordedEndpoint, p.announcedEndpoint = recorded, endpoint{}
		if previous := p.endpoint.Swap(&recorded); previous != nil && previous.address != recorded.address {
			hasMoved, p.processID = true, 0
		}
	}
	p.mutex.Unlock()
	if hasMoved {
		p.closeConnections()
	}
}

// setAnnouncedEndpoint returns the endpoint that was in use, or nil.
func (p *peer) setAnnouncedEndpoint(announced endpoint) *endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.announcedEndpoint = announced
	return p.endpoint.Swap(&announced)
}

// switchEndpoint follows a failed dial. It alternates between the recorded and the announced endpoint,
// because the latter may be that of a moved node that is starting, or of a copy that has exited.
func (p *peer) switchEndpoint(dialled *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, other := range []endpoint{p.recordedEndpoint, p.announcedEndpoint} {
		if other.address != "" && other.address != dialled.address {
			p.endpoint.CompareAndSwap(dialled, &other)
		}
	}
}

func (p *peer) removeIncoming(index linkIndex, conn net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.incoming[index] == conn {
		p.incoming[index] = nil
	}
}

// replaceIncoming closes the link's previous connection, which a peer that lost power has never closed.
func (p *peer) replaceIncoming(index linkIndex, conn net.Conn) {
	p.mutex.Lock()
	previous := p.incoming[index]
	p.incoming[index] = conn
	p.mutex.Unlock()
	if previous != nil {
		_ = previous.Close()
	}
}

func (p *peer) closeConnections() {
	for index := range linkCount {
		p.links[index].resetConnection()
		p.replaceIncoming(index, nil)
	}
	p.closeTunnels()
}

// handleHandshakeError logs err unless that repeats the previous error.
func (p *peer) handleHandshakeError(logger *slog.Logger, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err.Error() != p.lastErrorText {
		p.lastErrorText = err.Error()
		logger.Warn("cannot connect to peer", "peer", p.id, "error", err)
	}
}
