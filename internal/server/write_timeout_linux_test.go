package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestWriteTimeoutCoversTheWaitBehindAnHTTPReply(t *testing.T) {
	const body = `{"key": "a", "value": "late", "timeout": "100ms"}`
	n := limitedNode{testNode: startCluster(t, 1)[0]}
	n.putValue("large", strings.Repeat("v", meta.MaxValueBytes))
	conn := n.dialHTTP()
	requireValue(fmt.Fprintf(conn, "%sPOST /v1/put HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n%s",
		formatGet("/v1/get?timeout=30s"+strings.Repeat("&key=large", 16)), len(body), body))
	time.Sleep(10 * shortWriteTimeout)
	expectPrefix(t, conn.sendRequest(""), "200")
	expectPrefix(t, conn.sendRequest(""), "503")
}
