package connection

import (
	"context"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// newTestPool returns the pool of a client that knows no node.
func newTestPool(t *testing.T) *Pool {
	t.Helper()
	lifetime, endLifetime := context.WithCancelCause(context.Background())
	t.Cleanup(func() { endLifetime(meta.NewError(meta.CodeUnavailable, "the client is closed")) })
	return NewPool(Config{
		Time: hlc.NewSystemSource(), Lifetime: lifetime, HandlePong: func(dataprotocol.Pong, hlc.Instant, hlc.Instant) {},
		RefreshTopology: func(hlc.Instant) {}, PrefetchAddresses: func([]string) {},
	})
}

// newGatewayPeer returns node 2, as the gateway of node 1 sees it.
func newGatewayPeer(t *testing.T, dial func(context.Context) (net.Conn, error)) *Node {
	t.Helper()
	t.Cleanup(func() { time.Sleep(time.Second) }) // The monitor must end before the bubble does.
	pool := newTestPool(t)
	pool.config.Dial = func(ctx context.Context, _ meta.NodeID, _, _ string) (net.Conn, error) { return dial(ctx) }
	pool.SetHome(1, "", &Gateway{})
	pool.ApplyTopology(&tidemarkv1.Topology{Nodes: []*tidemarkv1.Node{{Id: 2}}})
	return pool.FindNode(2)
}

func TestTopologyIsPublishedAfterItsNodes(t *testing.T) {
	// Applying this many nodes outlasts a time slice of the scheduler.
	const nodeCount = 100_000
	topology := &tidemarkv1.Topology{}
	for index := range uint32(nodeCount) {
		topology.Nodes = append(topology.Nodes, &tidemarkv1.Node{Id: index + 1})
	}
	pool := newTestPool(t)
	go pool.ApplyTopology(topology)
	for pool.GetTopology() == nil {
		runtime.Gosched()
	}
	if pool.FindNode(nodeCount) == nil {
		t.Errorf("the client has a topology with node %d, but cannot route to it", nodeCount)
	}
}
