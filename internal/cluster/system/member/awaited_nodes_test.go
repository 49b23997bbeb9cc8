package member

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestSummaryOfAWrittenOffNodeNamesTheOtherAwaitedNodes(t *testing.T) {
	c := startTestCluster(t, 9, 90, nil)
	nonMembers := c.listNonMembers()
	first, second, waiting := nonMembers[0], nonMembers[1], nonMembers[2]
	requireAwaitedNodes := func(node *testNode, expected ...meta.NodeID) {
		t.Helper()
		if actual := c.getSummary().Nodes[node.id-1].AwaitedNodes; !slices.Equal(actual, expected) {
			t.Fatalf("the summary of node %d has the awaited nodes %v, expected %v", node.id, actual, expected)
		}
	}
	first.killProcess()
	second.killProcess()
	waiting.process.store.load.AwaitedNodes = []meta.NodeID{first.id, second.id}
	c.runFor(5 * time.Second)
	requireAwaitedNodes(first)

	_, err := c.setMembership(first, meta.MembershipDecommissioning)
	testkit.RequireNoError(t, err)
	c.waitUntil("the first node is written off", 5*time.Second, func() bool { return c.getState().GetNode(first.id).Revocation == state.RevocationLost })
	requireAwaitedNodes(first, second.id)
	requireAwaitedNodes(waiting)

	_, err = c.setMembership(second, meta.MembershipDecommissioning)
	testkit.RequireNoError(t, err)
	requireAwaitedNodes(first)
}
