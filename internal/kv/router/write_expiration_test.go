package router_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// CheckExpiration is the leaseholder's check of a write that has been delayed on its way. putKey has a timeout of testTimeout.
func TestLeaseholderRefusesAWriteAfterItsTimeout(t *testing.T) {
	runOnBothClients(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		t.Helper()
		cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply func() (hlc.Timestamp, *meta.Error)) (hlc.Timestamp, *meta.Error) {
			if deadline := hlc.NewSystemSource().ReadWall().Add(testTimeout); write.CheckExpiration(deadline) == nil {
				t.Errorf("the write may be proposed until %v after its timeout", write.Expiration.Sub(deadline))
			}
			return apply()
		})
		putKey(t, db, "a", "1")
	})
}

// The cluster time loses 500 ms while the client is idle, as it does in 25 s of a slew.
func TestIdleClientRenewsItsClockBeforeAWrite(t *testing.T) {
	const timeout, loss = 5 * time.Second, 500 * time.Millisecond
	cluster := startCluster(t, fakecluster.Config{})
	db := dialNode(t, cluster, 3)
	db.DisableClockRefresh()
	putKey(t, db, "connect", "")
	time.Sleep(timeout + 4*time.Second)
	for nodeID := router.NodeID(1); nodeID <= 3; nodeID++ {
		cluster.GetNode(nodeID).SetClockOffset(-loss)
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply applyFunc) (hlc.Timestamp, *meta.Error) {
		if lifetime := write.Expiration.Sub(hlc.NewSystemSource().ReadWall().Add(-loss)); lifetime > timeout {
			t.Errorf("the write may be proposed for %v, with a timeout of %v", lifetime, timeout)
		}
		return apply()
	})
	_, err := db.Put(ctx, []byte("a"), nil, router.WriteOptions{})
	expectEqual(t, "error", err, nil)
}

func TestIdleClientsWriteFailsOverFromAnUnresponsiveLeaseholder(t *testing.T) {
	cluster := startCluster(t, fakecluster.Config{})
	db := dialNode(t, cluster, 3)
	putKey(t, db, "connect", "")
	const timeout = 15 * time.Second
	time.Sleep(timeout + 4*time.Second)
	cluster.GetNode(1).SetPaused(true)
	cluster.MoveLease("", 2)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := db.Put(ctx, []byte("a"), nil, router.WriteOptions{})
	expectEqual(t, "error", err, nil)
}

// Unlike an idle client, a paused one has sent no pings, so its write first waits for a clock sample.
func TestPausedClientsWriteFailsOverFromAnUnresponsiveLeaseholder(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		t.Helper()
		const timeout = 15 * time.Second
		db := dialNode(t, cluster, 3)
		db.DisableClockRefresh()
		putKey(t, db, "connect", "")
		time.Sleep(timeout + 4*time.Second)
		cluster.GetNode(1).SetPaused(true)
		cluster.MoveLease("", 2)
		_, err := db.Put(router.WithTimeout(t.Context(), timeout), []byte("a"), nil, router.WriteOptions{})
		expectEqual(t, "error", err, nil)
	})
}

func TestIdleClientsWriteWithAShortTimeoutTakesOneRoundTrip(t *testing.T) {
	const roundTrip, slewPerPing = 150 * time.Millisecond, 2 * time.Second / 50
	excess := measureExpirationExcess(t, roundTrip)
	if excess > slewPerPing+roundTrip/2 {
		t.Errorf("the write may be proposed until %v after its timeout", excess)
	}
	if lifetime := getShortTimeout(roundTrip) + excess; lifetime < roundTrip {
		t.Errorf("the lifetime of the write is %v, expected at least %v", lifetime, roundTrip)
	}
}

func TestSlewBetweenTwoPingsDoesNotDelayAWritesExpiration(t *testing.T) {
	if excess := measureExpirationExcess(t, 150*time.Millisecond); excess > 0 {
		t.Errorf("the write may be proposed until %v after its timeout", excess)
	}
}

// getShortTimeout returns a timeout that has room for one round trip, but not for two.
func getShortTimeout(roundTrip time.Duration) time.Duration { return 2*roundTrip - 20*time.Millisecond }

// measureExpirationExcess returns the expiration minus the deadline of a write that must succeed within two round trips.
// Before it, the client is idle for a minute, of which a slew takes 2% from the cluster time.
func measureExpirationExcess(t *testing.T, roundTrip time.Duration) (excess time.Duration) {
	t.Helper()
	const idleDuration = time.Minute
	timeout := getShortTimeout(roundTrip)
	config := fakecluster.Config{RoundTrips: socket.RoundTrips{{RegionA: "us-east", RegionB: "eu-west", Duration: roundTrip}}}
	runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
		t.Helper()
		db := dialNode(t, cluster, 3)
		putKey(t, db, "connect", "")
		for elapsed := time.Duration(0); elapsed <= idleDuration; elapsed += time.Second {
			for nodeID := router.NodeID(1); nodeID <= 3; nodeID++ {
				cluster.GetNode(nodeID).SetClockOffset(-elapsed / 50)
			}
			time.Sleep(time.Second)
		}
		deadline := hlc.NewSystemSource().ReadWall().Add(timeout - idleDuration/50)
		var expiration atomic.Int64
		cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply applyFunc) (hlc.Timestamp, *meta.Error) {
			expiration.Store(int64(write.Expiration))
			return apply()
		})
		_, err := db.Put(router.WithTimeout(t.Context(), timeout), []byte("a"), nil, router.WriteOptions{})
		expectEqual(t, "error", err, nil)
		excess = hlc.Timestamp(expiration.Load()).Sub(deadline)
	})
	return excess
}

