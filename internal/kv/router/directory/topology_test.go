package directory

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// newIdleDirectory returns that of a client in region a, whose first node was node 1.
func newIdleDirectory(addresses ...string) *Directory {
	source := hlc.NewSystemSource()
	nodes := connection.NewPool(connection.Config{Time: source, PrefetchAddresses: func([]string) {}})
	nodes.SetHome(1, "a", nil)
	return New(Config{Time: source, Addresses: addresses, Nodes: nodes})
}

func TestOutdatedTopologyChangesOnlyTheAddressOfANodeThatIsDown(t *testing.T) {
	d := newIdleDirectory()
	newTopology := func(port string) *tidemarkv1.Topology {
		return &tidemarkv1.Topology{Nodes: []*tidemarkv1.Node{{Id: 1, Address: "a:" + port}, {Id: 2, Address: "b:" + port}}}
	}
	d.config.Nodes.ApplyTopology(newTopology("1"))
	d.config.Nodes.FindNode(2).MarkDown(meta.NewError(meta.CodeUnavailable, "connection refused"), 0)
	_ = d.applyResponse(&tidemarkv1.GetTopologyResponse{Topology: newTopology("2"), IsOutdated: true}, acceptOutdated)
	for nodeID, expected := range map[meta.NodeID]string{1: "a:1", 2: "b:2"} {
		if address := d.config.Nodes.FindNode(nodeID).GetLocation().Address; address != expected {
			t.Errorf("the address of node %d is %s, expected %s", nodeID, address, expected)
		}
	}
}

func TestConfiguredAddressInTheRegionPrecedesTheMembersOfOtherRegions(t *testing.T) {
	d := newIdleDirectory("a:1")
	d.config.Nodes.ApplyTopology(&tidemarkv1.Topology{Nodes: []*tidemarkv1.Node{
		{Id: 1, Region: "b", Address: "b:1", IsSystemMember: true}, {Id: 2, Region: "a", Address: "a:1"},
	}})
	if address := d.listTargets()[0].Location.Address; address != "a:1" {
		t.Errorf("the first target is %s, expected a:1", address)
	}
}

func TestNewGenerationRemovesTheNodesThatItLacks(t *testing.T) {
	d := newIdleDirectory()
	original, replacement := &tidemarkv1.Node{Id: 1, Address: "a:1"}, &tidemarkv1.Node{Id: 2, Address: "a:1", IsSystemMember: true}
	d.config.Nodes.ApplyTopology(&tidemarkv1.Topology{Generation: 1, Nodes: []*tidemarkv1.Node{original, replacement}})
	// Within a generation, a topology without the node is merely outdated.
	for index, expectedID := range []meta.NodeID{2, 1} {
		generation := uint32(index + 1)
		d.config.Nodes.ApplyTopology(&tidemarkv1.Topology{Generation: generation, Nodes: []*tidemarkv1.Node{original}})
		if nodeID := d.config.Nodes.GetLocalNodeID(); nodeID != expectedID {
			t.Errorf("in generation %d, the local node is %d, expected %d", generation, nodeID, expectedID)
		}
	}
	if targets := d.listTargets(); len(targets) > 0 {
		t.Errorf("the directory has the targets %+v, expected none", targets)
	}
}
