package server

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

var floodWrite = client.Write{Key: []byte("a"), Value: []byte(strings.Repeat("v", 1024))}

// startFloodedNode delays the applies, so that writes arrive faster than they commit on a machine of any speed.
// The key "b" is in another range.
func startFloodedNode(t *testing.T, memoryBytes int64) (*testNode, *client.Client) {
	t.Helper()
	t.Setenv("GOMEMLIMIT", "off")
	n := startNodes(t, 1, func(c *Config) { c.MemoryBytes, c.ShutdownTimeout = memoryBytes, time.Second })[0]
	requireValue(n.getAdmin().Init(newContext(t), &tidemarkv1.InitRequest{ExpectedNodeCount: 1, SplitKeys: [][]byte{{'b'}}}))
	waitUntilReady(n)
	n.expectHTTP("/v1/faults", `{"apply_delay": "1m"}`, http.StatusOK, "")
	flooder := requireValue(client.Dial(newContext(t), client.Config{Addresses: []string{n.config.ListenAddress}, Timeout: testTimeout}))
	t.Cleanup(func() { flooder.Close() })
	return n, flooder
}

func TestKnownIssueWriteFloodGetsOtherClientsRefused(t *testing.T) {
	const batchLength = 1000
	n, flooder := startFloodedNode(t, 1<<30)
	value := strings.Repeat("v", 2*len(floodWrite.Value))
	var violation error
	for start := time.Now(); time.Since(start) < testTimeout && violation == nil; {
		for range batchLength {
			flooder.WriteAsync(floodWrite, func(client.WriteResult) {})
		}
		if _, reply := n.callHTTP("/v1/put?timeout=50ms", fmt.Sprintf(`{"key": "b", "value": %q}`, value)); strings.Contains(reply, "overloaded") {
			violation = fmt.Errorf("another client's only put, to another range, got %s", reply)
		}
	}
	testkit.RequireKnownIssue(t, violation)
}

// The fault suite's ascending-load needs only half as many writes, because a node's growing heap lowers the share of each connection.
func TestKnownIssueBulkWritersAreRefusedInsteadOfSlowed(t *testing.T) {
	const writeCount = 16_000
	_, flooder := startFloodedNode(t, 256<<20)
	results := make(chan error, writeCount)
	for range writeCount {
		flooder.WriteAsync(floodWrite, func(result client.WriteResult) { results <- result.Err })
	}
	violation := <-results
	if !errors.Is(violation, client.ErrOverloaded) {
		violation = nil
	}
	testkit.RequireKnownIssue(t, violation)
}
