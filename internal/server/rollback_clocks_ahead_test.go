package server

import (
	"context"
	"errors"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func rebootNode(n *testNode) {
	n.waitForHeartbeats(1)
	stopNodes(n)
	rebootStoppedNodes(n)
}

// checkClientStopsAfterClocksAhead reboots n with its clock an hour ahead, and calls restartTime.
// A client from after that must continue after a reboot on the current disk, and stop after one on an earlier snapshot. Both have a correct clock.
func checkClientStopsAfterClocksAhead(t *testing.T, n *testNode, restartTime func(*testNode)) {
	t.Helper()
	n.config.ClockOffset = time.Hour
	snapshots := takeSnapshots(n)
	restartTime(n)
	database := n.dialClient()
	requireValue(database.Put(newContext(t), []byte("c"), []byte("delivered"), client.WriteOptions{}))
	n.config.ClockOffset = 0
	rebootNode(n)
	for range 2 {
		requireValue(database.Get(newContext(t), []byte("c"), client.ReadOptions{}))
		n.waitForHeartbeats(1)
	}
	requireStopAfterRollback(t, database, snapshots, n)
}

func requireStopAfterRollback(t *testing.T, database *client.Client, snapshots []string, nodes ...*testNode) {
	t.Helper()
	stopNodes(nodes...)
	for i, n := range nodes {
		n.config.DataDirectory, n.config.ClockOffset = snapshots[i], 0
	}
	rebootStoppedNodes(nodes...)
	testkit.WaitUntil(t, testTimeout, "the client stops", func() bool {
		_, err := database.Get(newContext(t), []byte("c"), client.ReadOptions{})
		return errors.Is(err, client.ErrHistoryCollected)
	})
}

func TestGoClientStopsAfterARollbackOfRebootsWithClocksAhead(t *testing.T) {
	testkit.SkipIfShort(t)
	checkClientStopsAfterClocksAhead(t, startCluster(t, 1)[0], rebootNode)
}

func TestGoClientWithoutACallBeforeTheRebootsStopsAfterTheirRollback(t *testing.T) {
	testkit.SkipIfShort(t)
	n := startCluster(t, 1)[0]
	database := n.dialClient()
	n.config.ClockOffset = time.Hour
	snapshots := takeSnapshots(n)
	rebootNode(n)
	for range 2 {
		requireValue(database.Put(newContext(t), []byte("c"), []byte("delivered"), client.WriteOptions{}))
		n.waitForHeartbeats(1)
	}
	requireStopAfterRollback(t, database, snapshots, n)
}

func TestGoClientFromABootStopsAfterItsRollback(t *testing.T) {
	testkit.SkipIfShort(t)
	nodes := startCluster(t, 3)
	for _, n := range nodes {
		n.config.ClockOffset = time.Hour
	}
	snapshots, first := takeSnapshots(nodes...), nodes[0]
	first.waitForHeartbeats(1)
	stopNodes(nodes...)
	testkit.RequireNoError(t, os.RemoveAll(first.getTimeAnchorPath()))
	first.startNode()
	var database *client.Client
	testkit.WaitUntil(t, testTimeout, "the node has opened its store", func() bool {
		var err error
		database, err = client.Dial(newContext(t), client.Config{Addresses: []string{first.config.ListenAddress}, Timeout: testTimeout})
		return err == nil
	})
	t.Cleanup(database.Close)
	rebootStoppedNodes(nodes[1:]...)
	waitUntilReady(first)
	for range 2 {
		requireValue(database.Put(newContext(t), []byte("c"), []byte("delivered"), client.WriteOptions{}))
		first.waitForHeartbeats(1)
	}
	requireStopAfterRollback(t, database, snapshots, nodes...)
}

func TestGoClientStopsAfterARollbackOfRebootsWithClocksAheadWithoutFinalize(t *testing.T) {
	checkClientStopsAfterClocksAhead(t, startNodeBeforeFinalize(t), rebootNode)
}

func TestGoClientStopsAfterARollbackOfARecoveryWithClocksAhead(t *testing.T) {
	testkit.SkipIfShort(t)
	checkClientStopsAfterClocksAhead(t, startCluster(t, 1)[0], func(n *testNode) {
		n.waitForHeartbeats(1)
		stopNodes(n)
		n.config.DataDirectory = n.copyFiles()
		recoverCluster(n.startNode())
		waitUntilReady(n)
	})
}

// The restart on the snapshot has no step, and lies between two restarts that the client knows.
func TestGoClientStopsAfterARollbackToASnapshotWithTheTimeAhead(t *testing.T) {
	for name, isRecovered := range map[string]bool{"a recovery": true, "a reboot before finalize": false} {
		t.Run(name, func(t *testing.T) {
			n := startNodeBeforeFinalize(t)
			if isRecovered {
				n.waitForFinalization()
			}
			n.config.ClockOffset = time.Hour
			rebootNode(n)
			n.waitForHeartbeats(2)
			stopNodes(n)
			snapshot := n.copyFiles()
			n.shareSeal(snapshot)
			n.startNode() // No restart of the cluster time follows the snapshot until that of the next reboot.
			waitUntilReady(n)
			n.waitForHeartbeats(8)
			if stopNodes(n); isRecovered {
				n.config.DataDirectory = n.copyFiles()
				recoverCluster(n.startNode())
				waitUntilReady(n)
			} else {
				rebootStoppedNodes(n)
			}
			database := n.dialClient()
			requireValue(database.Put(newContext(t), []byte("c"), []byte("delivered"), client.WriteOptions{}))
			requireStopAfterRollback(t, database, []string{snapshot}, n)
		})
	}
}

// The cursor gets timestamp_refused until the cluster time has reached it again.
func TestCursorExposesARollbackOfRebootsWithClocksAhead(t *testing.T) {
	testkit.SkipIfShort(t)
	n := startCluster(t, 1)[0]
	n.config.ClockOffset = 10 * time.Second
	snapshots := takeSnapshots(n)
	rebootNode(n)
	cursor := n.readScanCursor()
	stopNodes(n)
	n.config.DataDirectory, n.config.ClockOffset = snapshots[0], 0
	rebootStoppedNodes(n)
	n.waitForHTTP("/v1/scan?cursor="+cursor, "", rollbackMessage)

	// The floor of the next restart is above the cursor's expiration.
	n.waitForHeartbeats(3)
	rebootNode(n)
	n.putValue("c", "present")
	n.expectHTTP("/v1/scan?cursor="+cursor, "", http.StatusGone, rollbackMessage)
}

func TestKnownIssueClientNeitherStopsNorWritesAfterARestoreThatUndoesClocksAhead(t *testing.T) {
	testkit.SkipIfShort(t)
	n := startCluster(t, 1)[0]
	stopNodes(n)
	copyDirectory := n.copyFiles()
	n.config.ClockOffset = time.Hour
	rebootStoppedNodes(n)
	database := n.dialClient()
	for range 2 {
		requireValue(database.Put(newContext(t), []byte("c"), []byte("delivered"), client.WriteOptions{}))
		n.waitForHeartbeats(1)
	}
	stopNodes(n)
	n.config.DataDirectory, n.config.ClockOffset = copyDirectory, 0
	recoverCluster(n.startNode())
	waitUntilReady(n)
	requireValue(n.dialClient().Put(newContext(t), []byte("d"), nil, client.WriteOptions{}))

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := database.Put(ctx, []byte("e"), nil, client.WriteOptions{})
	if errors.Is(err, client.ErrHistoryCollected) {
		err = nil
	}
	testkit.RequireKnownIssue(t, err)
}
