package connection

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/routepolicy"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// Config connects a Pool to its client.
type Config struct {
	Time hlc.Source
	// Lifetime closes all connections when it ends. Its cause must be a *meta.Error, which their requests get.
	Lifetime context.Context
	// Token is a bearer token, or empty.
	Token string
	// Dial opens an authenticated byte stream. nodeID is zero for a configured address.
	Dial func(ctx context.Context, nodeID meta.NodeID, address, protocol string) (net.Conn, error)
	// HandlePong takes the cluster time of each pong. It may run under a connection's mutex.
	HandlePong func(pong dataprotocol.Pong, sentAt, now hlc.Instant)
	// RefreshTopology follows each probe of a node that is down, which may have a new address. It must not block.
	RefreshTopology func(now hlc.Instant)
	// PrefetchAddresses takes the addresses that a topology has added. It must not block.
	PrefetchAddresses func([]string)
}

// Gateway describes the node in which a client runs.
type Gateway struct {
	// Connect returns an in-process connection that speaks the data protocol.
	Connect func() net.Conn
	// OnUnresponsive, unless nil, precedes the dial that is to replace an unresponsive connection.
	OnUnresponsive func(meta.NodeID)
}

// Pool holds the nodes that a client knows, and its connections to them. It is safe for concurrent use once SetHome has returned.
type Pool struct {
	// Budget bounds the client's hedges and retries. The answers of the nodes refill it.
	Budget routepolicy.Budget

	config Config
	// homeNodeID is the gateway's node, or the one that has answered first. gateway is nil unless the client runs inside a node.
	homeNodeID meta.NodeID
	region     meta.Region
	gateway    *Gateway

	// waitingCounts counts the tickets that wait in the windows of all nodes.
	waitingCounts [classCount]atomic.Int64
	// overflowEndsAt is floodDuration after each of those counts has last exceeded maxWaitingCount, as an hlc.Instant.
	overflowEndsAt [classCount]atomic.Int64
	// failoverEndsAt is failoverDuration after the start of the latest Outage, as an hlc.Instant.
	failoverEndsAt atomic.Int64
	monitor        monitor
	gatherer       gatherer
	congestion     routepolicy.Congestion
	// shortestDial is the duration of a Go client's fastest dial in nanoseconds, or zero.
	shortestDial atomic.Int64
	// isHedgingForced is false except in tests.
	isHedgingForced atomic.Bool

	// byID is replaced, never modified. Nodes are never removed.
	byID     atomic.Pointer[map[meta.NodeID]*Node]
	topology atomic.Pointer[tidemarkv1.Topology]
	// byRegion holds the nodes of topology. It is replaced, never modified.
	byRegion atomic.Pointer[map[meta.Region][]*Node]
	// successorID is the node that has replaced the homeNodeID at its address, or zero.
	successorID atomic.Uint32

	mutex sync.Mutex
}

// NewPool returns a Pool without nodes.
func NewPool(config Config) *Pool {
	p := &Pool{config: config}
	p.monitor.pool = p
	p.byID.Store(&map[meta.NodeID]*Node{})
	p.byRegion.Store(&map[meta.Region][]*Node{})
	return p
}

// SetHome names the client's first node and its region, before the first topology.
// gateway is nil unless the client runs inside that node, from which it can then read without a topology.
func (p *Pool) SetHome(nodeID meta.NodeID, region meta.Region, gateway *Gateway) {
	if p.homeNodeID, p.region = nodeID, region; gateway != nil {
		p.gateway = gateway
		self := &Node{pool: p, ID: nodeID, IsInProcess: true}
		self.location.Store(&Location{Region: region, IsInRegion: true})
		p.byID.Store(&map[meta.NodeID]*Node{nodeID: self})
	}
}

// GetStopError returns the cause with which Config.Lifetime has ended.
func (p *Pool) GetStopError() *meta.Error {
	cause, _ := errors.AsType[*meta.Error](context.Cause(p.config.Lifetime))
	return cause
}

// FindNode returns nil for an unknown node.
func (p *Pool) FindNode(nodeID meta.NodeID) *Node { return (*p.byID.Load())[nodeID] }

