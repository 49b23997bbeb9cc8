package server

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// restartAtClusterVersion lowers the active version of the sole node n, because init always activates the latest.
// With an empty system log, a recovery takes the version from the identity file.
func (n *testNode) restartAtClusterVersion(version clusterversion.Version) {
	stopNodes(n)
	n.config.DataDirectory, n.config.oldestVersion = n.copyFiles(), version
	systemLogPath := filepath.Join(n.config.DataDirectory, "store", "system-log")
	testkit.RequireNoError(n.t, os.RemoveAll(systemLogPath))
	emptyLog, synced := requireValue(raftlog.Open(vfs.Default, systemLogPath)), make(chan error, 1)
	testkit.RequireNoError(n.t, emptyLog.Replay(0, func([]byte) error { return nil }))
	emptyLog.Sync(func(_ meta.DiskCounter, err error) { synced <- err })
	testkit.RequireNoError(n.t, errors.Join(<-synced, emptyLog.Close()))
	n.writeFormatVersion(version)
	n.startNode().waitForHTTP("/readyz", "", "is a copy")
	recoverCluster(n)
	waitUntilReady(n)
}

// writeFormatVersion edits the identity file of a stopped node.
func (n *testNode) writeFormatVersion(version clusterversion.Version) {
	path := filepath.Join(n.config.DataDirectory, "identity")
	_, content, _ := bytes.Cut(requireValue(os.ReadFile(path)), []byte("\n"))
	content = regexp.MustCompile(`"format_version":\d+`).ReplaceAll(content, fmt.Appendf(nil, `"format_version":%d`, version))
	testkit.RequireNoError(n.t, os.WriteFile(path, fmt.Appendf(nil, "tidemark crc32 %08x\n%s", crc32.ChecksumIEEE(content), content), 0o600))
}

// startNodeWithOldRecords returns a node that records a put or delete exactly as an earlier release records an increment to 0.
func startNodeWithOldRecords(t *testing.T) *testNode {
	t.Helper()
	t.Parallel()
	testkit.SkipIfShort(t)
	n := newTestNode(t, func(config *Config) { config.Retention = time.Hour }).startNode()
	testkit.RequireNoError(t, n.requestInit(1))
	waitUntilReady(n)
	n.restartAtClusterVersion(clusterversion.RecordedAbsentSums - 1)
	return n
}

// collectHistoryThrough lowers the retention, and waits until key is unreadable at timestamp.
func collectHistoryThrough(n *testNode, key []byte, timestamp client.Timestamp) {
	database := n.dialClient()
	n.expectHTTP("/v1/admin/setting", fmt.Sprintf(`{"name": "retention", "value": %q}`, minRetention), http.StatusOK, "")
	testkit.WaitUntil(n.t, testTimeout, "the timestamp is collected", func() bool {
		_, err := database.Get(n.t.Context(), key, client.ReadOptions{Timestamp: timestamp})
		return errors.Is(err, client.ErrHistoryCollected)
	})
}

func TestIncrementWithTheRequestIDOfAnOldPutReturnsNoSum(t *testing.T) {
	n := startNodeWithOldRecords(t)
	database, key := n.dialClient(), []byte("counter")
	increment := requireValue(database.Increment(newContext(t), key, 0, client.WriteOptions{RequestID: "increment"}))
	requireValue(database.Delete(newContext(t), key, client.WriteOptions{RequestID: "delete"}))
	requireValue(database.Put(newContext(t), key, []byte("5"), client.WriteOptions{RequestID: "put"}))
	testkit.WaitUntil(t, testTimeout, "the latest version is active", func() bool {
		response, err := n.getAdmin().FinalizeUpgrade(t.Context(), &tidemarkv1.FinalizeUpgradeRequest{})
		return err == nil && clusterversion.Version(response.GetActiveVersion()) == clusterversion.Latest
	})
	replacedAt := requireValue(database.Put(newContext(t), key, []byte("6"), client.WriteOptions{}))
	expectRepeats := func(expectedErr error) {
		t.Helper()
		for _, requestID := range []string{"put", "delete"} {
			options := client.WriteOptions{RequestID: requestID}
			if result, err := database.Increment(newContext(t), key, 1, options); !errors.Is(err, expectedErr) {
				t.Errorf("an increment with request ID %q returned %+v and error %v, expected %v", requestID, result, err, expectedErr)
			}
			results := requireValue(database.WriteBatch(newContext(t), []client.Write{{Key: key, IsIncrement: true, Delta: 1, WriteOptions: options}}))
			if !errors.Is(results[0].Err, expectedErr) {
				t.Errorf("a batch with request ID %q returned %+v, expected %v", requestID, results[0], expectedErr)
			}
		}
		if repeated := requireValue(database.Increment(newContext(t), key, 0, client.WriteOptions{RequestID: "increment"})); repeated != increment {
			t.Errorf("the repeated increment returned %+v, expected %+v", repeated, increment)
		}
	}
	expectRepeats(client.ErrConditionFailed)
	collectHistoryThrough(n, key, replacedAt)
	expectRepeats(client.ErrOutcomeUnknown)
}

func TestCurrentVersionVerifiesAnOldRecordAfterTheRetention(t *testing.T) {
	n := startNodeWithOldRecords(t)
	database, options := n.dialClient(), client.WriteOptions{RequestID: "order"}
	requireValue(database.Put(newContext(t), []byte("five"), []byte("5"), options))
	expected := client.IncrementResult{Timestamp: requireValue(database.Put(newContext(t), []byte("zero"), []byte("0"), options))}
	collectHistoryThrough(n, []byte("zero"), expected.Timestamp)
	if result, err := database.Increment(newContext(t), []byte("zero"), -5, options); err != nil || result != expected {
		t.Errorf("the repeat of an increment to 0 returned %+v and error %v, expected %+v", result, err, expected)
	}
	if result, err := database.Increment(newContext(t), []byte("five"), -5, options); !errors.Is(err, client.ErrConditionFailed) {
		t.Errorf("an increment with the request ID of a put returned %+v and error %v, expected condition_failed", result, err)
	}
}

func TestKnownIssueOldIncrementToZeroLosesItsResult(t *testing.T) {
	n := startNodeWithOldRecords(t)
	database, key, options := n.dialClient(), []byte("stock"), client.WriteOptions{RequestID: "order"}
	expected := client.IncrementResult{Timestamp: requireValue(database.Put(newContext(t), key, []byte("0"), options))}
	collectHistoryThrough(n, key, requireValue(database.Put(newContext(t), key, []byte("6"), client.WriteOptions{})))
	result, err := database.Increment(newContext(t), key, -5, options)
	if !errors.Is(err, client.ErrOutcomeUnknown) && (err != nil || result != expected) {
		t.Fatalf("the repeat returned %+v and error %v, expected %+v or outcome_unknown", result, err, expected)
	}
	testkit.RequireKnownIssue(t, err)
}
