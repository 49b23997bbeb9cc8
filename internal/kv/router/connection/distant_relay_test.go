package connection

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// newRelayedNode returns a gateway's view of a node that was 1 ms away. A dial now takes dialDuration,
// and the node answers its hello and each ping after the result of getRoundTrip.
func newRelayedNode(t *testing.T, dialDuration time.Duration, getRoundTrip func(pongCount int) time.Duration) *Node {
	t.Helper()
	target := newGatewayPeer(t, func(ctx context.Context) (net.Conn, error) {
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
	})
	target.roundTrip.Store(int64(time.Millisecond))
	return target
}

func TestGatewayConnectsThroughARelayThatExceedsTheDialTimeout(t *testing.T) {
	testkit.RunInBubble(t, func(t *testing.T) {
		t.Helper()
		target := newRelayedNode(t, 2*dialTimeout, func(int) time.Duration { return time.Second })
		for deadline := time.Now().Add(10 * time.Second); !target.GetConnection().isEstablished.Load(); time.Sleep(PingInterval) {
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
		conn := newRelayedNode(t, 0, func(pongCount int) time.Duration { return roundTrips[min(pongCount, 1)] }).GetConnection()
		for index, roundTrip := range roundTrips {
			if index > 0 {
				conn.RequestPing()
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
