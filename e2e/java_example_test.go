package e2e

import (
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

// The example fails unless its totals are those of its events. The first of its three nodes is dead.
func TestJavaExampleReadsExactTotals(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	sources, err := filepath.Glob(filepath.Join(clustertest.GetModuleRoot(t), "examples", "java", "*.java"))
	testkit.RequireNoError(t, err)
	classDirectory := t.TempDir()
	newProgram(t, clustertest.FindProgram(t, "javac")).requireSuccess(append([]string{"-d", classDirectory}, sources...)...)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3})
	arguments := []string{"-cp", classDirectory, "Dashboard"}
	for _, node := range cluster.GetManifest().Nodes {
		arguments = append(arguments, "http://"+node.HTTPAddress)
	}
	testkit.RequireNoError(t, cluster.FindProcess(1).Kill())
	requireContains(t, newProgram(t, clustertest.FindProgram(t, "java")).requireSuccess(arguments...), "shipments by status: {at_depot=")
}
