package server

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The node does not store the record of its second address, as if no reply had arrived there.
func TestNodeRestartsAfterAnAddressThatOnlyTheClusterHasStored(t *testing.T) {
	nodes := startCluster(t, 3)
	n, nodeID := nodes[2], nodes[2].getID()
	nodesPath, firstAddress := filepath.Join(n.config.DataDirectory, "nodes"), n.config.ListenAddress
	stopNodes(n)
	storedNodes, secondAddress := requireValue(os.ReadFile(nodesPath)), allocateAddress(t)
	n.config.ListenAddress = secondAddress
	waitUntilReady(n.startNode())
	stopNodes(n)
	testkit.RequireNoError(t, os.WriteFile(nodesPath, storedNodes, 0o600))

	n.config.ListenAddress = firstAddress
	waitUntilReady(n.startNode())
	if actual := n.getID(); actual != nodeID {
		t.Fatalf("the node has ID %d, expected %d", actual, nodeID)
	}

	// A later move of a copy to the second address is no longer taken for this directory's own.
	testkit.WaitUntil(t, testTimeout, "the second address is forgotten", func() bool {
		return !bytes.Contains(requireValue(os.ReadFile(filepath.Join(n.config.DataDirectory, "store", "addresses"))), []byte(secondAddress))
	})
	stopNodes(n)
	moved := n.copyNode()
	moved.config.ListenAddress = secondAddress
	waitUntilReady(moved.startNode())
	stopNodes(moved)
	n.startNode().requireExit("at another address")
}