func TestOnlyAGoClientThatHasWrittenPingsWhileIdle(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		t.Helper()
		countReceivedBytes := func() int {
			return cluster.GetNode(1).CountReceivedBytes() + cluster.GetNode(2).CountReceivedBytes() + cluster.GetNode(3).CountReceivedBytes()
		}
		countIdleBytes := func() int {
			time.Sleep(time.Minute + time.Second/8)
			byteCount := countReceivedBytes()
			time.Sleep(time.Minute)
			return countReceivedBytes() - byteCount
		}
		db := dialNode(t, cluster, 3)
		putKey(t, cluster.GetNode(3).GetGateway(), "a", "1")
		expectEqual(t, "idle bytes after a gateway's write", countIdleBytes(), 0)
		pingBytes := len(dataprotocol.AppendSignal(nil, dataprotocol.KindPing))
		getKey(t, db, "a", strong)
		expectEqual(t, "idle bytes after a Go client's read", countIdleBytes(), 0)
		putKey(t, db, "a", "2")
		expectEqual(t, "idle bytes after a Go client's write", countIdleBytes(), 30*pingBytes)
	})
}

// The followers are as distant as the leaseholder, and the timeout has no room for a third round trip.
func TestExpiredWriteIsRepeatedWithoutAskingAFollower(t *testing.T) {
	const roundTrip = 150 * time.Millisecond
	config := fakecluster.Config{RoundTrips: socket.RoundTrips{
		{RegionA: "us-east", RegionB: "eu-west", Duration: roundTrip}, {RegionA: "us-west", RegionB: "eu-west", Duration: roundTrip},
	}}
	runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
		t.Helper()
		cluster.MoveReplicas("", 1, 2)
		db := dialNode(t, cluster, 3)
		putKey(t, db, "connect", "")
		cluster.GetNode(1).SetClockOffset(time.Hour)
		startedAt := time.Now()
		putKey(t, db, "a", "1")
		expectEqual(t, "round trips", int(time.Since(startedAt)/roundTrip), 2)
	})
}

// checkGatewayExpiration returns an error if a gateway's write can start after its timeout, which is below three round trips.
// The leaseholder's time has lost loss in the idleDuration since the previous write, and no heartbeat has told the gateway yet.
func checkGatewayExpiration(t *testing.T, idleDuration, loss time.Duration) (violation error) {
	t.Helper()
	const roundTrip, timeout = 10 * time.Millisecond, 30 * time.Millisecond
	config := fakecluster.Config{RoundTrips: socket.RoundTrips{{RegionA: "us-east", RegionB: "eu-west", Duration: roundTrip}}}
	runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
		t.Helper()
		gateway, leaseholder := cluster.GetNode(3).GetGateway(), cluster.GetNode(1)
		putKey(t, gateway, "connect", "")
		time.Sleep(idleDuration)
		leaseholder.SetClockOffset(-loss)
		deadline := hlc.NewSystemSource().ReadWall().Add(timeout - loss)
		var expiration atomic.Int64
		leaseholder.InterceptWrites(func(write *meta.Write, apply applyFunc) (hlc.Timestamp, *meta.Error) {
			expiration.CompareAndSwap(0, int64(write.Expiration))
			return apply()
		})
		_, err := gateway.Put(router.WithTimeout(t.Context(), timeout), []byte("a"), nil, router.WriteOptions{})
		expectEqual(t, "error", err, nil)
		if excess := hlc.Timestamp(expiration.Load()).Sub(deadline); excess > 0 {
			violation = fmt.Errorf("the write may be proposed until %v after its timeout", excess)
		}
	})
	return violation
}

func TestSlewSinceTheLastPongDoesNotDelayAGatewaysExpiration(t *testing.T) {
	const idleDuration = 900 * time.Millisecond
	testkit.RequireNoError(t, checkGatewayExpiration(t, idleDuration, idleDuration/50))
}

func TestSlewBetweenTwoHeartbeatsDoesNotDelayAnIdleGatewaysExpiration(t *testing.T) {
	const heartbeatAge = 500 * time.Millisecond
	testkit.RequireNoError(t, checkGatewayExpiration(t, 2*time.Second, heartbeatAge/50))
}

// The gateway has followed a forward slew, and the leaseholder has had no heartbeat answered for a whole TTL.
func TestSlewThatTheLeaseholderMissedDoesNotDelayAnIdleGatewaysExpiration(t *testing.T) {
	const livenessTTL = 3 * time.Second
	testkit.RequireNoError(t, checkGatewayExpiration(t, 2*time.Second, livenessTTL/50))
}

// The leaseholder's heartbeats take 200 ms longer to return than to arrive, so its time lags by half of that.
func TestKnownIssueLaggingLeaseholderDelaysAnIdleGatewaysExpiration(t *testing.T) {
	testkit.RequireKnownIssue(t, checkGatewayExpiration(t, 2*time.Second, 100*time.Millisecond))
}
