package localcluster

import (
	"net"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func newTestPool(t *testing.T) *portPool {
	t.Helper()
	pool := newPortPool(false, 0)
	t.Cleanup(func() { _ = pool.Close() })
	return pool
}

func allocateLayout(t *testing.T, pool *portPool, nodes []nodeLayout) []nodeLayout {
	t.Helper()
	allocated := layout{Nodes: slices.Clone(nodes)}
	testkit.RequireNoError(t, allocated.assignPorts(pool))
	return allocated.Nodes
}

func TestPoolsShareNoPort(t *testing.T) {
	first, second := newTestPool(t), newTestPool(t)
	second.firstBlock = first.firstBlock
	firstNodes := allocateLayout(t, first, make([]nodeLayout, 450))
	// No node listens, so only the reservations keep the second pool from the ports that it asks for.
	isUsed := map[string]bool{}
	for _, node := range append(allocateLayout(t, second, firstNodes[:150]), firstNodes...) {
		for _, address := range []string{node.Port.getAddress(), node.Port.getHTTPAddress()} {
			if isUsed[address] {
				t.Fatalf("%s was assigned twice", address)
			}
			isUsed[address] = true
		}
	}
}

func TestReopenedLayoutKeepsItsFreePorts(t *testing.T) {
	pool := newTestPool(t)
	previous := allocateLayout(t, pool, make([]nodeLayout, 3))
	listener, err := net.Listen("tcp", previous[0].Port.getHTTPAddress())
	testkit.RequireNoError(t, err)
	defer listener.Close()
	pool.assigned = nil // The reservation stays, so that no concurrent test takes the block.
	if reopened := allocateLayout(t, pool, previous); slices.Contains(previous, reopened[0]) || !slices.Equal(reopened[1:], previous[1:]) {
		t.Errorf("got %v after %v, expected a new port for only the first node", reopened, previous)
	}
}

func TestBlocksStayBelowTheEphemeralPorts(t *testing.T) {
	for portRange, expected := range map[string]int{"32768\t60999\n": maxBlockCount, "16384\t32767\n": 44, "1024\t65535\n": maxBlockCount, "": maxBlockCount} {
		if count := countBlocks(portRange); count != expected {
			t.Errorf("the ephemeral ports %q leave %d blocks, expected %d", portRange, count, expected)
		}
	}
}

func TestBasePortIsUsedOrRefused(t *testing.T) {
	// The first pool reserves a block of free ports for the others.
	reserving := newPortPool(false, 0)
	defer reserving.Close()
	first, err := reserving.allocatePort()
	testkit.RequireNoError(t, err)
	pool := newPortPool(true, first+10)
	defer pool.Close()
	listener, err := net.Listen("tcp", (first + 12).getHTTPAddress())
	testkit.RequireNoError(t, err)
	defer listener.Close()
	for _, expected := range []port{first + 10, first + 11} {
		if allocated, err := pool.allocatePort(); allocated != expected {
			t.Errorf("got the port %d (%v), expected %d", allocated, err, expected)
		}
	}
	if allocated, err := pool.allocatePort(); err == nil {
		t.Errorf("got the port %d, although the HTTP port of the third node is in use", allocated)
	}
}
