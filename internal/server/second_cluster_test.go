package server

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestKnownIssueInitSucceedsOnEmptySeedsThatNoNodeReaches(t *testing.T) {
	nodes := startCluster(t, 3)
	stopNodes(nodes...)
	nodes[0].config.DataDirectory = t.TempDir()
	var violation error
	if nodes[0].startNode().requestInit(1) == nil {
		violation = errors.New("a second init has succeeded at the address of the cluster's only seed")
	}
	testkit.RequireKnownIssue(t, violation)
}

func TestKnownIssueCopiesOfUnreachableNodesRunAsASecondCluster(t *testing.T) {
	nodes := startCluster(t, 3)
	nodes[0].putValue("a", "in transit")
	stopNodes(nodes...)
	copies := []*testNode{nodes[0].copyNode(), nodes[1].copyNode(), nodes[2].copyNode()}
	startWithSeeds(copies, copies...)
	waitUntilReady(copies...)
	copies[0].putValue("a", "delivered")
	startWithSeeds(nodes, nodes...)
	nodes[0].waitForHTTP("/v1/get?key=a", "", `"value"`)
	var violation error
	if _, reply := nodes[0].callHTTP("/v1/get?key=a&timeout=1m", ""); strings.Contains(reply, "in transit") {
		violation = fmt.Errorf("a strong read of the originals returned %s, which the copies have overwritten", reply)
	}
	testkit.RequireKnownIssue(t, violation)
}

func TestNodeOfASecondClusterOfCopiesExitsWithItsData(t *testing.T) {
	nodes := startCluster(t, 3)
	stopNodes(nodes...)
	copies := []*testNode{nodes[0].copyNode(), nodes[1].copyNode(), nodes[2].copyNode()}
	startWithSeeds(nodes, nodes...)
	waitUntilReady(nodes...)
	// The originals reach the higher disk counters.
	for range 200 {
		nodes[0].putValue("a", "original")
	}
	stopNodes(nodes...)
	startWithSeeds(copies, copies...)
	waitUntilReady(copies...)
	copies[0].putValue("a", "copy")
	stopNodes(copies[0])

	copyDirectory := copies[0].config.DataDirectory
	copies[0].config.DataDirectory = nodes[0].config.DataDirectory
	for range 2 {
		copies[0].startNode().requireExit("does not continue the history")
	}
	copies[0].config.DataDirectory = copyDirectory
	waitUntilReady(copies[0].startNode())
	for _, n := range copies {
		n.waitForLocalValue("a", "copy")
	}
	stopNodes(copies...)
	startWithSeeds(nodes, nodes...)
	for _, n := range nodes {
		n.waitForLocalValue("a", "original")
	}
	waitUntilReady(nodes...)
}
