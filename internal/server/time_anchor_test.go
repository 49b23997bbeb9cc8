package server

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/datadir"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestEstimateClusterTime(t *testing.T) {
	saved := datadir.TimeAnchor{ClusterTime: 1000, Wall: 500, BootID: "first", SinceBoot: 10}
	for present, expected := range map[datadir.TimeAnchor]hlc.Timestamp{
		{Wall: 1, BootID: "first", SinceBoot: 40}:     1030,
		{Wall: 9000, BootID: "first", SinceBoot: 40}:  1030,
		{Wall: 520, BootID: "second", SinceBoot: 40}:  1020,
		{Wall: 1, BootID: "second", SinceBoot: 40}:    0,
		{Wall: 1020, BootID: "second", SinceBoot: 40}: 0,
	} {
		if actual := estimateClusterTime(saved, present); actual != expected {
			t.Errorf("the estimate at %+v is %d, expected %d", present, actual, expected)
		}
	}
}

func skipWithoutBootClock(t *testing.T) {
	t.Helper()
	if bootID, _ := readBootClock(); bootID == "" {
		t.Skip("the operating system has no boot clock")
	}
}

func TestDowntimeOfAllNodesCountsDespiteSlowClocks(t *testing.T) {
	skipWithoutBootClock(t)
	n := startCluster(t, 1)[0]
	n.putValue("a", "delivered")
	stopNodes(n)
	time.Sleep(10 * time.Second)
	n.config.ClockOffset = -time.Hour
	waitUntilReady(n.startNode())
	n.expectHTTP("/v1/get?key=a&staleness=9s", "", http.StatusOK, "delivered")
}

func TestDowntimeOfANodeWithoutAMajorityCountsDespiteASlowClock(t *testing.T) {
	skipWithoutBootClock(t)
	nodes := startCluster(t, 3)
	n := nodes[0]
	n.putValue("a", "in transit")
	n.waitForLocalValue("a", "in transit")
	stopNodes(nodes...)
	time.Sleep(10 * time.Second)
	n.config.ClockOffset = -time.Hour
	n.startNode().waitForHTTP("/v1/get?key=a&max_staleness=1m&route=local", "", "read_timestamp")
	n.expectHTTP("/v1/get?key=a&max_staleness=9s&route=local", "", http.StatusConflict, "not_closed")
}

func TestStalenessAcrossARebootWithASlowClockIsRefused(t *testing.T) {
	n := startCluster(t, 1)[0]
	n.putValue("a", "delivered")
	stopNodes(n)
	// Without the anchor, as after a reboot, only the wall clock measures the downtime.
	testkit.RequireNoError(t, os.RemoveAll(filepath.Join(n.config.DataDirectory, "store", "time-anchor")))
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
