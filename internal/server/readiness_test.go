package server

import (
	"net/http"
	"testing"
	"time"
)

func TestThirdNodeIsNotReadyWhileOneDiskCanEndTheCluster(t *testing.T) {
	nodes := startCluster(t, 2)
	// The last node has received init, and is the system group's sole voter.
	absent, first := nodes[0], nodes[1]
	stopNodes(absent)
	third := newTestNode(t)
	third.config.JoinAddresses = []string{first.config.ListenAddress}
	third.startNode().waitForHTTP("/readyz", "", "three voters")
	time.Sleep(10 * minStartupSampleInterval)
	third.expectHTTP("/readyz", "", http.StatusServiceUnavailable, "three voters")

	waitUntilReady(absent.startNode(), third)
	stopNodes(first)
	third.putValue("a", "survives")
}
