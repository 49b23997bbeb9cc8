package server

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// waitForWitness returns once n names witnessID in /readyz and in its status.
func (n *testNode) waitForWitness(witnessID uint32) {
	n.t.Helper()
	reason := fmt.Sprintf("is waiting for nodes [%d]", witnessID)
	n.waitForHTTP("/readyz", "", reason)
	n.waitForHTTP("/v1/status/node", "", reason)
	n.waitForHTTP("/v1/status/node", "", fmt.Sprintf(`"awaited_node_ids":[%d]`, witnessID))
}

func TestOldDiskAndALaggingNodeWaitForTheNodeWithTheWrite(t *testing.T) {
	nodes := startCluster(t, 3)
	current, restored, lagging := nodes[0], nodes[1], nodes[2]
	currentID, oldCopy := current.getID(), filepath.Join(t.TempDir(), "copy")
	current.putValue("a", "in transit")
	stopNodes(restored)
	testkit.RequireNoError(t, os.CopyFS(oldCopy, os.DirFS(restored.config.DataDirectory)))
	waitUntilReady(restored.startNode())
	stopNodes(lagging)
	current.putValue("a", "delivered")

	stopNodes(current, restored)
	restored.config.DataDirectory = oldCopy
	restored.startNode()
	lagging.startNode().waitForWitness(currentID)
	restored.waitForWitness(currentID)
	if status, reply := restored.callHTTP("/v1/get?key=a&timeout=2s", ""); status == http.StatusOK {
		t.Errorf("a strong read without the current node returned %s, expected a refusal", reply)
	}
	lagging.waitForHTTP("/v1/get?key=a&max_staleness=10m&route=local", "", "read_timestamp")
	current.startNode()
	for _, n := range nodes {
		n.waitForLocalValue("a", "delivered")
	}
}

func TestDecommissionEndsTheWaitForALostNode(t *testing.T) {
	nodes := startCluster(t, 3)
	lost, lostID := nodes[2], nodes[2].getID()
	nodes[0].putValue("a", "kept")
	stopNodes(nodes...)
	lost.config.DataDirectory = t.TempDir()
	for _, n := range nodes {
		n.startNode()
	}
	nodes[0].waitForWitness(lostID)
	nodes[0].waitForHTTP("/v1/admin/decommission", fmt.Sprintf(`{"node_id": %d}`, lostID), `"is_complete":true`)
	waitUntilReady(nodes...)
	lost.waitForLocalValue("a", "kept")
}
