package server

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The gateway has no replica, so no election needs the relay's vote. See TestSystemGroupKeepsALeaderBesideAVeryDistantRelay in the simulation.
func TestWritesSucceedThroughAVeryDistantRelay(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3)
	testkit.RequireNoError(t, nodes[0].requestInit(3))
	gateway, relay := newTestNode(t, func(c *Config) { c.Region = nodes[0].config.Region }), nodes[2]
	startWithSeeds(nodes, gateway)
	waitUntilReady(gateway)
	nodes[1].acquireLeases()
	gateway.putValue("a", "before")

	blockedGateway := fmt.Sprintf(`{"blocked_nodes": [%d]}`, gateway.getID())
	relay.expectHTTP("/v1/faults", `{"network_delay": "600ms"}`, http.StatusOK, "")
	for _, n := range nodes[:2] {
		n.expectHTTP("/v1/faults", blockedGateway, http.StatusOK, "")
	}
	gateway.putValue("a", "during")
	for _, n := range nodes {
		n.expectHTTP("/v1/faults", "{}", http.StatusOK, "")
	}
}
