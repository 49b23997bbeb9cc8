package server

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/storage/datadir"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func (n *testNode) restartWithSeeds(seeds ...*testNode) {
	stopNodes(n)
	startWithSeeds(seeds, n)
}

// listOwnJoinFlags returns values of --join that name no other node.
func (n *testNode) listOwnJoinFlags() [][]string {
	return [][]string{nil, {n.config.ListenAddress}, {strings.Replace(n.config.ListenAddress, "127.0.0.1", "localhost", 1)}}
}

func TestSingleNodeGrowsOnlyWhileItsJoinNamesAnother(t *testing.T) {
	testkit.SkipInQuickRun(t)
	first, second := startCluster(t, 1)[0], newTestNode(t)
	for _, addresses := range first.listOwnJoinFlags() {
		stopNodes(first)
		first.config.JoinAddresses = addresses
		waitUntilReady(first.startNode())
		startWithSeeds([]*testNode{first}, second)
		second.waitForHTTP("/readyz", "", "restart it with --join "+first.config.ListenAddress+","+second.config.ListenAddress)
		stopNodes(second)
	}
	first.restartWithSeeds(first, second.startNode())
	waitUntilReady(first, second)
	stopNodes(first)
	for _, addresses := range first.listOwnJoinFlags() {
		first.config.JoinAddresses = addresses
		first.startNode().requireExit("--join must name another of them, such as " + second.config.ListenAddress)
	}
}

func TestMemberDoesNotStartWithoutJoin(t *testing.T) {
	n := startCluster(t, 2)[0]
	n.restartWithSeeds()
	n.requireExit("--join must name another")
}

func TestInitRefusesANodeWithoutJoinAmongSeveral(t *testing.T) {
	t.Parallel()
	first, second := newTestNode(t).startNode(), newTestNode(t)
	startWithSeeds([]*testNode{first}, second)
	expectCode(t, second.requestInit(2), meta.CodeInvalidArgument, first.config.ListenAddress+" has no --join")
}

func TestLastRemainingNodeWaitsForItsJoinAddresses(t *testing.T) {
	n := startCluster(t, 1)[0]
	stopNodes(n)
	// These are the records of a recovery's only survivor.
	directory := requireValue(datadir.Open(n.config.DataDirectory, n.config.Region))
	view := requireValue(system.DecodeView(requireValue(directory.ReadNodes())))
	view.Nodes = append(view.Nodes, meta.NodeRecord{ID: 2, Membership: meta.MembershipRemoved, Epoch: 2, EndedExpiration: 1})
	testkit.RequireNoError(t, directory.WriteNodes(view.Encode()))
	testkit.RequireNoError(t, directory.Close())
	startWithSeeds([]*testNode{n, newTestNode(t)}, n)
	n.waitForHTTP("/readyz", "", "waiting for the --join addresses")
}

func TestSoleNodeWithItsBootMarkerWaitsForNoJoinAddress(t *testing.T) {
	markerDirectory := t.TempDir()
	n := startNodes(t, 1, func(c *Config) { c.markerDirectory = markerDirectory })[0]
	testkit.RequireNoError(t, n.requestInit(1))
	waitUntilReady(n)
	n.putValue("a", "kept")
	absent := newTestNode(t)
	n.restartWithSeeds(n, absent)
	waitUntilReady(n)
	n.waitForLocalValue("a", "kept")

	n.config.markerDirectory = t.TempDir()
	n.restartWithSeeds(n, absent)
	n.waitForHTTP("/readyz", "", "waiting for the --join addresses")
}
