package server

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestStatusNamesSetAsideDataWhileTheDiskTakesNoReplicas(t *testing.T) {
	nodes := startCluster(t, 3)
	n := nodes[2]
	name := fmt.Sprintf("set-aside-node-%d-", n.getID())
	stopNodes(n)
	testkit.RequireNoError(t, os.Remove(filepath.Join(n.config.DataDirectory, "seal")))
	waitUntilReady(n.startNode())
	if reply := n.expectHTTP("/v1/status/node", "", http.StatusOK, ""); strings.Contains(reply, name) {
		t.Errorf("the status is %s, expected no warning while the disk has space", reply)
	}
	n.expectHTTP("/v1/faults", `{"disk_full": true}`, http.StatusOK, "")
	nodes[0].waitForHTTP("/v1/status", "", name)
}
