package server

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"os"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/storage/objectstore"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/backup"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const rollbackMessage = "restarted on old or empty disks"

// readScanCursor returns the cursor of a scan over two new rows.
func (n *testNode) readScanCursor() string {
	n.putValue("a", "delivered")
	n.putValue("b", "delivered")
	var page struct{ Cursor string }
	testkit.RequireNoError(n.t, json.Unmarshal([]byte(n.expectHTTP("/v1/scan?limit=1", "", http.StatusOK, "cursor")), &page))
	return url.QueryEscape(page.Cursor)
}

// startRolledBackNode returns a node that has rebooted on a snapshot, and the cursors of scans from before and after that snapshot.
func startRolledBackNode(t *testing.T) (n *testNode, keptCursor, lostCursor string) {
	t.Helper()
	testkit.SkipIfShort(t)
	n = startCluster(t, 1)[0]
	keptCursor = n.readScanCursor()
	snapshots := takeSnapshots(n)
	lostCursor = n.readScanCursor()
	stopNodes(n)
	n.config.DataDirectory = snapshots[0]
	rebootStoppedNodes(n)
	return n, keptCursor, lostCursor
}

func TestCursorExposesARollbackAfterAClockStep(t *testing.T) {
	n, keptCursor, lostCursor := startRolledBackNode(t)
	database := n.dialClient()
	fetchFloor := func() int64 { return requireValue(database.FetchTopology(newContext(t))).GetAgeFloor() }
	earlierCursor, floor := n.readScanCursor(), fetchFloor()
	n.expectHTTP("/v1/faults", `{"clock_offset": "10s"}`, http.StatusOK, "")
	testkit.WaitUntil(t, testTimeout, "the cluster time steps", func() bool { return fetchFloor() > floor })

	n.waitForHTTP("/v1/scan?cursor="+lostCursor, "", rollbackMessage)
	for _, cursor := range []string{keptCursor, earlierCursor, n.readScanCursor()} {
		n.expectHTTP("/v1/scan?cursor="+cursor, "", http.StatusOK, "delivered")
	}
}

func TestCursorExposesARollbackAfterASecondReboot(t *testing.T) {
	n, keptCursor, lostCursor := startRolledBackNode(t)
	earlierCursor := n.readScanCursor()
	stopNodes(n)
	rebootStoppedNodes(n)
	n.putValue("c", "present")
	n.expectHTTP("/v1/scan?cursor="+lostCursor, "", http.StatusGone, rollbackMessage)
	request := client.ScanRequest{Cursor: requireValue(url.QueryUnescape(lostCursor))}
	_, err := n.dialClient().ScanPage(newContext(t), request, client.ReadOptions{})
	expectCode(t, err, meta.CodeHistoryCollected, rollbackMessage)
	for _, cursor := range []string{keptCursor, earlierCursor} {
		n.expectHTTP("/v1/scan?cursor="+cursor, "", http.StatusOK, "delivered")
	}
}

func (n *testNode) waitForFinalization() {
	testkit.WaitUntil(n.t, testTimeout, "the latest version is active", func() bool {
		response, err := n.getAdmin().FinalizeUpgrade(newContext(n.t), &tidemarkv1.FinalizeUpgradeRequest{})
		return err == nil && clusterversion.Version(response.GetActiveVersion()) == clusterversion.Latest
	})
	n.waitForHeartbeats(3) // The first may precede the finalization, the second records the restart, and the third returns it.
}

func (n *testNode) waitForHeartbeats(count int) {
	database := n.dialClient()
	fetchExpiration := func() int64 { return requireValue(database.FetchTopology(newContext(n.t))).GetAgeExpiration() }
	for range count {
		expiration := fetchExpiration()
		testkit.WaitUntil(n.t, testTimeout, "a heartbeat is answered", func() bool { return fetchExpiration() > expiration })
	}
}

func startNodeBeforeFinalize(t *testing.T) *testNode {
	t.Helper()
	testkit.SkipIfShort(t)
	t.Parallel()
	n := newTestNode(t, func(config *Config) { config.Retention = time.Hour }).startNode()
	testkit.RequireNoError(t, n.requestInit(1))
	waitUntilReady(n)
	n.restartAtClusterVersion(clusterversion.RecordedRestarts - 1)
	return n
}

// rebootTwiceOn converts a snapshot below clusterversion.Oldest, as a release binary does.
func (n *testNode) rebootTwiceOn(snapshot string) {
	stopNodes(n)
	n.config.DataDirectory, n.config.oldestVersion = snapshot, 0
	rebootStoppedNodes(n)
	stopNodes(n)
	rebootStoppedNodes(n)
}

// rollBackToBeforeFinalize calls observe after a snapshot at the previous cluster version, which has keptCursor. The node then reboots twice on it.
func rollBackToBeforeFinalize(t *testing.T, observe func(*testNode)) (n *testNode, keptCursor string) {
	t.Helper()
	n = startNodeBeforeFinalize(t)
	keptCursor = n.readScanCursor()
	snapshots := takeSnapshots(n)
	observe(n)
	n.rebootTwiceOn(snapshots[0])
	return n, keptCursor
}

