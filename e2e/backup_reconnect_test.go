package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

func TestRestoreAcceptsTheTimesThatADryRunPrints(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 1, 10)
	c.runBackup(directory)
	output := c.cli.requireSuccess("restore", "--from", directory, "--dry-run")
	matches := regexp.MustCompile(`\((\d{4}-.*?)\)`).FindAllStringSubmatch(output, -1)
	if len(matches) != 2 {
		t.Fatalf("the output is %q, expected two times of day", output)
	}
	for _, match := range matches {
		c.cli.requireSuccess("restore", "--from", directory, "--dry-run", "--timestamp", match[1])
	}
}

func TestPeriodicBackupTrustsAnAddedAuthority(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	cluster, directory, authority := clustertest.Start(t, localcluster.Config{NodeCount: 1, HasTLS: true}), t.TempDir(), t.TempDir()
	manifest := cluster.GetManifest()
	cli := newCLI(t, manifest.Nodes[0]).withVariables("TIDEMARK_CERTS_DIR=" + manifest.CertsDirectory)
	backups := cli.startCommand("backup", "--to", directory, "--every", "1s")
	backups.waitForOutput("Run 1 ")
	cli.requireSuccess("certs", "create-ca", "--certs-dir", authority)
	bundlePath := filepath.Join(manifest.CertsDirectory, "ca.crt")
	testkit.RequireNoError(t, os.WriteFile(bundlePath+".new", []byte(readFile(t, bundlePath)+readFile(t, filepath.Join(authority, "ca.crt"))), 0o600))
	testkit.RequireNoError(t, os.Rename(bundlePath+".new", bundlePath))
	// The second of them starts after the call.
	waitForTwoRuns := func() {
		runCount := len(regexp.MustCompile(`Run \d+ `).FindAllString(backups.waitForOutput("Run 1 "), -1))
		backups.waitForOutput(fmt.Sprintf("Run %d ", runCount+2))
	}
	waitForTwoRuns()
	cli.requireSuccess("certs", "create-node", "127.0.0.1", "--ca-dir", authority, "--overwrite")
	process := cluster.ListProcesses()[0]
	testkit.RequireNoError(t, process.Kill())
	testkit.RequireNoError(t, process.Restart())
	waitForTwoRuns()
}
