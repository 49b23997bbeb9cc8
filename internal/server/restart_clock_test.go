package server

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/bulk"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
)

func TestRestartWithoutARebootHasAKnownDowntime(t *testing.T) {
	skipWithoutBootClock(t)
	nodes := startCluster(t, 2)
	n := nodes[0]
	n.putValue("a", "delivered")
	waitForTimeAnchors(t, nodes...)
	stopNodes(nodes...)
	// The second node starts first, so that the system leader has both clock reports when it starts the cluster time.
	nodes[1].config.ClockOffset = 5 * time.Second
	waitUntilReady(nodes[1].startNode(), n.startNode())
	n.waitForHTTP("/v1/get?key=a&staleness=1s", "", "delivered")
	n.waitForHTTP("/v1/get?key=a&staleness=9m", "", "read_timestamp")
}

func TestKnownIssueReadAtAPastTimeIgnoresTheFormerClusterTimeOffset(t *testing.T) {
	t.Parallel()
	n := startNodes(t, 1, func(config *Config) { config.ClockOffset = -time.Hour })[0]
	testkit.RequireNoError(t, n.requestInit(1))
	waitUntilReady(n)
	n.putValue("a", "in transit")
	readTime := time.Now().UTC().Format(time.RFC3339Nano)
	n.putValue("a", "delivered")
	stopNodes(n)
	n.config.ClockOffset = 0
	waitUntilReady(n.startNode())
	n.waitForHTTP("/v1/get?key=a", "", "delivered")
	var violation error
	if status, reply := n.callHTTP("/v1/get?key=a&timestamp="+readTime, ""); status == http.StatusOK && strings.Contains(reply, "delivered") {
		violation = fmt.Errorf("the read at %s returns a write that started later: %s", readTime, reply)
	}
	testkit.RequireKnownIssue(t, violation)
}

func TestKnownIssueExportUnderstatesTheAgeAfterARebootWithASlowClock(t *testing.T) {
	const downtime = 10 * time.Second
	nodes := startCluster(t, 3)
	n := nodes[0]
	n.putValue("a", "in transit")
	n.waitForLocalValue("a", "in transit")
	stopNodes(n)
	stoppedAt := time.Now()
	stopNodes(nodes[1:]...)
	// Without the anchor, as after a reboot, only the wall clock measures the downtime.
	testkit.RequireNoError(t, os.RemoveAll(filepath.Join(n.config.DataDirectory, "store", "time-anchor")))
	time.Sleep(downtime - time.Since(stoppedAt))
	n.config.ClockOffset = -time.Hour
	n.startNode().waitForHTTP("/v1/get?key=a&min_timestamp=1&route=local", "", "read_timestamp")
	ctx, address := newContext(t), n.config.ListenAddress
	database, err := client.Dial(ctx, client.Config{Addresses: []string{address}})
	testkit.RequireNoError(t, err)
	defer database.Close()
	options := bulk.ReachableOptions{Prefix: []byte("a"), MaxStaleness: downtime, Node: rpcclient.Config{Address: address}}
	var violation error
	if result, err := bulk.ExportReachable(ctx, database, io.Discard, options); err != nil {
		t.Logf("ExportReachable returned %v", err)
	} else {
		violation = fmt.Errorf("the export accepts a snapshot that is older than MaxStaleness %v, with a measured age of %v",
			downtime, database.ReadClock().Sub(result.Timestamp))
	}
	testkit.RequireKnownIssue(t, violation)
}

func (n *testNode) getTimeAnchorPath() string {
	return filepath.Join(n.config.DataDirectory, "store", "time-anchor")
}

func waitForTimeAnchors(t *testing.T, nodes ...*testNode) {
	t.Helper()
	for _, n := range nodes {
		testkit.WaitUntil(t, testTimeout, "the time anchor", func() bool {
			_, err := os.Stat(n.getTimeAnchorPath())
			return err == nil
		})
	}
}