func TestGoClientStopsAfterARollbackToBeforeFinalizeAndASecondReboot(t *testing.T) {
	var database *client.Client
	rollBackToBeforeFinalize(t, func(n *testNode) {
		database = n.dialClient()
		n.waitForFinalization()
		requireValue(database.Put(newContext(t), []byte("c"), []byte("delivered"), client.WriteOptions{}))
	})
	testkit.WaitUntil(t, testTimeout, "the client stops", func() bool {
		_, err := database.Get(newContext(t), []byte("c"), client.ReadOptions{})
		return errors.Is(err, client.ErrHistoryCollected)
	})
}

func TestGoClientStopsAfterARollbackAndASecondRebootWithoutFinalize(t *testing.T) {
	var database *client.Client
	rollBackToBeforeFinalize(t, func(n *testNode) {
		database = n.dialClient()
		requireValue(database.Put(newContext(t), []byte("c"), []byte("delivered"), client.WriteOptions{}))
	})
	testkit.WaitUntil(t, testTimeout, "the client stops", func() bool {
		_, err := database.Get(newContext(t), []byte("c"), client.ReadOptions{})
		return errors.Is(err, client.ErrHistoryCollected)
	})
}

func TestGoClientContinuesAfterTwoRebootsWithoutFinalize(t *testing.T) {
	n := startNodeBeforeFinalize(t)
	database := n.dialClient()
	requireValue(database.Put(newContext(t), []byte("c"), []byte("delivered"), client.WriteOptions{}))
	n.rebootTwiceOn(n.config.DataDirectory)
	for range 3 {
		requireValue(database.Get(newContext(t), []byte("c"), client.ReadOptions{}))
		n.waitForHeartbeats(1)
	}
}

// A node of the previous release would refuse a cursor with a mark.
func TestKnownIssueCursorFromBeforeFinalizeExposesNoRollback(t *testing.T) {
	var lostCursor string
	n, _ := rollBackToBeforeFinalize(t, func(n *testNode) { lostCursor = n.readScanCursor() })
	var violation error
	request := client.ScanRequest{Cursor: requireValue(url.QueryUnescape(lostCursor))}
	if _, err := n.dialClient().ScanPage(newContext(t), request, client.ReadOptions{}); !errors.Is(err, client.ErrHistoryCollected) {
		testkit.RequireNoError(t, err)
		violation = errors.New("the scan continues after the loss of its rows, expected history_collected")
	}
	testkit.RequireKnownIssue(t, violation)
}

func TestCursorExposesARollbackToBeforeFinalizeAfterASecondReboot(t *testing.T) {
	var lostCursor string
	n, keptCursor := rollBackToBeforeFinalize(t, func(n *testNode) {
		n.waitForFinalization()
		lostCursor = n.readScanCursor()
	})
	expectRollback := func() {
		t.Helper()
		presentCursor := n.readScanCursor()
		n.expectHTTP("/v1/scan?cursor="+lostCursor, "", http.StatusGone, rollbackMessage)
		request := client.ScanRequest{Cursor: requireValue(url.QueryUnescape(lostCursor))}
		_, err := n.dialClient().ScanPage(newContext(t), request, client.ReadOptions{})
		expectCode(t, err, meta.CodeHistoryCollected, rollbackMessage)
		for _, cursor := range []string{keptCursor, presentCursor} {
			n.expectHTTP("/v1/scan?cursor="+cursor, "", http.StatusOK, "delivered")
		}
	}
	expectRollback()
	n.waitForFinalization()
	expectRollback()
}

// The client is idle between the rollback and the second reboot, so it gets no pong in between.
func TestGoClientStopsAfterARollbackAndASecondReboot(t *testing.T) {
	testkit.SkipIfShort(t)
	n := startCluster(t, 1)[0]
	snapshots := takeSnapshots(n)
	database := n.dialClient()
	requireValue(database.Put(newContext(t), []byte("c"), []byte("delivered"), client.WriteOptions{}))
	stopNodes(n)
	n.config.DataDirectory = snapshots[0]
	rebootStoppedNodes(n)
	stopNodes(n)
	rebootStoppedNodes(n)
	testkit.WaitUntil(t, testTimeout, "the client stops", func() bool {
		_, err := database.Get(newContext(t), []byte("c"), client.ReadOptions{})
		return errors.Is(err, client.ErrHistoryCollected)
	})
}

func (n *testNode) runBackup(directory string) (backup.Run, error) {
	config := rpcclient.Config{Address: n.config.ListenAddress, Timeout: testTimeout}
	cluster := requireValue(backup.Dial(newContext(n.t), config, func(string, int64, int64) {}))
	defer cluster.Close()
	return cluster.RunBackup(newContext(n.t), objectstore.Location{Directory: directory})
}

