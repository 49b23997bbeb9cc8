package fakecluster

import (
	"context"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// SetActiveVersion changes the cluster version in later topologies, which is clusterversion.Latest at first.
func (c *Cluster) SetActiveVersion(version clusterversion.Version) {
	c.activeVersion.Store(uint32(version))
}

// directory is one node's Directory service.
type directory struct {
	tidemarkv1.UnimplementedDirectoryServer
	node *Node
}

// FreezeTopology keeps later changes of nodes out of the node's topology, which it reports as outdated.
func (n *Node) FreezeTopology() {
	response, _ := directory{node: n}.GetTopology(context.Background(), nil)
	response.IsOutdated = true
	n.frozenTopology.Store(response)
}

func (d directory) GetTopology(context.Context, *tidemarkv1.GetTopologyRequest) (*tidemarkv1.GetTopologyResponse, error) {
	if frozen := d.node.frozenTopology.Load(); frozen != nil {
		return proto.CloneOf(frozen), nil
	}
	topology := &tidemarkv1.Topology{
		ClusterId: d.node.cluster.id, NodeId: uint32(d.node.id), Clock: int64(d.node.time.ReadWall()),
		SimulatedRoundTrips: apiconvert.EncodeRoundTrips(d.node.cluster.config.RoundTrips),
		ClusterVersion:      d.node.cluster.activeVersion.Load(),
	}
	topology.AgeClock = topology.GetClock()
	for _, node := range d.node.cluster.nodes {
		if node.isUnlisted.Load() {
			continue
		}
		record := meta.NodeRecord{ID: node.id, Region: node.region, Address: node.GetAddress(), IsSystemMember: node.isSystemMember.Load()}
		if node.isRemoved.Load() {
			record.Membership = meta.MembershipRemoved
		}
		topology.Nodes = append(topology.Nodes, apiconvert.EncodeNode(record))
	}
	return &tidemarkv1.GetTopologyResponse{Topology: topology}, nil
}

func (d directory) ListRanges(_ context.Context, request *tidemarkv1.ListRangesRequest) (*tidemarkv1.ListRangesResponse, error) {
	c := d.node.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	d.node.pageCount.Add(1)
	ranges, isFrozen := c.frozenDirectories[d.node.id]
	if !isFrozen {
		ranges = c.ranges
	}
	ranges = ranges[findRangeIndex(ranges, request.GetStartKey()):]
	response := &tidemarkv1.ListRangesResponse{IsOutdated: isFrozen}
	for _, info := range ranges[:min(len(ranges), int(request.GetLimit()))] {
		response.Ranges = append(response.Ranges, apiconvert.EncodeRange(info))
	}
	return response, nil
}

func (d directory) CreateHold(_ context.Context, request *tidemarkv1.CreateHoldRequest) (*tidemarkv1.CreateHoldResponse, error) {
	c, id := d.node.cluster, rand.Uint64()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.holds[id] = hlc.Timestamp(request.GetTimestamp())
	return &tidemarkv1.CreateHoldResponse{Hold: &tidemarkv1.Hold{Id: id}}, nil
}

func (d directory) RenewHold(_ context.Context, request *tidemarkv1.RenewHoldRequest) (*tidemarkv1.RenewHoldResponse, error) {
	return &tidemarkv1.RenewHoldResponse{Hold: &tidemarkv1.Hold{Id: request.GetHoldId()}}, nil // No hold expires here.
}

func (d directory) ReleaseHold(_ context.Context, request *tidemarkv1.ReleaseHoldRequest) (*tidemarkv1.ReleaseHoldResponse, error) {
	c := d.node.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.holds, request.GetHoldId())
	return &tidemarkv1.ReleaseHoldResponse{}, nil
}
