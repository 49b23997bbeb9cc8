package router_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// runInVirtualTime runs a test on a clock that advances only while all goroutines wait, so that no shortage of CPU time causes a timeout.
func runInVirtualTime(t *testing.T, config fakecluster.Config, test func(*testing.T, *fakecluster.Cluster)) {
	t.Helper()
	testkit.RunInBubble(t, func(t *testing.T) {
		t.Helper()
		// Goroutines that sleep must end before the bubble does.
		t.Cleanup(func() { time.Sleep(testTimeout) })
		config.IsInMemory = true
		test(t, startSerialCluster(t, config))
	})
}

// connectors return a client in the region of a node.
var connectors = map[string]func(*testing.T, *fakecluster.Cluster, router.NodeID) *router.Client{
	"remote": dialNode,
	"gateway": func(_ *testing.T, cluster *fakecluster.Cluster, nodeID router.NodeID) *router.Client {
		return cluster.GetNode(nodeID).GetGateway()
	},
}

// runWithBothConnectorsInVirtualTime combines runWithBothConnectors and runInVirtualTime.
func runWithBothConnectorsInVirtualTime(t *testing.T, config fakecluster.Config, test func(*testing.T, *fakecluster.Cluster, func() *router.Client)) {
	t.Helper()
	for name, connect := range connectors {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
				t.Helper()
				test(t, cluster, func() *router.Client { return connect(t, cluster, 3) })
			})
		})
	}
}

// runOnBothClientsInVirtualTime combines runOnBothClients and runInVirtualTime.
func runOnBothClientsInVirtualTime(t *testing.T, config fakecluster.Config, test clientTest) {
	t.Helper()
	runWithBothConnectorsInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
		t.Helper()
		test(t, cluster, connect())
	})
	// Node 4 has no replica, so its gateway forwards every read.
	config.Regions = append(slices.Clone(fakecluster.ThreeRegions), fakecluster.ThreeRegions[2])
	for name, connect := range connectors {
		t.Run(name+", forced hedging", func(t *testing.T) {
			runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
				t.Helper()
				db := connect(t, cluster, 4)
				db.ForceHedging()
				test(t, cluster, db)
			})
		})
	}
}
