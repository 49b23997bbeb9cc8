package e2e

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

func TestDashboardExampleHasExactTotalsInEveryFrame(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	address := startSampleCluster(t).GetManifest().Nodes[0].Address
	goTool := newProgram(t, clustertest.FindProgram(t, "go")).withDirectory(clustertest.GetModuleRoot(t))
	output := goTool.requireSuccess("run", "./examples/dashboard", "--frames", "9", "--host", address)
	if count := strings.Count(output, "1000 shipments of 20500 kg"); count != 9 {
		t.Fatalf("%d frames have the exact totals, expected 9: %q", count, output)
	}
}
