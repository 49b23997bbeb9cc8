package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// checkPromptWrite returns an error unless a write succeeds within maxDuration.
func (n *testNode) checkPromptWrite(path, body string, maxDuration time.Duration) error {
	startedAt := time.Now()
	status, reply := n.callHTTP(path, body)
	if status != http.StatusOK && !strings.Contains(reply, "outcome_unknown") && !strings.Contains(reply, "unavailable") {
		n.t.Fatalf("%s returned %d %s, expected success, outcome_unknown or unavailable", path, status, reply)
	}
	if elapsed := time.Since(startedAt); status != http.StatusOK || elapsed > maxDuration {
		return fmt.Errorf("%s returned %s after %s, expected success within %s", path, reply, elapsed, maxDuration)
	}
	return nil
}

// The upload, the forwarding and the replication need 6.4 s in all.
func TestKnownIssueLargestCommitDegradesEachOfItsLeaseholders(t *testing.T) {
	testkit.SkipIfShort(t)
	nodes := startCluster(t, 3)
	for _, n := range nodes {
		n.expectHTTP("/v1/faults", `{"network_bytes_per_second": 5000000}`, http.StatusOK, "network_bytes_per_second")
	}
	var writes []string
	for index := range 8 {
		writes = append(writes, fmt.Sprintf(`{"key": "a%d", "value": %q}`, index, strings.Repeat("x", 1_000_000)))
	}
	testkit.SearchForKnownIssue(t, func() error {
		return nodes[0].checkPromptWrite("/v1/commit", `{"timeout": "12s", "writes": [`+strings.Join(writes, ",")+`]}`, 12*time.Second)
	})
}

// The forwarded request and the reply both cross the delayed network.
func TestKnownIssueDelayedGatewayDelaysItsRequests(t *testing.T) {
	testkit.SkipIfShort(t)
	nodes := startCluster(t, 3)
	delayed := nodes[2]
	delayed.expectHTTP("/v1/faults", `{"network_delay": "1s"}`, http.StatusOK, "network_delay")
	nodes[0].waitForHTTP("/v1/status", "", "degradation")
	nodes[0].putValue("a", "1")
	testkit.RequireKnownIssue(t, delayed.checkPromptWrite("/v1/put", `{"key": "a", "value": "2"}`, 2*time.Second))
}
