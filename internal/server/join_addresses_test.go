package server

import (
	"errors"
	"net/http"
	"os"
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

func TestKnownIssueSoleNodeWaitsForItsJoinAddressesWithoutAReboot(t *testing.T) {
	markerDirectory := t.TempDir()
	n := startNodes(t, 1, func(c *Config) { c.markerDirectory = markerDirectory })[0]
	testkit.RequireNoError(t, n.requestInit(1))
	waitUntilReady(n)
	n.putValue("a", "kept")
	n.restartWithSeeds(n, newTestNode(t))
	testkit.RequireKnownIssue(t, n.detectJoinWait())

	n.restartWithSeeds(n)
	waitUntilReady(n)
	n.waitForLocalValue("a", "kept")
}

// A boot marker belongs to one path, so the cluster's growth at another path leaves the marker that matches the snapshot.
func TestSnapshotWithAMatchingBootMarkerWaitsForItsJoinAddresses(t *testing.T) {
	testkit.SkipInQuickRun(t)
	markerDirectory := t.TempDir()
	first, second := startNodes(t, 1, func(c *Config) { c.markerDirectory = markerDirectory })[0], newTestNode(t)
	testkit.RequireNoError(t, first.requestInit(1))
	waitUntilReady(first)
	first.putValue("a", "in transit")
	stopNodes(first)
	originalPath, snapshotPath := first.config.DataDirectory, first.copyFiles()
	first.shareSeal(snapshotPath)
	first.config.DataDirectory = snapshotPath + "-moved"
	testkit.RequireNoError(t, os.Rename(originalPath, first.config.DataDirectory))
	nodes := []*testNode{first, second}
	startWithSeeds(nodes, nodes...)
	waitUntilReady(nodes...)
	second.putValue("a", "delivered")
	stopNodes(nodes...)

	first.config.DataDirectory = originalPath
	testkit.RequireNoError(t, os.Rename(snapshotPath, originalPath))
	if first.startNode().detectJoinWait() == nil {
		t.Error("the snapshot is ready, expected it to wait for its --join addresses")
	}
}

// detectJoinWait returns nil once n is ready, or the body of /readyz once n waits for its --join addresses.
func (n *testNode) detectJoinWait() (waitError error) {
	n.t.Helper()
	testkit.WaitUntil(n.t, testTimeout, "the node is ready, or waits for its --join addresses", func() bool {
		status, body := n.callHTTP("/readyz", "")
		if strings.Contains(body, "waiting for the --join addresses") {
			waitError = errors.New(body)
		}
		return waitError != nil || status == http.StatusOK
	})
	return waitError
}
