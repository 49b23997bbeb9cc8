package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/objectstore"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/backup"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
)

// takeSnapshots restarts nodes, and returns block-level copies of their data directories.
func takeSnapshots(nodes ...*testNode) (directories []string) {
	stopNodes(nodes...)
	for _, n := range nodes {
		directory := n.copyFiles()
		n.shareSeal(directory)
		directories = append(directories, directory)
	}
	rebootStoppedNodes(nodes...)
	return directories
}

// rebootStoppedNodes removes the time anchors, which would show that the machines have kept running.
func rebootStoppedNodes(nodes ...*testNode) {
	for _, n := range nodes {
		testkit.RequireNoError(n.t, os.RemoveAll(n.getTimeAnchorPath()))
		n.startNode()
	}
	waitUntilReady(nodes...)
}

// checkRollbackIsExposed calls observe on a node that has run since a snapshot. Its result must succeed after a reboot, and fail on the snapshot.
// It must also fail on a cluster that a second init has given the same ID.
func checkRollbackIsExposed(t *testing.T, expectedCode meta.Code, observe func(n *testNode) (resume func() error)) {
	t.Helper()
	testkit.SkipIfShort(t)
	t.Parallel()
	for _, isReinitialized := range []bool{false, true} {
		clusterID := meta.NewClusterID()
		n := newTestNode(t, func(c *Config) { c.ClusterID = clusterID }).startNode()
		testkit.RequireNoError(t, n.requestInit(1))
		waitUntilReady(n)
		snapshots := takeSnapshots(n)
		n.putValue("a", "delivered")
		n.putValue("b", "delivered")
		resume := observe(n)
		stopNodes(n)
		rebootStoppedNodes(n)
		testkit.RequireNoError(t, resume())

		if stopNodes(n); isReinitialized {
			n.config.DataDirectory = t.TempDir()
			testkit.RequireNoError(t, n.startNode().requestInit(1))
			waitUntilReady(n)
		} else {
			n.config.DataDirectory = snapshots[0]
			rebootStoppedNodes(n)
		}
		if err := resume(); !errors.Is(err, &meta.Error{Code: expectedCode}) || !strings.Contains(err.Error(), "restarted on old or empty disks") {
			t.Errorf("with isReinitialized %t, the call returns %v, expected %s for old or empty disks", isReinitialized, err, expectedCode)
		}
	}
}

func (n *testNode) dialClient() *client.Client {
	database := requireValue(client.Dial(newContext(n.t), client.Config{Addresses: []string{n.config.ListenAddress}, Timeout: testTimeout}))
	n.t.Cleanup(database.Close)
	return database
}

func TestWatchCursorExposesARollback(t *testing.T) {
	checkRollbackIsExposed(t, meta.CodeHistoryCollected, func(n *testNode) func() error {
		var request client.WatchRequest
		readCursor := func() (string, error) {
			for batch, err := range n.dialClient().Watch(newContext(t), request) {
				if err != nil || batch.Cursor != "" {
					return batch.Cursor, err
				}
			}
			return "", errors.New("the watch has ended without a cursor")
		}
		request.Cursor = requireValue(readCursor())
		return func() error {
			_, err := readCursor()
			return err
		}
	})
}

func TestScanCursorExposesARollback(t *testing.T) {
	checkRollbackIsExposed(t, meta.CodeHistoryCollected, func(n *testNode) func() error {
		var page struct{ Cursor string }
		testkit.RequireNoError(t, json.Unmarshal([]byte(n.expectHTTP("/v1/scan?limit=1", "", http.StatusOK, "cursor")), &page))
		return func() error {
			_, err := n.dialClient().ScanPage(newContext(t), client.ScanRequest{Cursor: page.Cursor}, client.ReadOptions{})
			return err
		}
	})
}

func TestGoClientStopsAfterARollback(t *testing.T) {
	checkRollbackIsExposed(t, meta.CodeHistoryCollected, func(n *testNode) func() error {
		database := n.dialClient()
		requireValue(database.Put(newContext(t), []byte("c"), []byte("delivered"), client.WriteOptions{}))
		return func() (err error) {
			// The client confirms the rollback in the background.
			testkit.WaitUntil(t, testTimeout, "a get finds the client's write, or fails", func() bool {
				var result client.GetResult
				result, err = database.Get(newContext(t), []byte("c"), client.ReadOptions{})
				return err != nil || result.IsFound
			})
			return err
		}
	})
}

func TestBackupChainExposesARollback(t *testing.T) {
	checkRollbackIsExposed(t, meta.CodeConditionFailed, func(n *testNode) func() error {
		runBackup := func(directory string) error {
			config := rpcclient.Config{Address: n.config.ListenAddress, Timeout: testTimeout}
			cluster := requireValue(backup.Dial(newContext(t), config, func(string, int64, int64) {}))
			defer cluster.Close()
			_, err := cluster.RunBackup(newContext(t), objectstore.Location{Directory: directory})
			return err
		}
		directory := t.TempDir()
		testkit.RequireNoError(t, runBackup(directory))
		return func() error {
			testkit.RequireNoError(t, runBackup(t.TempDir())) // A later run of another chain must not hide the rollback.
			return runBackup(directory)
		}
	})
}

// findLostWrite returns nil if a strong get through n has the value "delivered" for the key "a".
func (n *testNode) findLostWrite() error {
	if reply := n.expectHTTP("/v1/get?key=a", "", http.StatusOK, ""); !strings.Contains(reply, "delivered") {
		return fmt.Errorf("a strong get lacks an acknowledged write: %s", reply)
	}
	return nil
}

func TestKnownIssueSealedSnapshotsOfAllNodesServeOldValues(t *testing.T) {
	testkit.SkipIfShort(t)
	n := startCluster(t, 1)[0]
	snapshots := takeSnapshots(n)
	n.putValue("a", "delivered")
	stopNodes(n)
	n.config.DataDirectory = snapshots[0]
	rebootStoppedNodes(n)
	testkit.RequireKnownIssue(t, n.findLostWrite())
}

func TestKnownIssueRepeatedInitFormsAnEmptyCluster(t *testing.T) {
	n := startCluster(t, 1)[0]
	n.putValue("a", "delivered")
	stopNodes(n)
	n.config.DataDirectory = t.TempDir()
	testkit.RequireNoError(t, n.startNode().requestInit(1))
	waitUntilReady(n)
	testkit.RequireKnownIssue(t, n.findLostWrite())
}

func TestKnownIssueDecommissionBesideOldDisksLosesWrites(t *testing.T) {
	nodes := startCluster(t, 3)
	restored, lostID := nodes[:2], nodes[2].getID()
	snapshots := takeSnapshots(nodes...)
	nodes[0].putValue("a", "delivered")
	stopNodes(nodes...)
	for i, n := range restored {
		n.config.DataDirectory = snapshots[i]
	}
	nodes[2].config.DataDirectory = t.TempDir()
	for _, n := range nodes {
		n.startNode()
	}
	nodes[0].waitForVerifier(lostID)
	nodes[0].waitForHTTP("/v1/admin/decommission", fmt.Sprintf(`{"node_id": %d}`, lostID), `"is_written_off":true`)
	waitUntilReady(nodes...)
	testkit.RequireKnownIssue(t, nodes[0].findLostWrite())
}
