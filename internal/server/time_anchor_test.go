package server

import (
	"net/http"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/server/startup"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func skipWithoutBootClock(t *testing.T) {
	t.Helper()
	if bootID, _ := startup.ReadBootClock(); bootID == "" {
		testkit.SkipOutsideCI(t, "the operating system has no boot clock")
	}
}

func TestDowntimeOfAllNodesCountsTowardsAStaleness(t *testing.T) {
	testkit.SkipInQuickRun(t)
	skipWithoutBootClock(t)
	n := startCluster(t, 1)[0]
	n.putValue("a", "delivered")
	stopNodes(n)
	time.Sleep(10 * time.Second)
	waitUntilReady(n.startNode())
	n.expectHTTP("/v1/get?key=a&staleness=9s", "", http.StatusOK, "delivered")
}

func TestDowntimeOfANodeWithoutAMajorityCountsTowardsAMaxStaleness(t *testing.T) {
	skipWithoutBootClock(t)
	nodes := startCluster(t, 3)
	n := nodes[0]
	n.putValue("a", "in transit")
	n.waitForLocalValue("a", "in transit")
	stopNodes(nodes...)
	time.Sleep(10 * time.Second)
	n.startNode().waitForHTTP("/v1/get?key=a&max_staleness=5m&route=local", "", "read_timestamp")
	n.expectHTTP("/v1/get?key=a&max_staleness=9s&route=local", "", http.StatusConflict, "not_closed")
}

func TestStalenessAcrossARestartWithASlowClockIsRefused(t *testing.T) {
	testkit.SkipInQuickRun(t)
	n := startCluster(t, 1)[0]
	n.putValue("a", "delivered")
	stopNodes(n)
	n.config.ClockOffset = -time.Hour
	for range 2 {
		waitUntilReady(n.startNode())
		n.waitForHTTP("/v1/get?key=a&staleness=4s", "", "delivered")
		n.expectHTTP("/v1/get?key=a&staleness=9m", "", http.StatusServiceUnavailable, "downtime")
		n.expectHTTP("/v1/scan?staleness=9m", "", http.StatusServiceUnavailable, "downtime")
		n.expectHTTP("/v1/get?key=a&max_staleness=9m", "", http.StatusOK, "delivered")
		stopNodes(n)
	}
}

func TestReadAtATimeOfDayIsRefusedAfterTheClocksHaveBeenAhead(t *testing.T) {
	testkit.SkipInQuickRun(t)
	n := startCluster(t, 1)[0]
	for _, offset := range []time.Duration{time.Hour, 0} {
		stopNodes(n)
		n.config.ClockOffset = offset
		waitUntilReady(n.startNode())
		n.putValue("a", "delivered")
	}
	for _, request := range []string{"/v1/get?key=a&timestamp=", "/v1/get?key=a&min_timestamp=", "/v1/scan?timestamp="} {
		n.expectHTTP(request+time.Now().UTC().Format(time.RFC3339Nano), "", http.StatusConflict, "differs from the cluster time")
	}
}

func TestNodeThatRestartsOnASlowClockWithoutAMajorityRefusesAMaxStaleness(t *testing.T) {
	testkit.SkipIfShort(t)
	nodes := startCluster(t, 3)
	n := nodes[0]
	n.putValue("a", "delivered")
	waitForTimeAnchors(t, n)
	stopNodes(nodes...)
	n.config.ClockOffset = -time.Hour
	n.startNode().waitForHTTP("/v1/get?key=a&min_timestamp=1&route=local", "", "read_timestamp")
	n.expectHTTP("/v1/get?key=a&max_staleness=1m&route=local&timeout=500ms", "", http.StatusServiceUnavailable, "unavailable")
}