// startChainWithAFailedAttempt leaves the hold of an attempt at the second run.
func (n *testNode) startChainWithAFailedAttempt(directory string) {
	ctx := newContext(n.t)
	first, holds := requireValue(n.runBackup(directory)), tidemarkv1.NewDirectoryClient(n.dialNode())
	request := &tidemarkv1.CreateHoldRequest{Timestamp: int64(first.Timestamp + 1), Label: backupstate.ChainHoldPrefix + first.ChainID}
	holdID := requireValue(holds.CreateHold(ctx, request)).GetHold().GetId()
	requireValue(holds.RenewHold(ctx, &tidemarkv1.RenewHoldRequest{HoldId: holdID, Ttl: durationpb.New(time.Hour)}))
}

func TestHoldOfAFailedBackupHidesNoRollback(t *testing.T) {
	testkit.SkipIfShort(t)
	n, directory := startCluster(t, 1)[0], t.TempDir()
	n.startChainWithAFailedAttempt(directory)
	snapshots := takeSnapshots(n)
	n.putValue("a", "delivered")
	requireValue(n.runBackup(directory))
	stopNodes(n)
	n.config.DataDirectory = snapshots[0]
	rebootStoppedNodes(n)
	_, err := n.runBackup(directory)
	expectCode(t, err, meta.CodeConditionFailed, rollbackMessage)
}

func TestBackupDuringTheBootExposesARollback(t *testing.T) {
	testkit.SkipIfShort(t)
	n, directory := startCluster(t, 1)[0], t.TempDir()
	n.startChainWithAFailedAttempt(directory)
	snapshots := takeSnapshots(n)
	requireValue(n.runBackup(directory))
	stopNodes(n)
	n.config.DataDirectory = snapshots[0]
	testkit.RequireNoError(t, os.RemoveAll(n.getTimeAnchorPath()))
	n.startNode()
	var err error
	testkit.WaitUntil(t, testTimeout, "a run succeeds, or fails permanently", func() bool {
		config := rpcclient.Config{Address: n.config.ListenAddress, Timeout: testTimeout}
		var cluster *backup.Cluster
		if cluster, err = backup.Dial(newContext(t), config, func(string, int64, int64) {}); err == nil {
			defer cluster.Close()
			_, err = cluster.RunBackup(newContext(t), objectstore.Location{Directory: directory})
		}
		return !backup.IsTransient(err)
	})
	expectCode(t, err, meta.CodeConditionFailed, rollbackMessage)
}

func TestGoClientStopsAfterARollbackToAnEarlierGeneration(t *testing.T) {
	testkit.SkipIfShort(t)
	n := startCluster(t, 1)[0]
	snapshots := takeSnapshots(n)
	stopNodes(n)
	n.config.DataDirectory = n.copyFiles()
	recoverCluster(n.startNode())
	waitUntilReady(n)
	database := n.dialClient()
	requireValue(database.Put(newContext(t), []byte("c"), []byte("delivered"), client.WriteOptions{}))
	stopNodes(n)
	n.config.DataDirectory = snapshots[0]
	rebootStoppedNodes(n)
	testkit.WaitUntil(t, testTimeout, "the client stops", func() bool {
		_, err := database.Get(newContext(t), []byte("c"), client.ReadOptions{})
		return errors.Is(err, client.ErrHistoryCollected)
	})
}

func TestHoldOfAFailedBackupHidesNoRollbackToBeforeFinalize(t *testing.T) {
	n, directory := startNodeBeforeFinalize(t), t.TempDir()
	n.startChainWithAFailedAttempt(directory)
	snapshots := takeSnapshots(n)
	n.waitForFinalization()
	n.putValue("a", "delivered")
	requireValue(n.runBackup(directory))
	n.rebootTwiceOn(snapshots[0])
	_, err := n.runBackup(directory)
	expectCode(t, err, meta.CodeConditionFailed, rollbackMessage)
}

// Only the hold of the first attempt remains if the second has failed too, after it has stored its manifest.
func TestChainContinuesOnTheHoldOfAnEarlierAttempt(t *testing.T) {
	n := startNodeBeforeFinalize(t)
	for _, isFinalized := range []bool{false, true} {
		directory := t.TempDir()
		n.startChainWithAFailedAttempt(directory)
		second, holds := requireValue(n.runBackup(directory)), tidemarkv1.NewDirectoryClient(n.dialNode())
		request := &tidemarkv1.CreateHoldRequest{Timestamp: int64(second.Timestamp - 1), Label: backupstate.ChainHoldPrefix + second.ChainID}
		holdID := requireValue(holds.CreateHold(newContext(t), request)).GetHold().GetId()
		requireValue(holds.RenewHold(newContext(t), &tidemarkv1.RenewHoldRequest{HoldId: holdID, Ttl: durationpb.New(time.Hour)}))
		requireValue(holds.ReleaseHold(newContext(t), &tidemarkv1.ReleaseHoldRequest{HoldId: second.HoldID}))
		if isFinalized {
			stopNodes(n)
			rebootStoppedNodes(n)
		}
		requireValue(n.runBackup(directory))
		n.waitForFinalization()
	}
}
