package server

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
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

func TestKnownIssueSecondRebootHidesARollbackFromCursors(t *testing.T) {
	n, _, lostCursor := startRolledBackNode(t)
	n.waitForHTTP("/v1/scan?cursor="+lostCursor, "", rollbackMessage)
	stopNodes(n)
	rebootStoppedNodes(n)
	n.putValue("c", "present")
	var violation error
	if _, reply := n.callHTTP("/v1/scan?cursor="+lostCursor, ""); !strings.Contains(reply, rollbackMessage) {
		violation = fmt.Errorf("the scan returns %s, expected %s", reply, meta.CodeHistoryCollected)
	}
	testkit.RequireKnownIssue(t, violation)
}
