package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The node has the same inputs as after a downtime of a day with a correct clock, after which the row must be absent.
func TestKnownIssueMostClocksAheadExpireRowsEarly(t *testing.T) {
	testkit.SkipInQuickRun(t)
	n := startCluster(t, 1)[0]
	n.expectHTTP("/v1/put", `{"key": "session/7", "value": "open", "ttl": "12h"}`, http.StatusOK, "timestamp")
	stopNodes(n)
	n.config.ClockOffset = 24 * time.Hour
	waitUntilReady(n.startNode())
	var violation error
	if reply := n.expectHTTP("/v1/get?key=session/7", "", http.StatusOK, "read_timestamp"); !strings.Contains(reply, "open") {
		n.waitForHTTP("/v1/admin/holds", "", "rows that a step of the cluster time has expired")
		violation = fmt.Errorf("a row with a TTL of 12 hours is absent after a restart: %s", reply)
	}
	testkit.RequireKnownIssue(t, violation)
}
