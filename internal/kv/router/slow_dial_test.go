package router

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestSlowDialOfAGatewayLeavesTimeForTheHello(t *testing.T) {
	testkit.RunInBubble(t, func(t *testing.T) {
		t.Helper()
		local, remote := net.Pipe()
		var dialedAt time.Time
		gateway := NewGateway(GatewayConfig{NodeID: 1, Time: hlc.NewSystemSource(), Dial: func(context.Context, NodeID, string) (net.Conn, error) {
			time.Sleep(dialTimeout * 9 / 10)
			dialedAt = time.Now()
			return local, nil
		}})
		defer gateway.Close()
		gateway.nodes.applyTopology(&tidemarkv1.Topology{Nodes: []*tidemarkv1.Node{{Id: 1}, {Id: 2}}})
		gateway.nodes.findNode(2).getConnection()
		_, _ = io.Copy(io.Discard, remote)
		if elapsed := time.Since(dialedAt); elapsed < dialTimeout || elapsed > 2*dialTimeout {
			t.Errorf("the gateway waited %s for the answer to its hello, expected about %s", elapsed, dialTimeout)
		}
	})
}
