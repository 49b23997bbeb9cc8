package transport

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// Copies of a data directory share a node ID, so a peer's messages are taken from one process at a time.
// The process at the recorded address has priority, and then the one that is connected. Another is admitted only if they do not answer.

// probeTimeout is how long a machine that is switched off delays a node that has moved from it. Two probes fit in handshakeTimeout.
const probeTimeout = 1500 * time.Millisecond

// processID is a random, nonzero identifier of one Transport.
type processID uint64

// admitProcess makes the sender of h the process of its node, and registers conn, unless another process of that node answers.
func (t *Transport) admitProcess(h hello, conn net.Conn) error {
	if h.channel == probeChannel {
		return nil
	}
	p := t.getOrAddPeer(h.from)
	p.admissionMutex.Lock()
	defer p.admissionMutex.Unlock()
	for _, address := range p.listPriorAddresses(h) {
		if found := t.probeProcess(p.id, address); found != 0 && found != h.processID {
			return fmt.Errorf("another process runs as node %d at %s", p.id, address)
		}
	}
	p.setProcess(h)
	if index, isLink := findLinkIndex(h.channel); isLink {
		p.replaceIncoming(index, conn)
	}
	return nil
}

// listPriorAddresses returns the addresses at which a process would have priority over the sender of h.
func (p *peer) listPriorAddresses(h hello) (addresses []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if h.processID == p.processID {
		return nil
	}
	recorded := p.recordedEndpoint.address
	if recorded != "" && recorded != h.endpoint.address {
		addresses = append(addresses, recorded)
	}
	if p.isConnectedLocked() && (recorded != h.endpoint.address || recorded == p.processAddress) {
		addresses = append(addresses, p.processAddress)
	}
	return slices.Compact(addresses)
}

func (p *peer) isConnectedLocked() bool {
	return slices.ContainsFunc(p.incoming[:], func(conn net.Conn) bool { return conn != nil })
}

// setProcess directs the peer's traffic to the sender of h, and closes the connections of any other process.
func (p *peer) setProcess(h hello) {
	p.mutex.Lock()
	isNewProcess := p.processID != h.processID
	hasMoved := p.processID != 0 && p.processAddress != h.endpoint.address
	p.processID, p.processAddress = h.processID, h.endpoint.address
	p.mutex.Unlock()
	if previous := p.setAnnouncedEndpoint(h.endpoint); hasMoved || previous != nil && previous.address != h.endpoint.address && isNewProcess {
		p.closeConnections()
	} else if isNewProcess {
		for index := range linkCount {
			p.replaceIncoming(index, nil)
		}
	}
}

// probeProcess returns the process that answers as nodeID at address, or zero.
func (t *Transport) probeProcess(nodeID meta.NodeID, address string) processID {
	ctx, cancel := context.WithTimeout(t.ctx, probeTimeout+time.Duration(t.probeTimeoutExtension.Load()))
	defer cancel()
	tcpConn, err := connectTCP(ctx, address)
	if err != nil {
		return 0
	}
	impaired := socket.NewImpaired(tcpConn, t.config.Impairment)
	context.AfterFunc(ctx, func() { _ = impaired.Close() })
	conn, err := t.startSession(ctx, impaired, nodeID, address, probeChannel, nil)
	if err != nil {
		return 0
	}
	payload, _ := (&frameReader{reader: conn, limitBytes: maxHandshakeBytes}).readFrame()
	return wire.ReadInt[processID](wire.NewDecoder(payload))
}

// IsConnected reports whether a process of the node has an open connection to this one.
func (t *Transport) IsConnected(nodeID meta.NodeID) bool {
	p := t.findPeer(nodeID)
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isConnectedLocked()
}
