package server

import (
	"fmt"
	"io"
	"testing"
	"time"
)

func TestShutdownFinishesAPutThatIsBeingReceived(t *testing.T) {
	const body = `{"key": "a", "value": "booked"}`
	n := limitedNode{testNode: startCluster(t, 1)[0]}
	conn := n.dialHTTP()
	expectPrefix(t, conn.sendRequest(fmt.Sprintf("POST /v1/put HTTP/1.1\r\nHost: 127.0.0.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", len(body))), "100")
	idle := n.dialHTTP()
	expectPrefix(t, idle.sendRequest(formatGet("/healthz")), "200")
	n.cancel()
	_, _ = io.Copy(io.Discard, idle) // The shutdown closes it.
	time.Sleep(200 * time.Millisecond)
	expectPrefix(t, conn.sendRequest(body), "200")
}
