package server

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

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

// growFromACopy returns three stopped nodes that have the value "delivered". The first is on a copy from when it was alone.
func growFromACopy(t *testing.T) []*testNode {
	t.Helper()
	nodes := startCluster(t, 1)
	first, oldCopy := nodes[0], filepath.Join(t.TempDir(), "copy")
	first.putValue("a", "in transit")
	stopNodes(first)
	testkit.RequireNoError(t, os.CopyFS(oldCopy, os.DirFS(first.config.DataDirectory)))
	first.startNode()
	for _, region := range testRegions[1:] {
		nodes = append(nodes, newTestNode(t, func(c *Config) { c.Region, c.JoinAddresses = region, []string{first.config.ListenAddress} }).startNode())
	}
	waitUntilReady(nodes...)
	first.putValue("a", "delivered")
	for _, n := range nodes {
		n.waitForLocalValue("a", "delivered")
	}
	stopNodes(nodes...)
	first.config.DataDirectory = oldCopy
	return nodes
}

func TestCopyOfASoleNodeWaitsForItsJoinAddresses(t *testing.T) {
	nodes := growFromACopy(t)
	restored := nodes[0]
	restored.config.JoinAddresses = []string{nodes[1].config.ListenAddress, nodes[2].config.ListenAddress}
	restored.startNode()
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if status, reply := restored.callHTTP("/v1/get?key=a&timeout=1s", ""); status == http.StatusOK {
			t.Fatalf("a strong read without the other nodes returned %s, expected a refusal", reply)
		}
	}
	nodes[1].startNode()
	nodes[2].startNode()
	for _, n := range nodes {
		n.waitForLocalValue("a", "delivered")
	}
}

func TestCopyOfASoleNodeIsSetAsideWhenAnotherNodeReachesIt(t *testing.T) {
	nodes := growFromACopy(t)
	restored := nodes[0]
	// Each start raises its terms, until they are above those of the other nodes.
	for range 6 {
		waitUntilReady(restored.startNode())
		restored.putValue("a", "diverged")
		stopNodes(restored)
	}
	waitUntilReady(restored.startNode())
	nodes[1].startNode()
	nodes[2].startNode()
	testkit.WaitUntil(t, testTimeout, "the copy is set aside", func() bool {
		kept, _ := filepath.Glob(restored.config.DataDirectory + "/set-aside-node-1-*")
		return len(kept) == 1
	})
	stopNodes(restored)
	restored.config.JoinAddresses = []string{nodes[1].config.ListenAddress}
	restored.startNode()
	nodes[1].waitForHTTP("/v1/admin/decommission", `{"node_id": 1}`, `"is_complete":true`)
	for _, n := range nodes {
		n.waitForLocalValue("a", "delivered")
	}
}
