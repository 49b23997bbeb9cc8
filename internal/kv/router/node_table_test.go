package router

import (
	"runtime"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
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
