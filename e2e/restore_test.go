package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

func copyDirectory(t *testing.T, source string) string {
	t.Helper()
	destination := filepath.Join(t.TempDir(), "copy")
	testkit.RequireNoError(t, os.CopyFS(destination, os.DirFS(source)))
	return destination
}

// The logs end with acknowledged writes that no copy knows to be committed.
func TestRecoveryOfCopiesFromACrashKeepsEveryWrite(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const keyCount = 100
	config := localcluster.Config{Directory: t.TempDir(), NodeCount: 3, Sample: localcluster.Sample{KeyCount: keyCount, RangeCount: 5}}
	cluster := clustertest.Start(t, config)
	cli := newCLI(t, cluster.GetManifest().Nodes[0])
	database, err := cluster.Dial(clustertest.NewContext(t), localcluster.RegionUSEast)
	testkit.RequireNoError(t, err)
	stopWriters := startWriters(t, database, keyCount)
	_, processes := killNodes(t, cluster, func(localcluster.Node) bool { return true })
	database.Close()
	acknowledged := stopWriters()
	requireAllWrites := func(cli program) {
		cli.waitForOutput("shipment/", "scan", "--limit", "0")
		rows := cli.requireSuccess("scan", "--limit", "0")
		for key := range acknowledged {
			if !strings.Contains(rows, key+"\t") {
				t.Fatalf("the acknowledged key %s is missing", key)
			}
		}
	}

	for _, process := range processes {
		directory := process.GetNode().DataDirectory
		copied := copyDirectory(t, directory)
		testkit.RequireNoError(t, errors.Join(os.RemoveAll(directory), os.Rename(copied, directory), process.Restart()))
	}
	requireContains(t, cli.requireSuccess("recover"), "3 surviving, 0 lost", "0 with a majority")
	cli.requireFailure(exitUnavailable, "is a copy", "get", "shipment/0000000001")
	cli.requireSuccess("recover", "--confirm-stopped")
	requireAllWrites(cli)

	// A local cluster recovers a copy of its directory by itself.
	testkit.RequireNoError(t, cluster.Close())
	config.Directory = copyDirectory(t, config.Directory)
	requireAllWrites(newCLI(t, clustertest.Start(t, config).GetManifest().Nodes[0]))
}

func TestDecommissionOfALostRegionEndsTheWaitAfterAReboot(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 6, Sample: localcluster.Sample{KeyCount: 100, RangeCount: 10}})
	first := cluster.GetManifest().Nodes[0]
	cli := newCLI(t, cluster.GetManifest().Nodes[1])
	cli.requireFailure(exitUsage, `no node is in region "mars"`, "decommission", "--region", "mars")
	cli.requireFailure(exitConditionFailed, "would leave 2 regions", "decommission", "--region", string(first.Region))
	// The refused command has left no decommission. A node learns of the cancellation with its next heartbeat.
	for _, node := range cluster.GetManifest().Nodes {
		cli.waitForOutput(node.Address+"  serving", "status")
	}

	_, processes := killNodes(t, cluster, func(localcluster.Node) bool { return true })
	for _, process := range processes {
		if node := process.GetNode(); node.Region != first.Region {
			// A boot marker belongs to one path, so the renamed directory starts as after a reboot.
			testkit.RequireNoError(t, os.Rename(node.DataDirectory, node.DataDirectory+"-renamed"))
			testkit.RequireNoError(t, process.Restart("--data-dir", node.DataDirectory+"-renamed"))
		}
	}
	clustertest.WaitUntil(t, func() error {
		if result := cli.runCommand("status", "--timeout", "2s"); !strings.Contains(result.stdout+result.stderr, "decommission") {
			return errors.New("status names no wait: " + result.stdout + result.stderr)
		}
		return nil
	})
	result := cli.awaitResult("decommission", "--region", string(first.Region))
	if result.exitCode != 0 {
		t.Fatalf("decommission has ended with %+v, expected success", result)
	}
	requireContains(t, result.stdout, "Node 1 is removed", "Node 4 is removed")
	requireContains(t, result.stderr, "keep the data directory of node 1")
	cli.requireSuccess("put", "shipment/0000000001", "delivered")
}

// The client has cached a descriptor from a generation that the copies have missed, whose only replica they do not know.
func TestClientFollowsARestoreOfCopiesFromBeforeARecovery(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3})
	ctx, cli := clustertest.NewContext(t), newCLI(t, cluster.FindProcess(1).GetNode())
	_, processes := killNodes(t, cluster, func(localcluster.Node) bool { return true })
	copies := map[*localcluster.Process]string{}
	for _, process := range processes {
		copies[process] = copyDirectory(t, process.GetNode().DataDirectory)
	}

	testkit.RequireNoError(t, cluster.FindProcess(1).Restart())
	cli.requireSuccess("recover", "--lost-nodes", "2,3", "--confirm-stopped")
	added, err := cluster.AddNode(ctx, localcluster.RegionUSWest)
	testkit.RequireNoError(t, err)
	addedCLI := newCLI(t, added.GetNode())
	addedCLI.waitForOutput("read_timestamp", "get", "a", "--json", "--max-staleness", "1h", "--route", "local")
	database, err := cluster.Dial(ctx, localcluster.RegionUSEast)
	testkit.RequireNoError(t, err)
	defer database.Close()
	putKey := func() error {
		_, err := database.Put(ctx, []byte("a"), nil, client.WriteOptions{})
		return err
	}
	testkit.RequireNoError(t, cluster.FindProcess(1).Kill())
	addedCLI.requireSuccess("recover", "--lost-nodes", "1", "--confirm-stopped")
	clustertest.WaitUntil(t, putKey)

	testkit.RequireNoError(t, added.Kill())
	for process, copied := range copies {
		directory := process.GetNode().DataDirectory
		testkit.RequireNoError(t, errors.Join(os.RemoveAll(directory), os.Rename(copied, directory), process.Restart()))
	}
	cli.requireSuccess("recover", "--confirm-stopped")
	clustertest.WaitUntil(t, putKey)
}
