package router

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// newRelayedNode returns a gateway's view of a node that was 1 ms away. A dial now takes dialDuration,
// and the node answers its hello and each ping after the result of getRoundTrip.
func newRelayedNode(t *testing.T, dialDuration time.Duration, getRoundTrip func(pongCount int) time.Duration) *node {
	t.Helper()
	gateway := NewGateway(GatewayConfig{NodeID: 1, Time: hlc.NewSystemSource(), Dial: func(ctx context.Context, _ NodeID, _ string) (net.Conn, error) {
		if err := retry.SleepFor(ctx, dialDuration); err != nil {
			return nil, err
		}
		local, remote := net.Pipe()
		go func() {
			for pongCount := 0; ; pongCount++ {
				if _, err := remote.Read(make([]byte, 1<<10)); err != nil || retry.SleepFor(ctx, getRoundTrip(pongCount)) != nil {
					return
				}
				_, _ = remote.Write(dataprotocol.AppendPong(nil, dataprotocol.Pong{}))
			}
		}()
		return local, nil
	}})
	t.Cleanup(func() {
		gateway.Close()
		time.Sleep(time.Second) // The monitor must end before the bubble does.
	})
	gateway.nodes.applyTopology(&tidemarkv1.Topology{Nodes: []*tidemarkv1.Node{{Id: 2}}})
	target := gateway.nodes.findNode(2)
	target.roundTrip.Store(int64(time.Millisecond))
	return target
}

func TestGatewayConnectsThroughARelayThatExceedsTheDialTimeout(t *testing.T) {
	testkit.RunInBubble(t, func(t *testing.T) {
		t.Helper()
		target := newRelayedNode(t, 2*dialTimeout, func(int) time.Duration { return time.Second })
		for deadline := time.Now().Add(10 * time.Second); !target.getConnection().isEstablished.Load(); time.Sleep(pingInterval) {
			if time.Now().After(deadline) {
				t.Fatal("no connection has opened within 10s")
			}
		}
	})
}

func TestRelayedConnectionIsJudgedByItsOwnRoundTrip(t *testing.T) {
	testkit.RunInBubble(t, func(t *testing.T) {
		t.Helper()
		const relayedRoundTrip = 1200 * time.Millisecond
		roundTrips := []time.Duration{relayedRoundTrip, time.Millisecond}
		conn := newRelayedNode(t, 0, func(pongCount int) time.Duration { return roundTrips[min(pongCount, 1)] }).getConnection()
		for index, roundTrip := range roundTrips {
			if index > 0 {
				conn.requestPing()
			}
			time.Sleep(2 * relayedRoundTrip)
			conn.mutex.Lock()
			isDown := conn.measureIdleDurationLocked(&check{interval: relayedRoundTrip}) >= downTimeout
			conn.health.idleDuration = 0
			conn.mutex.Unlock()
			if isDown != (roundTrip < relayedRoundTrip) {
				t.Errorf("with a round trip of %s, isDown is %t after a silence of %s", roundTrip, isDown, relayedRoundTrip)
			}
		}
	})
}
