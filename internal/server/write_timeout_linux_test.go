package server

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// sendPutBehindUnreadReply keeps sending laterInput after the put, and returns the put's response.
// The timeout must be well below the 10 s after which the connection is closed as stalled.
func sendPutBehindUnreadReply(t *testing.T, timeout time.Duration, laterInput string) string {
	t.Helper()
	body := fmt.Sprintf(`{"key": "a", "value": "late", "timeout": %q}`, timeout)
	n := limitedNode{testNode: startCluster(t, 1)[0]}
	n.putValue("large", strings.Repeat("v", meta.MaxValueBytes))
	conn := n.dialHTTP()
	requireValue(fmt.Fprintf(conn, "%sPOST /v1/put HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n%s",
		formatGet("/v1/get?timeout=30s"+strings.Repeat("&key=large", 16)), len(body), body))
	go func() {
		for retry.SleepFor(t.Context(), shortWriteTimeout) == nil {
			_, _ = io.WriteString(conn, laterInput)
		}
	}()
	time.Sleep(timeout + time.Second)
	expectPrefix(t, conn.sendRequest(""), "200")
	return conn.sendRequest("")
}

func TestWriteTimeoutCoversTheWaitBehindAnHTTPReply(t *testing.T) {
	expectPrefix(t, sendPutBehindUnreadReply(t, shortWriteTimeout, ""), "503")
}

func TestKnownIssueLaterPipelinedRequestRestartsAWritesTimeout(t *testing.T) {
	var violation error
	if response := sendPutBehindUnreadReply(t, 4*time.Second, formatGet("/healthz")); strings.HasPrefix(response, "200") || strings.Contains(response, "outcome_unknown") {
		violation = fmt.Errorf("the put began after its timeout: %s", response)
	}
	testkit.RequireKnownIssue(t, violation)
}
