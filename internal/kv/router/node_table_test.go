package router

import (
	"runtime"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/retrypolicy"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestTopologyIsPublishedAfterItsNodes(t *testing.T) {
	// Applying this many nodes outlasts a time slice of the scheduler.
	const nodeCount = 100_000
	topology := &tidemarkv1.Topology{}
	for index := range uint32(nodeCount) {
		topology.Nodes = append(topology.Nodes, &tidemarkv1.Node{Id: index + 1})
	}
	client := newClient(Config{}, hlc.NewSystemSource())
	go client.nodes.applyTopology(topology)
	for client.GetTopology() == nil {
		runtime.Gosched()
	}
	if client.nodes.findNode(nodeCount) == nil {
		t.Errorf("the client has a topology with node %d, but cannot route to it", nodeCount)
	}
}

func TestRouteLocalFollowsTheAddressOfAReplacedNode(t *testing.T) {
	client := newClient(Config{}, hlc.NewSystemSource())
	client.homeNodeID = 1
	client.nodes.applyTopology(&tidemarkv1.Topology{Nodes: []*tidemarkv1.Node{{Id: 1, Address: "a:1"}, {Id: 2, Address: "a:1"}, {Id: 3, Address: "b:1"}}})
	read := call{client: client, callPolicy: callPolicy{Policy: retrypolicy.Policy{Route: RouteLocal}}}
	if nodeID := read.chooseTarget(client.time.ReadMonotonic()).id; nodeID != 2 {
		t.Errorf("RouteLocal asks node %d, expected 2", nodeID)
	}
}

func TestOutdatedTopologyChangesOnlyTheAddressOfANodeThatIsDown(t *testing.T) {
	client := newClient(Config{}, hlc.NewSystemSource())
	newTopology := func(port string) *tidemarkv1.Topology {
		return &tidemarkv1.Topology{Nodes: []*tidemarkv1.Node{{Id: 1, Address: "a:" + port}, {Id: 2, Address: "b:" + port}}}
	}
	client.nodes.applyTopology(newTopology("1"))
	client.nodes.findNode(2).markDown(errNodeStalled, 0)
	_ = client.directory.applyResponse(&tidemarkv1.GetTopologyResponse{Topology: newTopology("2"), IsOutdated: true}, acceptOutdated)
	for nodeID, expected := range map[NodeID]string{1: "a:1", 2: "b:2"} {
		if address := client.nodes.findNode(nodeID).location.Load().address; address != expected {
			t.Errorf("the address of node %d is %s, expected %s", nodeID, address, expected)
		}
	}
}

func TestConfiguredAddressInTheRegionPrecedesTheMembersOfOtherRegions(t *testing.T) {
	client := newClient(Config{Region: "a", Addresses: []string{"a:1"}}, hlc.NewSystemSource())
	client.nodes.applyTopology(&tidemarkv1.Topology{Nodes: []*tidemarkv1.Node{
		{Id: 1, Region: "b", Address: "b:1", IsSystemMember: true}, {Id: 2, Region: "a", Address: "a:1"},
	}})
	if address := client.directory.listTargets()[0].location.address; address != "a:1" {
		t.Errorf("the first target is %s, expected a:1", address)
	}
}

func TestNewGenerationRemovesTheNodesThatItLacks(t *testing.T) {
	client := newClient(Config{}, hlc.NewSystemSource())
	client.homeNodeID = 1
	original, replacement := &tidemarkv1.Node{Id: 1, Address: "a:1"}, &tidemarkv1.Node{Id: 2, Address: "a:1", IsSystemMember: true}
	client.nodes.applyTopology(&tidemarkv1.Topology{Generation: 1, Nodes: []*tidemarkv1.Node{original, replacement}})
	// Within a generation, a topology without the node is merely outdated.
	for index, expectedID := range []NodeID{2, 1} {
		generation := uint32(index + 1)
		client.nodes.applyTopology(&tidemarkv1.Topology{Generation: generation, Nodes: []*tidemarkv1.Node{original}})
		if nodeID := client.nodes.getLocalNodeID(); nodeID != expectedID {
			t.Errorf("in generation %d, the local node is %d, expected %d", generation, nodeID, expectedID)
		}
	}
	if targets := client.directory.listTargets(); len(targets) > 0 {
		t.Errorf("the directory has the targets %+v, expected none", targets)
	}
}
