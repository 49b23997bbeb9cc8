package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// startWithPendingStep gives a node the same inputs as a downtime of a day with a correct clock would.
func startWithPendingStep(t *testing.T) *testNode {
	t.Helper()
	testkit.SkipInQuickRun(t)
	n := startCluster(t, 1)[0]
	n.expectHTTP("/v1/put", `{"key": "session/7", "value": "41", "ttl": "12h"}`, http.StatusOK, "timestamp")
	n.expectHTTP("/v1/put", `{"key": "token/1", "value": "valid", "ttl": "48h"}`, http.StatusOK, "timestamp")
	n.expectHTTP("/v1/put", `{"key": "shipment/1", "value": "7"}`, http.StatusOK, "timestamp")
	stopNodes(n)
	n.config.ClockOffset = 24 * time.Hour
	waitUntilReady(n.startNode())
	n.waitForHTTP("/v1/get?key=shipment/1", "", `"7"`)
	return n
}

func TestPendingClockStepRefusesOnlyWhatDependsOnIt(t *testing.T) {
	n := startWithPendingStep(t)
	readAt := n.dialClient().ReadClock()
	for _, request := range [][2]string{
		{"get?key=session/7&"}, {"get?key=session/7&key=shipment/1&"}, {"get?key=session/7&max_staleness=1s&"},
		{"scan?prefix=se&"}, {"scan?prefix=s&reverse=true&"}, {"count?prefix=s&"}, {"aggregate?prefix=s&"},
		{"put?", `{"key": "session/7", "value": "1", "if_timestamp": "0"}`},
		{"increment?", `{"key": "session/7", "delta": "1"}`},
		{"put?", `{"key": "session/8", "value": "1", "ttl": "1h"}`},
		{"commit?", `{"writes": [{"key": "session/8", "value": "1", "ttl": "1h"}]}`},
		{"commit?", `{"checks": [{"key": "session/7", "if_timestamp": "0"}], "writes": [{"key": "x", "value": "1"}]}`},
		{"commit?", fmt.Sprintf(`{"read_timestamp": "%d", "read_keys": ["session/7"], "writes": [{"key": "x", "value": "1"}]}`, readAt)},
		{"commit?", fmt.Sprintf(`{"read_timestamp": "%d", "read_intervals": [{"prefix": "se"}], "writes": [{"key": "x", "value": "1"}]}`, readAt)},
	} {
		n.expectHTTP("/v1/"+request[0]+"timeout=30s", request[1], http.StatusServiceUnavailable, meta.ClockStepAdvice)
	}
	if _, reply, _ := n.sendHTTP(fmt.Sprintf("/v1/watch?prefix=session/&timestamp=%d", readAt), "", nil); !strings.Contains(reply, meta.ClockStepAdvice) {
		t.Errorf("a watch ends with %s, expected a refusal", reply)
	}

	formatTime := func(lead time.Duration) string {
		return time.Now().Add(24*time.Hour + lead).UTC().Format(time.RFC3339Nano)
	}
	requestID := uuid.Must(uuid.NewV7())
	for range 2 {
		n.expectHTTP("/v1/increment", fmt.Sprintf(`{"key": "shipment/1", "delta": "1", "request_id": %q, "max_timestamp": %q}`, requestID, formatTime(time.Minute)), http.StatusOK, `"8"`)
	}
	n.expectHTTP("/v1/put", fmt.Sprintf(`{"key": "shipment/1", "value": "late", "max_timestamp": %q}`, formatTime(-time.Minute)), http.StatusConflict, "max_timestamp")
	n.expectHTTP("/v1/put", `{"key": "shipment/2", "value": "new", "if_timestamp": "0"}`, http.StatusOK, "timestamp")
	n.waitForHTTP("/v1/get?key=shipment/2&min_timestamp="+formatTime(100*time.Millisecond), "", "new")
	n.expectHTTP("/v1/get?key=shipment/1&timestamp="+formatTime(-time.Hour), "", http.StatusConflict, "timestamp_refused")
	n.expectHTTP("/v1/get?key=token/1", "", http.StatusOK, "valid")
	n.expectHTTP("/v1/count?prefix=shipment/", "", http.StatusOK, "2")
	n.expectHTTP("/v1/scan?prefix=s&reverse=true&limit=1", "", http.StatusOK, "shipment/2")

	n.expectHTTP("/v1/status", "", http.StatusOK, meta.ClockStepAdvice)
	n.expectHTTP("/metrics", "", http.StatusOK, "tidemark_clock_step_pending_seconds 86")
	if code, reply, _ := n.sendHTTP("/v1/admin/clock-step", `{"decision": "confirm"}`, nil); code != http.StatusBadRequest || !strings.Contains(reply, commandticket.Header) {
		t.Errorf("a decision without a ticket gets status %d: %s", code, reply)
	}
}

func TestRejectedClockStepKeepsTheRows(t *testing.T) {
	n := startWithPendingStep(t)
	n.expectHTTP("/v1/admin/clock-step", `{"decision": "reject"}`, http.StatusOK, "step")
	n.waitForHTTP("/v1/get?key=session/7", "", `"41"`)
	n.expectHTTP("/v1/increment", `{"key": "session/7", "delta": "1"}`, http.StatusOK, `"42"`)
	n.expectHTTP("/v1/status", "", http.StatusOK, "has rejected")
}

func TestConfirmedClockStepExpiresTheRowsWithinIt(t *testing.T) {
	n := startWithPendingStep(t)
	n.expectHTTP("/v1/admin/clock-step", `{"decision": "confirm"}`, http.StatusOK, "step")
	n.waitForHTTP("/metrics", "", "tidemark_clock_step_pending_seconds 0")
	n.waitForHTTP("/v1/put", `{"key": "session/7", "value": "new", "ttl": "1h", "if_timestamp": "0"}`, `{"timestamp"`)
	n.expectHTTP("/v1/get?key=token/1", "", http.StatusOK, "valid")
	n.expectHTTP("/v1/admin/clock-step", `{"decision": "confirm"}`, http.StatusPreconditionFailed, "no step")
}

// The node has the same inputs as after a reboot of five minutes with a correct clock, which must need no operator.
func TestKnownIssueClocksSlightlyAheadExpireRowsEarly(t *testing.T) {
	testkit.SkipInQuickRun(t)
	n := startCluster(t, 1)[0]
	n.expectHTTP("/v1/admin/setting", `{"name": "retention", "value": "10m"}`, http.StatusOK, "")
	n.expectHTTP("/v1/put", `{"key": "session/7", "value": "open", "ttl": "4m"}`, http.StatusOK, "timestamp")
	stopNodes(n)
	n.config.ClockOffset = 5 * time.Minute
	waitUntilReady(n.startNode())
	var violation error
	if reply := n.expectHTTP("/v1/get?key=session/7", "", http.StatusOK, "read_timestamp"); !strings.Contains(reply, "open") {
		violation = fmt.Errorf("a row with a TTL of 4 minutes is absent after a restart: %s", reply)
	}
	testkit.RequireKnownIssue(t, violation)
}
