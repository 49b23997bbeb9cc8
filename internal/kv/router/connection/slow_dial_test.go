package connection

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestSlowDialOfAGatewayLeavesTimeForTheHello(t *testing.T) {
	testkit.RunInBubble(t, func(t *testing.T) {
		t.Helper()
		local, remote := net.Pipe()
		var dialedAt time.Time
		newGatewayPeer(t, func(context.Context) (net.Conn, error) {
			time.Sleep(dialTimeout * 9 / 10)
			dialedAt = time.Now()
			return local, nil
		}).GetConnection()
		_, _ = io.Copy(io.Discard, remote)
		if elapsed := time.Since(dialedAt); elapsed < dialTimeout || elapsed > 2*dialTimeout {
			t.Errorf("the gateway waited %s for the answer to its hello, expected about %s", elapsed, dialTimeout)
		}
	})
}
