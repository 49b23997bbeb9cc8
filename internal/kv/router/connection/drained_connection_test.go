package connection

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// A call can choose a connection just before its replacement.
func TestReplacedConnectionDoesNotReportAShutdown(t *testing.T) {
	target := &Node{pool: newTestPool(t), ID: 1}
	target.location.Store(&Location{})
	conn := newConnection(target)
	conn.startDraining()
	_, err := conn.matchReplies(dataprotocol.NewFrameReader(strings.NewReader(""), dataprotocol.MaxReplyFrameBytes), nil)
	testkit.RequireNoError(t, err)
	const expected = "the connection to node 1 has been drained and closed"
	if failure := conn.SendRequest(Request{kind: KindShortRead}); failure == nil || failure.Message != expected {
		t.Errorf("the error is %v, expected %q", failure, expected)
	}
}
