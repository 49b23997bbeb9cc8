package router

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// nodeTable holds the nodes that the client knows. Readers take no lock.
type nodeTable struct {
	client *Client
	// byID is replaced, never modified. Nodes are never removed.
	byID     atomic.Pointer[map[NodeID]*node]
	topology atomic.Pointer[tidemarkv1.Topology]
	// byRegion holds the nodes of topology. It is replaced, never modified.
	byRegion atomic.Pointer[map[Region][]*node]
	// successorID is the node that has replaced the client's homeNodeID at its address, or zero.
	successorID atomic.Uint32

	mutex sync.Mutex
}

func (t *nodeTable) initializeTable(client *Client) {
	t.client = client
	t.byID.Store(&map[NodeID]*node{})
	t.byRegion.Store(&map[Region][]*node{})
}

// addGatewayNode lets a gateway read from its own node without a topology.
func (t *nodeTable) addGatewayNode() {
	self := &node{client: t.client, id: t.client.homeNodeID, isInProcess: true}
	self.location.Store(&location{region: t.client.config.Region, isInRegion: true})
	t.byID.Store(&map[NodeID]*node{self.id: self})
}

// findNode returns nil for an unknown node.
func (t *nodeTable) findNode(nodeID NodeID) *node { return (*t.byID.Load())[nodeID] }

func (t *nodeTable) getAll() []*node { return slices.Collect(maps.Values(*t.byID.Load())) }

func (t *nodeTable) getRegions() map[Region][]*node { return *t.byRegion.Load() }

// getLocalNodeID returns the node of RouteLocal.
func (t *nodeTable) getLocalNodeID() NodeID {
	return cmp.Or(NodeID(t.successorID.Load()), t.client.homeNodeID)
}

// findSuccessorID returns the newest node at the address of the dialed one, or zero. A node with a new disk has a new ID.
func (t *nodeTable) findSuccessorID() (successorID NodeID) {
	home := t.findNode(t.client.homeNodeID)
	if home == nil || home.isInProcess {
		return 0
	}
	for nodeID, other := range *t.byID.Load() {
		if known := other.location.Load(); !known.isRemoved && known.address == home.location.Load().address {
			successorID = max(successorID, nodeID)
		}
	}
	return successorID
}

// keepWorkingAddresses edits an outdated topology, so that it changes the address only of a node that is down.
func (t *nodeTable) keepWorkingAddresses(topology *tidemarkv1.Topology) {
	for _, record := range topology.GetNodes() {
		if known := t.findNode(NodeID(record.GetId())); known != nil && known.outage.Load() == nil {
			record.Address = known.location.Load().address
		}
	}
}

// applyTopology adds the nodes of topology and records changed addresses.
func (t *nodeTable) applyTopology(topology *tidemarkv1.Topology) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	roundTrips := apiconvert.DecodeRoundTrips(topology.GetSimulatedRoundTrips())
	byID, byRegion := maps.Clone(*t.byID.Load()), map[Region][]*node{}
	if topology.GetGeneration() > t.topology.Load().GetGeneration() {
		removeUnlistedNodes(byID, topology)
	}
	var newAddresses []string
	for _, record := range topology.GetNodes() {
		nodeID, region := NodeID(record.GetId()), Region(record.GetRegion())
		if byID[nodeID] == nil {
			byID[nodeID] = &node{client: t.client, id: nodeID}
		}
		previous := byID[nodeID].location.Swap(&location{
			region:             region,
			address:            record.GetAddress(),
			isInRegion:         region == t.client.config.Region,
			isSystemMember:     record.GetIsSystemMember(),
			isRemoved:          record.GetMembership() == tidemarkv1.Membership_MEMBERSHIP_REMOVED,
			simulatedRoundTrip: roundTrips.GetDuration(t.client.config.Region, region),
		})
		if previous != nil && previous.address != record.GetAddress() && !byID[nodeID].isInProcess {
			t.client.ReplaceConnections(nodeID)
		}
		if known := byID[nodeID].location.Load(); !known.isRemoved && (previous == nil || previous.address != known.address) {
			newAddresses = append(newAddresses, known.address)
		}
		byRegion[region] = append(byRegion[region], byID[nodeID])
	}
	t.client.prefetchAddresses(newAddresses)
	t.byID.Store(&byID)
	t.byRegion.Store(&byRegion)
	t.successorID.Store(uint32(t.findSuccessorID()))
	// A call that sees the topology must also find its nodes.
	t.topology.Store(topology)
}

// removeUnlistedNodes takes the first topology of a cluster generation. After a restore, it lacks the nodes that joined after the copies were taken.
func removeUnlistedNodes(byID map[NodeID]*node, topology *tidemarkv1.Topology) {
	unlisted := maps.Clone(byID)
	for _, record := range topology.GetNodes() {
		delete(unlisted, NodeID(record.GetId()))
	}
	for _, member := range unlisted {
		removed := *member.location.Load()
		removed.isRemoved, removed.isSystemMember = true, false
		member.location.Store(&removed)
	}
}

// GetTopology implements client.Client.GetTopology.
func (c *Client) GetTopology() *tidemarkv1.Topology { return c.nodes.topology.Load() }
