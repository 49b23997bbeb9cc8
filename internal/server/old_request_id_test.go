package server

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"testing"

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
	n.config.DataDirectory = n.copyFiles()
	systemLogPath := filepath.Join(n.config.DataDirectory, "store", "system-log")
	testkit.RequireNoError(n.t, os.RemoveAll(systemLogPath))
	emptyLog, synced := requireValue(raftlog.Open(vfs.Default, systemLogPath)), make(chan error, 1)
	testkit.RequireNoError(n.t, emptyLog.Replay(0, func([]byte) error { return nil }))
	emptyLog.Sync(func(_ meta.DiskCounter, err error) { synced <- err })
	testkit.RequireNoError(n.t, errors.Join(<-synced, emptyLog.Close()))
	path := filepath.Join(n.config.DataDirectory, "identity")
	_, content, _ := bytes.Cut(requireValue(os.ReadFile(path)), []byte("\n"))
	content = regexp.MustCompile(`"format_version":\d+`).ReplaceAll(content, fmt.Appendf(nil, `"format_version":%d`, version))
	testkit.RequireNoError(n.t, os.WriteFile(path, fmt.Appendf(nil, "tidemark crc32 %08x\n%s", crc32.ChecksumIEEE(content), content), 0o600))
	n.startNode().waitForHTTP("/readyz", "", "is a copy")
	recoverCluster(n)
	waitUntilReady(n)
}

func TestKnownIssueIncrementWithTheRequestIDOfAnOldPutReturnsZero(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	n := newTestNode(t, func(config *Config) { config.Retention = minRetention }).startNode()
	testkit.RequireNoError(t, n.requestInit(1))
	waitUntilReady(n)
	n.restartAtClusterVersion(clusterversion.RecordedAbsentSums - 1)
	database, key, options := n.dialClient(), []byte("counter"), client.WriteOptions{RequestID: "put"}
	timestamp := requireValue(database.Put(newContext(t), key, []byte("5"), options))
	testkit.WaitUntil(t, testTimeout, "the latest version is active", func() bool {
		response, err := n.getAdmin().FinalizeUpgrade(t.Context(), &tidemarkv1.FinalizeUpgradeRequest{})
		return err == nil && clusterversion.Version(response.GetActiveVersion()) == clusterversion.Latest
	})
	n.putValue("counter", "6")
	testkit.WaitUntil(t, testTimeout, "the put's timestamp is collected", func() bool {
		_, err := database.Get(t.Context(), key, client.ReadOptions{Timestamp: timestamp})
		return errors.Is(err, client.ErrHistoryCollected)
	})
	var violation error
	if result, err := database.Increment(newContext(t), key, 1, options); !errors.Is(err, client.ErrConditionFailed) {
		if err != nil || result.Value != 0 || result.Timestamp != timestamp {
			t.Fatalf("the increment returned %+v and error %v, expected 0 at the put's timestamp %s", result, err, timestamp)
		}
		violation = errors.New("an increment of 6 by 1 returned 0, expected condition_failed")
	}
	testkit.RequireKnownIssue(t, violation)
}
