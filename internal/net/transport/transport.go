package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/net/tickloop"
)

// Config describes the local node and the transport's limits.
type Config struct {
	ClusterID string
	// Generation must match on both ends of a connection. OnNewerGeneration, if set, is called when a peer refuses one for its own higher one.
	Generation        meta.ClusterGeneration
	OnNewerGeneration func(meta.ClusterGeneration)
	NodeID            meta.NodeID
	Region            meta.Region
	// Versions decides which peers are compatible, and learns of a finalization from them. Nil means a volatile tracker.
	Versions *clusterversion.Tracker
	// Address is where other nodes reach this one.
	Address string
	// TLS is used for dialling. Nil means plain TCP.
	TLS        *tls.Config
	RoundTrips socket.RoundTrips
	// Impairment applies to the connections that this node opens. It is nil without fault injection.
	Impairment socket.Impairment
	// Loops, unless nil, may poll the replication from distant peers.
	Loops *tickloop.Pool
	// BacklogBytes bounds the unsent bytes of each (peer, channel) pair. One message may exceed it.
	BacklogBytes int
	// CatchUpBytes extends BacklogBytes for the ChannelRaft of one peer at a time. A follower that returns is sent all the entries
	// that its leaders have retained at once, and after an overflow it would be sent them again.
	CatchUpBytes int
	// IdleTimeout closes a connection after one to two such periods without a message.
	IdleTimeout time.Duration
	Registerer  prometheus.Registerer
	Logger      *slog.Logger
}

// Transport implements meta.Network. It is safe for concurrent use.
type Transport struct {
	// catchUpSocket is the last connection that has used Config.CatchUpBytes, or nil.
	catchUpSocket atomic.Pointer[socket.BacklogConn]
	// backlogBytes is the current value of Config.BacklogBytes.
	backlogBytes atomic.Int64

	config    Config
	processID processID
	ctx       context.Context
	cancel    context.CancelFunc
	metrics   *metrics
	receivers [meta.ChannelCount]Receiver
	// delayQueues has the regions with a simulated delay. It is constant.
	delayQueues map[meta.Region]*delayQueue

	failedDialCount atomic.Uint64
	// probeTimeoutExtension is in nanoseconds, and is zero except in tests.
	probeTimeoutExtension atomic.Int64
	// systemRequesterCount is the number of accepted connections of meta.ChannelSystemRequest.
	systemRequesterCount atomic.Int64
	poller               socket.BatchPoller

	mutex sync.RWMutex
	peers map[meta.NodeID]*peer
}

// New returns a transport that knows no peer yet.
func New(config Config) *Transport {
	config.Versions = cmp.Or(config.Versions, clusterversion.NewVolatileTracker())
	t := &Transport{
		config:      config,
		processID:   processID(rand.Uint64() | 1),
		metrics:     newMetrics(config.Registerer),
		delayQueues: make(map[meta.Region]*delayQueue),
		peers:       make(map[meta.NodeID]*peer),
	}
	t.SetBacklogBytes(config.BacklogBytes)
	t.ctx, t.cancel = context.WithCancel(context.Background())
	for _, pair := range config.RoundTrips {
		for _, region := range []meta.Region{pair.RegionA, pair.RegionB} {
			if roundTrip := config.RoundTrips.GetDuration(config.Region, region); roundTrip > 0 && t.delayQueues[region] == nil {
				t.delayQueues[region] = startDelayQueue(t.ctx, roundTrip/2)
			}
		}
	}
	return t
}

// SetBacklogBytes replaces Config.BacklogBytes.
func (t *Transport) SetBacklogBytes(byteCount int) { t.backlogBytes.Store(int64(byteCount)) }

func (t *Transport) getBacklogLimit() int { return int(t.backlogBytes.Load()) }

// SetReceiver must be called for every channel before the first Send to this node or ServeConnection.
func (t *Transport) SetReceiver(channel meta.Channel, receiver Receiver) {
	t.receivers[channel] = receiver
}

