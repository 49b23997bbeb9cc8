package server

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The range keeps a majority. With a delay of 350 ms, the put succeeds.
func TestKnownIssueWritesFailThroughAVeryDistantRelay(t *testing.T) {
	gateway, holder, relay := startClusterWithRemoteLease(t)
	gateway.putValue("a", "before")
	relay.expectHTTP("/v1/faults", `{"network_delay": "600ms"}`, http.StatusOK, "")
	holder.expectHTTP("/v1/faults", fmt.Sprintf(`{"blocked_nodes": [%d]}`, gateway.getID()), http.StatusOK, "")
	var violation error
	if status, reply := gateway.callHTTP("/v1/put", `{"key": "a", "value": "during", "timeout": "10s"}`); status != http.StatusOK {
		violation = fmt.Errorf("the put returned %s", reply)
	}
	for _, n := range []*testNode{relay, holder} {
		n.expectHTTP("/v1/faults", "{}", http.StatusOK, "")
	}
	testkit.RequireKnownIssue(t, violation)
}