// ListNodes returns all nodes in a random order.
func (p *Pool) ListNodes() []*Node { return slices.Collect(maps.Values(*p.byID.Load())) }

// ListRegionNodes returns the nodes of the client's region in the last topology. The caller must not change the result.
func (p *Pool) ListRegionNodes() []*Node { return p.getRegions()[p.region] }

func (p *Pool) getRegions() map[meta.Region][]*Node { return *p.byRegion.Load() }

// GetLocalNodeID returns the client's first node, or the one that has replaced it at its address.
func (p *Pool) GetLocalNodeID() meta.NodeID {
	return cmp.Or(meta.NodeID(p.successorID.Load()), p.homeNodeID)
}

// findSuccessorID returns the newest node at the address of the dialed one, or zero. A node with a new disk has a new ID.
func (p *Pool) findSuccessorID() (successorID meta.NodeID) {
	home := p.FindNode(p.homeNodeID)
	if home == nil || home.IsInProcess {
		return 0
	}
	for nodeID, other := range *p.byID.Load() {
		if known := other.location.Load(); !known.IsRemoved && known.Address == home.location.Load().Address {
			successorID = max(successorID, nodeID)
		}
	}
	return successorID
}

// KeepWorkingAddresses edits an outdated topology, so that it changes the address only of a node that is down.
func (p *Pool) KeepWorkingAddresses(topology *tidemarkv1.Topology) {
	for _, record := range topology.GetNodes() {
		if known := p.FindNode(meta.NodeID(record.GetId())); known != nil && known.outage.Load() == nil {
			record.Address = known.location.Load().Address
		}
	}
}

// ApplyTopology adds the nodes of topology and records changed addresses.
func (p *Pool) ApplyTopology(topology *tidemarkv1.Topology) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	roundTrips := apiconvert.DecodeRoundTrips(topology.GetSimulatedRoundTrips())
	byID, byRegion := maps.Clone(*p.byID.Load()), map[meta.Region][]*Node{}
	if topology.GetGeneration() > p.topology.Load().GetGeneration() {
		removeUnlistedNodes(byID, topology)
	}
	var newAddresses []string
	for _, record := range topology.GetNodes() {
		nodeID, region := meta.NodeID(record.GetId()), meta.Region(record.GetRegion())
		if byID[nodeID] == nil {
			byID[nodeID] = &Node{pool: p, ID: nodeID}
		}
		previous := byID[nodeID].location.Swap(&Location{
			Region:             region,
			Address:            record.GetAddress(),
			IsInRegion:         region == p.region,
			IsSystemMember:     record.GetIsSystemMember(),
			IsRemoved:          record.GetMembership() == tidemarkv1.Membership_MEMBERSHIP_REMOVED,
			SimulatedRoundTrip: roundTrips.GetDuration(p.region, region),
		})
		if previous != nil && previous.Address != record.GetAddress() && !byID[nodeID].IsInProcess {
			p.ReplaceConnections(nodeID)
		}
		if known := byID[nodeID].location.Load(); !known.IsRemoved && (previous == nil || previous.Address != known.Address) {
			newAddresses = append(newAddresses, known.Address)
		}
		byRegion[region] = append(byRegion[region], byID[nodeID])
	}
	p.config.PrefetchAddresses(newAddresses)
	p.byID.Store(&byID)
	p.byRegion.Store(&byRegion)
	p.successorID.Store(uint32(p.findSuccessorID()))
	// A call that sees the topology must also find its nodes.
	p.topology.Store(topology)
}

// removeUnlistedNodes takes the first topology of a cluster generation. After a restore, it lacks the nodes that joined after the copies were taken.
func removeUnlistedNodes(byID map[meta.NodeID]*Node, topology *tidemarkv1.Topology) {
	unlisted := maps.Clone(byID)
	for _, record := range topology.GetNodes() {
		delete(unlisted, meta.NodeID(record.GetId()))
	}
	for _, member := range unlisted {
		removed := *member.location.Load()
		removed.IsRemoved, removed.IsSystemMember = true, false
		member.location.Store(&removed)
	}
}

// GetTopology returns the argument of the last ApplyTopology, or nil.
func (p *Pool) GetTopology() *tidemarkv1.Topology { return p.topology.Load() }
