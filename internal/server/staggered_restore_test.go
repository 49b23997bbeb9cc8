package server

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The last node shares its region, so its directory has splits of ranges that it does not hold.
func TestKnownIssueStaggeredRestoreKeepsSplitsThatNoReplicaHas(t *testing.T) {
	nodes := startCluster(t, 5)
	last, splitKeys := nodes[4], []string{"a5", "b5", "c5", "d5"}
	stopNodes(nodes...)
	var copyDirectories []string
	for _, n := range nodes[:4] {
		copyDirectories = append(copyDirectories, n.copyNode().config.DataDirectory)
	}
	startWithSeeds(nodes, nodes...)
	waitUntilReady(nodes...)
	for _, key := range splitKeys {
		last.expectHTTP("/v1/admin/split", fmt.Sprintf(`{"key": %q}`, key), http.StatusOK, "")
		last.waitForHTTP("/v1/ranges", "", fmt.Sprintf(`"start":%q`, key))
	}
	stopNodes(nodes...)
	for i, directory := range copyDirectories {
		nodes[i].config.DataDirectory = directory
	}
	startWithSeeds(nodes, nodes...)
	for _, key := range splitKeys {
		last.waitForHTTP("/v1/get?key="+key[:1], "", "read_timestamp")
	}
	var violation error
	if status, reply := last.callHTTP("/v1/scan?timeout=5s", ""); status != http.StatusOK {
		violation = fmt.Errorf("a scan of the restored cluster returned %s", reply)
		last.waitForHTTP("/v1/status", "", "none of their live voters has a replica")
	}
	testkit.RequireKnownIssue(t, violation)
}
