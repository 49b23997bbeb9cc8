// Package fakecluster is test support: nodes with the real data service on loopback sockets, over one in-memory
// database without replication. A test decides where ranges and leases are, how far each node has closed,
// and how nodes fail.
package fakecluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// Config describes a cluster.
type Config struct {
	// Regions has the region of each node. Node IDs count from 1. The first three nodes are system members,
	// and hold all replicas at first. Node 1 holds all leases.
	Regions    []meta.Region
	SplitKeys  []string
	RoundTrips socket.RoundTrips
	// MaxPendingBytes is that of each data service.
	MaxPendingBytes int
	// IsInMemory replaces the sockets, so that the cluster can run on the virtual time of testing/synctest. Only Cluster.Dial reaches it.
	IsInMemory bool
	// WrapAccepted and WrapDialed, unless nil, wrap the connections of the nodes and the in-memory ones of Cluster.Dial.
	WrapAccepted, WrapDialed func(net.Conn) net.Conn
}

// ThreeRegions is the usual value of Config.Regions.
var ThreeRegions = []meta.Region{"us-east", "us-west", "eu-west"}

// Cluster is safe for concurrent use.
type Cluster struct {
	// id is unique, because a node of a parallel test can reuse the port of a killed one.
	id      string
	config  Config
	nodes   []*Node
	network network
	// activeVersion is a clusterversion.Version.
	activeVersion atomic.Uint32

	mutex sync.Mutex
	// ranges partitions the keyspace. frozenDirectories is what the system members that it lists report instead.
	ranges            []meta.RangeInfo
	frozenDirectories map[meta.NodeID][]meta.RangeInfo
	startKeys         map[meta.RangeID][]byte
	// floors is, for each range, the highest timestamp that was written or read.
	lowerBounds map[meta.RangeID]hlc.Timestamp
	threshold   hlc.Timestamp
	// keys is sorted, and lists the keys of versions.
	keys     []string
	versions map[string][]version
	results  map[writeIdentity]writeResult
	holds    map[uint64]hlc.Timestamp
}

// Start starts a cluster, which the caller must close. It panics if it cannot listen on loopback.
func Start(config Config) *Cluster {
	c := &Cluster{
		id: rand.Text(), config: config, lowerBounds: map[meta.RangeID]hlc.Timestamp{}, versions: map[string][]version{},
		results: map[writeIdentity]writeResult{}, holds: map[uint64]hlc.Timestamp{}, startKeys: map[meta.RangeID][]byte{},
	}
	c.SetActiveVersion(clusterversion.Latest)
	c.network.isInMemory = config.IsInMemory
	first := &meta.Descriptor{RangeID: 1, Version: 1}
	for i, region := range config.Regions {
		c.nodes = append(c.nodes, newNode(c, meta.NodeID(i+1), region))
		if i < 3 {
			c.nodes[i].SetSystemMember(true)
			first.Replicas = append(first.Replicas, meta.Replica{NodeID: meta.NodeID(i + 1)})
		}
	}
	c.ranges = []meta.RangeInfo{{Descriptor: first, Leaseholder: 1, LeaseSequence: 1}}
	for _, key := range config.SplitKeys {
		c.Split(key)
	}
	for _, node := range c.nodes {
		node.Start()
	}
	return c
}

// StartWithHedgingGateway is Start with one more node, in the region of node 3. That node has no replica,
// so its gateway forwards every read, and it hedges each follower read at once. Regions defaults to ThreeRegions.
func StartWithHedgingGateway(config Config) (*Cluster, *Node) {
	if config.Regions == nil {
		config.Regions = ThreeRegions
	}
	config.Regions = append(slices.Clone(config.Regions), config.Regions[2])
	c := Start(config)
	added := c.nodes[len(c.nodes)-1]
	added.GetGateway().ForceHedging()
	return c, added
}

// Close stops all nodes.
func (c *Cluster) Close() {
	for _, node := range c.nodes {
		node.Kill()
	}
}

// GetNode returns a node by its ID.
func (c *Cluster) GetNode(nodeID meta.NodeID) *Node { return c.nodes[nodeID-1] }

// Dial returns a client in the region of a node, which is also the node of router.RouteLocal.
func (c *Cluster) Dial(nodeID meta.NodeID) (*router.Client, error) {
	return c.DialWithConfig(router.Config{Addresses: []string{c.GetNode(nodeID).GetAddress()}})
}

// DialWithConfig is DialContext with a timeout of one minute.
func (c *Cluster) DialWithConfig(config router.Config) (*router.Client, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return c.DialContext(ctx, config)
}

// DialContext is router.Dial on the cluster's network.
func (c *Cluster) DialContext(ctx context.Context, config router.Config) (*router.Client, error) {
	if c.config.IsInMemory {
		return router.DialWithDialer(ctx, config, func(ctx context.Context, address string, _ *tls.Config, _ string) (net.Conn, error) {
			conn, err := c.network.dialAddress(ctx, address)
			if err == nil && c.config.WrapDialed != nil {
				conn = c.config.WrapDialed(conn)
			}
			return conn, err
		})
	}
	return router.Dial(ctx, config)
}