// UpdateNode records where a node runs.
func (t *Transport) UpdateNode(record meta.NodeRecord) {
	if record.ID != t.config.NodeID {
		t.getOrAddPeer(record.ID).setRecordedEndpoint(endpoint{address: record.Address, region: record.Region})
	}
}

// SuggestAddress overrides a node's address until its record changes or the node itself connects.
func (t *Transport) SuggestAddress(record meta.NodeRecord) {
	if record.ID != t.config.NodeID {
		t.getOrAddPeer(record.ID).setAnnouncedEndpoint(endpoint{address: record.Address, region: record.Region})
	}
}

// FindAddress returns the address at which a node is dialed, or "" for this node and for an unknown one.
func (t *Transport) FindAddress(nodeID meta.NodeID) string {
	if p := t.findPeer(nodeID); p != nil {
		return p.endpoint.Load().address
	}
	return ""
}

// Send implements meta.Network. A message to a node whose address is unknown is dropped.
func (t *Transport) Send(to meta.NodeID, channel meta.Channel, payload []byte) {
	if to == t.config.NodeID {
		t.receivers[channel].Deliver(to, channel, payload)
		return
	}
	recipient := t.findPeer(to)
	if recipient == nil {
		return
	}
	if queue := t.delayQueues[recipient.endpoint.Load().region]; queue != nil {
		queue.addMessage(&recipient.links[channel], payload)
	} else {
		recipient.links[channel].sendPayload(payload)
	}
}

// IsPortClosed reports whether the node's host refused the last connection, which suggests that its process has ended.
func (t *Transport) IsPortClosed(nodeID meta.NodeID) bool {
	p := t.findPeer(nodeID)
	return p != nil && p.isPortClosed.Load()
}

// CountFailedDials returns the number of attempts to connect to a peer that have failed.
func (t *Transport) CountFailedDials() uint64 { return t.failedDialCount.Load() }

// SetBlockedNodes silently drops all traffic to the nodes in outgoing and from the nodes in incoming.
// It replaces the previous lists.
func (t *Transport) SetBlockedNodes(outgoing, incoming []meta.NodeID) {
	for _, nodeID := range slices.Concat(outgoing, incoming) {
		t.getOrAddPeer(nodeID)
	}
	for _, p := range t.listPeers() {
		isOutgoingBlocked, isIncomingBlocked := slices.Contains(outgoing, p.id), slices.Contains(incoming, p.id)
		wasOutgoingBlocked, wasIncomingBlocked := p.isOutgoingBlocked.Swap(isOutgoingBlocked), p.isIncomingBlocked.Swap(isIncomingBlocked)
		if (wasOutgoingBlocked || wasIncomingBlocked) && !isOutgoingBlocked && !isIncomingBlocked {
			p.closeTunnels()
		}
	}
}

// DropConnections closes all connections to and from other nodes, and discards what is in flight.
func (t *Transport) DropConnections() {
	for _, queue := range t.delayQueues {
		queue.dropMessages()
	}
	for _, p := range t.listPeers() {
		p.closeConnections()
	}
}

// Close ends all connections. Later messages to other nodes are dropped.
func (t *Transport) Close() {
	t.cancel()
	for _, p := range t.listPeers() {
		p.closeTunnels()
	}
}

// closeOnShutdown makes Close close conn, until the result is called.
func (t *Transport) closeOnShutdown(conn io.Closer) (cancel func() bool) {
	return context.AfterFunc(t.ctx, func() { _ = conn.Close() })
}

// findPeer returns nil unless the node's endpoint is known.
func (t *Transport) findPeer(nodeID meta.NodeID) *peer {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if p := t.peers[nodeID]; p != nil && p.endpoint.Load() != nil {
		return p
	}
	return nil
}

func (t *Transport) getOrAddPeer(nodeID meta.NodeID) *peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[nodeID]
	if p == nil {
		p = &peer{id: nodeID}
		for index := range linkCount {
			p.links[index] = link{transport: t, peer: p, index: index, channel: index.getChannel()}
		}
		t.peers[nodeID] = p
	}
	return p
}

func (t *Transport) listPeers() []*peer {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Values(t.peers))
}
