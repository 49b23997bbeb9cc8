package e2e

import (
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

func TestRestartedSurvivorOfTwoExportsAndRecovers(t *testing.T) {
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
	cli.waitForOutput("kept", "get", "a")
}
