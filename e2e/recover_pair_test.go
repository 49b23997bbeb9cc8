package e2e

import (
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
	"github.com/tidemark-db/tidemark/internal/tools/recoveryclient"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
)

func TestRestartedSurvivorOfTwoExportsAndRecovers(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 2})
	cli := newCLI(t, cluster.FindProcess(1).GetNode())
	cli.requireSuccess("put", "a", "kept")
	newCLI(t, cluster.FindProcess(2).GetNode()).waitForOutput("kept", "get", "a", "--staleness", "3s", "--route", "local")
	survivors, _ := killNodes(t, cluster, func(node localcluster.Node) bool { return node.ID == 2 })
	restartNode(t, survivors[0])
	cli.waitForOutput("kept", "get", "a", "--max-staleness", "1h", "--route", "local")
	cli.requireSuccess("export", filepath.Join(t.TempDir(), "rescued.jsonl"), "--max-staleness", "1h")
	cli.requireSuccess("recover", "--lost-nodes", "2", "--confirm-stopped")
	cli.requireSuccess("put", "b", "new")
	cli.waitForOutput("kept", "get", "a")
}

func TestRecoverEndsASoleSurvivorsWaitForItsJoinAddresses(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3})
	survivors, lost := killNodes(t, cluster, func(node localcluster.Node) bool { return node.ID != 1 })
	request := recovery.Request{Addresses: []string{survivors[0].GetNode().Address}, LostNodes: []meta.NodeID{lost[0].GetNode().ID, lost[1].GetNode().ID}}
	coordinator, err := recovery.NewCoordinator(recoveryclient.NewEndpoints(t.Context(), rpcclient.Config{Timeout: clustertest.Timeout}, false), 1, request)
	testkit.RequireNoError(t, err)
	_, err = coordinator.Recover(coordinator.Preview(), func(*recovery.Plan) error { return nil })
	testkit.RequireNoError(t, err)

	restartNode(t, survivors[0])
	cli := newCLI(t, survivors[0].GetNode())
	requireContains(t, cli.requireSuccess("recover", "--lost-nodes", "2,3", "--timeout", "1m"), "Nothing has changed")
	cli.waitForOutput("waiting for the --join addresses", "get", "a")
	requireContains(t, cli.requireSuccess("recover", "--lost-nodes", "2,3", "--confirm-stopped"), "1 with a minority")
	cli.waitForOutput("read_timestamp", "get", "a", "--json")
}