// Split starts a new range at key.
func (c *Cluster) Split(key string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := findRangeIndex(c.ranges, []byte(key))
	left, right := c.ranges[index], c.ranges[index]
	left.Descriptor, right.Descriptor = left.Descriptor.CloneNextVersion(), left.Descriptor.CloneNextVersion()
	left.Descriptor.Span.End, right.Descriptor.Span.Start = []byte(key), []byte(key)
	right.Descriptor.RangeID = meta.RangeID(len(c.startKeys) + 2) // startKeys has every range but the first, merged or not.
	c.startKeys[right.Descriptor.RangeID] = []byte(key)
	c.lowerBounds[right.Descriptor.RangeID] = c.lowerBounds[left.Descriptor.RangeID]
	c.ranges = slices.Replace(c.ranges, index, index+1, left, right)
}

// Merge joins the range that starts at key to the preceding one.
func (c *Cluster) Merge(key string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := findRangeIndex(c.ranges, []byte(key))
	merged, right := c.ranges[index-1], c.ranges[index].Descriptor
	merged.Descriptor = merged.Descriptor.CloneNextVersion()
	merged.Descriptor.Version, merged.Descriptor.Span.End = max(merged.Descriptor.Version, right.Version+1), right.Span.End
	c.lowerBounds[merged.Descriptor.RangeID] = max(c.lowerBounds[merged.Descriptor.RangeID], c.lowerBounds[right.RangeID])
	c.ranges = slices.Replace(c.ranges, index-1, index+1, merged)
}

// MoveLease gives the lease of the range of key to a node.
func (c *Cluster) MoveLease(key string, nodeID meta.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	info := &c.ranges[findRangeIndex(c.ranges, []byte(key))]
	info.Leaseholder = nodeID
	info.LeaseSequence++
}

// SetDegradedNodes makes all nodes tell their clients that these are giving up their leases.
func (c *Cluster) SetDegradedNodes(nodeIDs ...meta.NodeID) {
	for _, node := range c.nodes {
		node.GetService().SetDegradedNodes(nodeIDs)
	}
}

// MoveReplicas replaces the replicas of the range of key.
func (c *Cluster) MoveReplicas(key string, nodeIDs ...meta.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	info := &c.ranges[findRangeIndex(c.ranges, []byte(key))]
	info.Descriptor = info.Descriptor.CloneNextVersion()
	info.Descriptor.Replicas = nil
	for _, nodeID := range nodeIDs {
		info.Descriptor.Replicas = append(info.Descriptor.Replicas, meta.Replica{NodeID: nodeID})
	}
}

// SaveRanges returns a function that undoes all later changes of ranges, as a restore of every node does.
func (c *Cluster) SaveRanges() (restoreRanges func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	saved := slices.Clone(c.ranges)
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.ranges = saved
	}
}

// FreezeDirectory keeps later changes of ranges out of the directories of nodeIDs, which report them as outdated.
func (c *Cluster) FreezeDirectory(nodeIDs ...meta.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.frozenDirectories = map[meta.NodeID][]meta.RangeInfo{}
	for _, nodeID := range nodeIDs {
		c.frozenDirectories[nodeID] = slices.Clone(c.ranges)
	}
}

// CollectHistory makes reads below threshold fail.
func (c *Cluster) CollectHistory(threshold hlc.Timestamp) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.threshold = threshold
	for _, held := range c.holds {
		c.threshold = min(c.threshold, held)
	}
}

// Load stores a version directly, an hour in the past.
func (c *Cluster) Load(key, value string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addVersionLocked(key, version{value: []byte(value), timestamp: hlc.FromTime(time.Now().Add(-time.Hour))})
}

// CountVersions returns how many writes to key have taken effect.
func (c *Cluster) CountVersions(key string) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.versions[key])
}

func findRangeIndex(ranges []meta.RangeInfo, key []byte) int {
	index, isStart := slices.BinarySearchFunc(ranges, key, func(info meta.RangeInfo, key []byte) int {
		return bytes.Compare(info.Descriptor.Span.Start, key)
	})
	if isStart {
		return index
	}
	return index - 1
}

// AddNonVoters adds a non-voter of the range of key on each node.
func (c *Cluster) AddNonVoters(key string, nodeIDs ...meta.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	info := &c.ranges[findRangeIndex(c.ranges, []byte(key))]
	info.Descriptor = info.Descriptor.CloneNextVersion()
	for _, nodeID := range nodeIDs {
		info.Descriptor.Replicas = append(info.Descriptor.Replicas, meta.Replica{NodeID: nodeID, Role: meta.RoleNonVoter})
	}
}
