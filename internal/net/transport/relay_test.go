package transport

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestTunnelGoesAroundAFailedLinkUntilItReturns(t *testing.T) {
	for _, isBlockedByDialer := range []bool{true, false} {
		dialer, target, relay := startNode(t, 1), startNode(t, 2), startNode(t, 3)
		dialer.addPeer(target)
		relay.addPeer(target)
		relay.addPeer(dialer)
		sendUntilReceived(t, relay, dialer)
		blocker, blocked := target, []meta.NodeID{1}
		if isBlockedByDialer {
			blocker, blocked = dialer, []meta.NodeID{2}
		}
		blocker.SetBlockedNodes(nil, blocked)
		var hasDirectLink atomic.Bool
		conn, err := dialer.DialTunnelOrRelay(t.Context(), 2, func() { hasDirectLink.Store(true) })
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, echoThroughTunnel(conn, testTimeout))

		relay.SetBlockedNodes([]meta.NodeID{2}, nil)
		ctx, cancel := context.WithTimeout(t.Context(), directProbeInterval+relayDelay)
		_, err = dialer.DialTunnelOrRelay(ctx, 2, func() {})
		if cancel(); err == nil || hasDirectLink.Load() {
			t.Fatalf("with both routes blocked, the error is %v, and a direct link is reported: %t", err, hasDirectLink.Load())
		}
		blocker.SetBlockedNodes(nil, nil)
		testkit.WaitUntil(t, testTimeout, "the direct link is reported", hasDirectLink.Load)
	}
}
