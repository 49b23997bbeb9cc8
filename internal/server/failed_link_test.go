package server

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func startClusterWithRemoteLease(t *testing.T) (gateway, holder, relay *testNode) {
	t.Helper()
	nodes := createCluster(t, 3)
	nodes[1].acquireLeases()
	return nodes[0], nodes[1], nodes[2]
}

// acquireLeases prefers the region of n for all leases, and waits until n has that of the key "a".
func (n *testNode) acquireLeases() {
	n.t.Helper()
	n.expectHTTP("/v1/admin/lease-preference", fmt.Sprintf(`{"prefix": "", "region": %q}`, n.config.Region), http.StatusOK, "")
	n.waitForHTTP("/v1/get?route=local&key=a", "", "read_timestamp")
}

func TestGatewayWritesContinueAcrossAFailedLink(t *testing.T) {
	t.Parallel()
	gateway, holder, _ := startClusterWithRemoteLease(t)
	gateway.putValue("a", "before")
	holder.expectHTTP("/v1/faults", fmt.Sprintf(`{"blocked_nodes": [%d]}`, gateway.getID()), http.StatusOK, "")
	gateway.expectHTTP("/v1/put", `{"key": "a", "value": "during"}`, http.StatusOK, "timestamp")
	gateway.expectValue("a", "during")
	holder.expectHTTP("/v1/faults", "{}", http.StatusOK, "")
	gateway.putValue("a", "after")
}

func TestAdminCallsContinueAcrossAFailedLink(t *testing.T) {
	t.Parallel()
	gateway, holder, _ := startClusterWithRemoteLease(t)
	gateway.expectHTTP("/v1/admin/split", `{"key": "c"}`, http.StatusOK, "")
	holder.expectHTTP("/v1/faults", fmt.Sprintf(`{"blocked_nodes": [%d]}`, gateway.getID()), http.StatusOK, "")
	gateway.expectHTTP("/v1/admin/split", `{"key": "b"}`, http.StatusOK, "")
}

// The handshakes with the relay, between it and the holder, and with the holder run one after another.
func TestKnownIssueFirstWriteThroughADistantRelayIsLate(t *testing.T) {
	t.Parallel()
	testkit.SearchForKnownIssue(t, func() error {
		gateway, holder, relay := startClusterWithRemoteLease(t)
		defer stopNodes(gateway, holder, relay)
		gateway.putValue("a", "before")
		relay.expectHTTP("/v1/faults", `{"network_delay": "220ms"}`, http.StatusOK, "")
		holder.expectHTTP("/v1/faults", fmt.Sprintf(`{"blocked_nodes": [%d]}`, gateway.getID()), http.StatusOK, "")
		return gateway.checkPutLatency()
	})
}

// checkPutLatency returns an error if a put takes over 2 s.
func (n *testNode) checkPutLatency() error {
	const maxLatency = 2 * time.Second
	startedAt := time.Now()
	n.waitForHTTP("/v1/put", `{"key": "a", "value": "during"}`, `"timestamp"`)
	if elapsed := time.Since(startedAt); elapsed > maxLatency {
		return fmt.Errorf("the put took %v, expected at most %v", elapsed, maxLatency)
	}
	return nil
}

// Each attempt takes longer than the silence after which a healthy node counts as down.
func TestLoneWriteSucceedsThroughADelayedGateway(t *testing.T) {
	t.Parallel()
	gateway, _, _ := startClusterWithRemoteLease(t)
	gateway.putValue("a", "before")
	gateway.expectHTTP("/v1/faults", `{"network_delay": "1s"}`, http.StatusOK, "")
	gateway.expectHTTP("/v1/put", `{"key": "a", "value": "during"}`, http.StatusOK, `"timestamp"`)
	gateway.expectHTTP("/v1/faults", "{}", http.StatusOK, "")
}

// Neither the forwarded request nor the reply can avoid the gateway's network.
func TestDelayedGatewayIsNotReady(t *testing.T) {
	t.Parallel()
	gateway, _, _ := startClusterWithRemoteLease(t)
	gateway.putValue("a", "before")
	gateway.expectHTTP("/v1/faults", `{"network_delay": "400ms"}`, http.StatusOK, "")
	gateway.waitForHTTP("/readyz", "", "has a degraded network")
	gateway.expectHTTP("/v1/faults", "{}", http.StatusOK, "")
	gateway.waitForHTTP("/readyz", "", "ok")
}
