package server

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// requireUnreadiness waits for reason, and fails if the node is ready before.
func (n *testNode) requireUnreadiness(reason string) {
	n.t.Helper()
	testkit.WaitUntil(n.t, testTimeout, "/readyz says "+reason, func() bool {
		status, reply := n.callHTTP("/readyz", "")
		if status == http.StatusOK {
			n.t.Fatalf("the node is ready, expected %q", reason)
		}
		return strings.Contains(reply, reason)
	})
}

// requireCopiesWhenReady expects the ranges of createCluster.
func (n *testNode) requireCopiesWhenReady() {
	n.t.Helper()
	waitUntilReady(n)
	status := requireValue(n.getAdmin().GetNodeStatus(newContext(n.t), &tidemarkv1.GetNodeStatusRequest{})).GetStatus()
	if status.GetReplicaCount() != 4 {
		n.t.Errorf("the node is ready with %d replicas, expected 4", status.GetReplicaCount())
	}
}

func TestThirdNodeThatStartsBeforeTheSecondIsReadyOnlyWithItsCopies(t *testing.T) {
	testkit.SkipInQuickRun(t)
	first, second, third := startCluster(t, 1)[0], newTestNode(t), newTestNode(t)
	first.restartWithSeeds(second.startNode())
	waitUntilReady(first)
	stopNodes(second)
	startWithSeeds([]*testNode{first}, third)
	third.requireCopiesWhenReady()
}

func TestThirdNodeThatOvertakesTheSecondWaitsForIt(t *testing.T) {
	testkit.SkipInQuickRun(t)
	first, second, third := startCluster(t, 1)[0], newTestNode(t), newTestNode(t)
	first.putValue("a", "survives")
	second.config.JoinAddresses = []string{allocateAddress(t)} // It keeps trying, and reaches no node.
	first.restartWithSeeds(second.startNode())
	startWithSeeds([]*testNode{first}, third)
	third.requireUnreadiness("the node at " + second.config.ListenAddress)

	second.restartWithSeeds(first)
	waitUntilReady(third)
	stopNodes(first)
	third.expectValue("a", "survives")
}

func TestReplacementIsReadyOnlyAfterTheRepair(t *testing.T) {
	nodes := startCluster(t, 3)
	replaced := nodes[2]
	stopNodes(replaced)
	replaced.config.DataDirectory = t.TempDir()
	replaced.startNode().requireCopiesWhenReady()
}

func TestLaggingNodeIsNotReadyAfterTheStartupTimeout(t *testing.T) {
	testkit.SkipIfShort(t)
	nodes := startCluster(t, 3)
	lagging := nodes[2]
	stopNodes(lagging)
	nodes[0].putValue("a", "missed")
	stopNodes(nodes[:2]...)
	lagging.startNode().waitForHTTP("/v1/faults", `{"apply_delay": "1h"}`, "apply_delay")
	nodes[0].startNode()
	nodes[1].startNode()
	lagging.requireUnreadiness("have not caught up")
	lagging.expectHTTP("/v1/faults", `{}`, http.StatusOK, "{}")
	waitUntilReady(lagging)
}

// A load balancer needs the node for all other ranges.
func TestRangeWithoutAMajorityKeepsNoNodeUnready(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	markerDirectory := t.TempDir() // A restart then follows no reboot, and waits for no peer.
	nodes := startNodes(t, 5, func(c *Config) { c.markerDirectory = markerDirectory })
	testkit.RequireNoError(t, nodes[0].requestInit(5))
	waitUntilReady(nodes...)
	page := requireValue(tidemarkv1.NewDirectoryClient(nodes[0].dialNode()).ListRanges(newContext(t), &tidemarkv1.ListRangesRequest{Limit: 1}))
	members := slices.DeleteFunc(slices.Clone(nodes), func(n *testNode) bool {
		return !slices.ContainsFunc(page.GetRanges()[0].GetReplicas(), func(replica *tidemarkv1.Replica) bool { return replica.GetNodeId() == n.getID() })
	})
	stopNodes(members...)
	waitUntilReady(members[0].startNode())
}
