package router_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// failures lists the ways in which a node fails and recovers. A killed node returns on another port.
var failures = map[string]struct{ fail, restore func(*fakecluster.Node) }{
	"killed": {(*fakecluster.Node).Kill, (*fakecluster.Node).Start},
	"paused": {func(n *fakecluster.Node) { n.SetPaused(true) }, func(n *fakecluster.Node) { n.SetPaused(false) }},
}

func TestReadsLeaveAFailedReplicaAndReturn(t *testing.T) {
	for name, failure := range failures {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
				db := disableHedging(dialNode(t, cluster, 3))
				getKey(t, db, "a", stale)
				failure.fail(cluster.GetNode(3))
				expectEqual(t, "served elsewhere", getKey(t, db, "a", stale).ServedBy.NodeID != 3, true)
				expectEqual(t, "next read avoids the node", getKey(t, db, "a", stale).ServedBy.IsFirstAttempt, true)
				_, err := db.Get(newContext(t), []byte("a"), router.ReadOptions{Staleness: time.Second, Route: router.RouteNearestOnly})
				expectError(t, err, router.ErrUnavailable)
				failure.restore(cluster.GetNode(3))
				testkit.WaitUntil(t, testTimeout, "reads are local again", func() bool { return getKey(t, db, "a", stale).ServedBy.NodeID == 3 })
			})
		})
	}
}

func TestReadStaysLocalWhileEveryNodeIsPaused(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := disableHedging(dialNode(t, cluster, 3))
		getKey(t, db, "a", stale)
		setPaused := func(isPaused bool) {
			for _, nodeID := range []router.NodeID{3, 2, 1} {
				cluster.GetNode(nodeID).SetPaused(isPaused)
			}
		}
		setPaused(true)
		// One node alone would be considered down after 500 ms.
		time.AfterFunc(1200*time.Millisecond, func() { setPaused(false) })
		servedBy := getKey(t, db, "a", stale).ServedBy
		expectEqual(t, "node", servedBy.NodeID, 3)
		expectEqual(t, "IsFirstAttempt", servedBy.IsFirstAttempt, true)
	})
}

// The read's hedges get no reply.
func TestFirstAttemptOutlastsAPauseOfEveryNode(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := dialNode(t, cluster, 3)
		getKey(t, db, "a", stale)
		for nodeID := range router.NodeID(3) {
			cluster.GetNode(nodeID + 1).SetPaused(true)
		}
		// One node alone would be considered down after 500 ms, and its attempt dropped.
		time.AfterFunc(1200*time.Millisecond, func() { cluster.GetNode(3).SetPaused(false) })
		servedBy := getKey(t, db, "a", stale).ServedBy
		expectEqual(t, "node", servedBy.NodeID, 3)
		expectEqual(t, "IsFirstAttempt", servedBy.IsFirstAttempt, true)
	})
}

func TestRevokedTokenIsNotReportedAsAnOutage(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := dialNode(t, cluster, 3)
		// The route permits one replica, so no connection to another node can report the error.
		nearestOnly := router.ReadOptions{Staleness: 3 * time.Second, Route: router.RouteNearestOnly}
		getKey(t, db, "a", nearestOnly)
		cluster.GetNode(3).RevokeToken()
		testkit.WaitUntil(t, testTimeout, "reads fail as unauthenticated", func() bool {
			_, err := db.Get(newContext(t), []byte("a"), nearestOnly)
			return errors.Is(err, router.ErrUnauthenticated)
		})
	})
}

func TestReadsFindTheReplacementOfADeadReplica(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{Regions: []meta.Region{"us-east", "us-west", "eu-west", "eu-west"}}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := disableHedging(dialNode(t, cluster, 3))
		getKey(t, db, "a", stale)
		cluster.FreezeDirectory(1, 2, 3)
		cluster.GetNode(3).Kill()
		getKey(t, db, "a", stale)
		cluster.MoveReplicas("", 1, 2, 4)
		testkit.WaitUntil(t, testTimeout, "reads are local again", func() bool { return getKey(t, db, "a", stale).ServedBy.NodeID == 4 })
	})
}

func TestCallsFindMovedReplicasAlthoughTheNearestDirectoryIsOutdated(t *testing.T) {
	config := fakecluster.Config{Regions: slices.Concat(fakecluster.ThreeRegions, fakecluster.ThreeRegions)}
	runWithoutHedging(t, config, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		putKey(t, db, "a", "1")
		cluster.FreezeDirectory(3)
		cluster.MoveReplicas("", 4, 5, 6)
		cluster.MoveLease("", 4)
		expectEqual(t, "node", getKey(t, db, "a", strong).ServedBy.NodeID, 4)
	})
}

func TestWritesFollowTheLeaseOfAFailedNode(t *testing.T) {
	for name, failure := range failures {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
				db := dialNode(t, cluster, 3)
				putKey(t, db, "a", "1")
				failure.fail(cluster.GetNode(1))
				time.AfterFunc(100*time.Millisecond, func() { cluster.MoveLease("", 2) })
				putKey(t, db, "a", "2")
				expectEqual(t, "node", getKey(t, db, "a", strong).ServedBy.NodeID, 2)
			})
		})
	}
}

func TestReadWaitsForItsFollowerWhileTheLeaseholderIsDown(t *testing.T) {
	for name, failure := range failures {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
				db := disableHedging(dialNode(t, cluster, 3))
				getKey(t, db, "a", strong)
				failure.fail(cluster.GetNode(1))
				cluster.GetNode(2).SetLag(time.Hour)
				cluster.GetNode(3).SetLag(3*time.Second + 50*time.Millisecond)
				expectEqual(t, "node", getKey(t, db, "a", stale).ServedBy.NodeID, 3)
			})
		})
	}
}

func TestCutOffRegionServesWhatItHasClosed(t *testing.T) {
	runOnBothClients(t, fakecluster.Config{SplitKeys: []string{"m"}}, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		cluster.Load("a", "1")
		cluster.Load("z", "2")
		cluster.GetNode(1).SetPaused(true)
		cluster.GetNode(2).SetPaused(true)
		cluster.GetNode(3).SetLag(time.Minute)
		ctx := newContext(t)
		page, err := db.ScanPage(ctx, router.ScanRequest{}, router.ReadOptions{MaxStaleness: 10 * time.Minute})
		expectEqual(t, "error", err, nil)
		expectEqual(t, "items", formatItems(page.Items), "[a=1 z=2]")

		_, err = db.Get(ctx, []byte("a"), stale)
		expectError(t, err, router.ErrNotClosed)
		_, err = db.GetMany(ctx, convertToBytes("a", "z"), strong)
		expectError(t, err, router.ErrUnavailable)
		_, err = db.Put(ctx, []byte("a"), nil, router.WriteOptions{})
		expectError(t, err, router.ErrUnavailable)
		expectEqual(t, "context error after the errors", ctx.Err(), nil)

		cluster.GetNode(1).SetPaused(false)
		putKey(t, db, "a", "healed")
	})
}

// The region's cached replicas and system member are on a node that is gone, and the cached topology lacks its successor.
func TestCutOffRegionFindsItsReplacedReplicas(t *testing.T) {
	config := fakecluster.Config{Regions: slices.Concat(fakecluster.ThreeRegions, []meta.Region{"eu-west", "eu-west"})}
	for index := range 1200 {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("%04d", index))
	}
	runWithBothConnectors(t, config, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
		moveAllReplicas := func(nodeIDs ...router.NodeID) {
			for _, key := range append([]string{""}, config.SplitKeys...) {
				cluster.MoveReplicas(key, nodeIDs...)
			}
		}
		cluster.Load("1100", "1")
		moveAllReplicas(1, 2, 4)
		cluster.GetNode(5).SetListed(false)
		cluster.GetNode(3).SetSystemMember(false)
		cluster.GetNode(4).SetSystemMember(true)
		db := disableHedging(connect())
		expectEqual(t, "error of WarmCache", db.WarmCache(newContext(t)), nil)
		cluster.GetNode(4).Kill()
		cluster.GetNode(4).SetSystemMember(false)
		cluster.GetNode(5).SetListed(true)
		cluster.GetNode(5).SetSystemMember(true)
		moveAllReplicas(1, 2, 5)
		cluster.GetNode(1).SetPaused(true)
		cluster.GetNode(2).SetPaused(true)
		cluster.FreezeDirectory(3, 5)
		cluster.GetNode(3).LoseLiveness()

		bounded := router.ReadOptions{MaxStaleness: 10 * time.Minute}
		for _, key := range []string{"0900", "0000"} {
			expectEqual(t, "node of key "+key, getKey(t, db, key, bounded).ServedBy.NodeID, 5)
		}
		page, err := db.ScanPage(newContext(t), router.ScanRequest{}, bounded)
		expectEqual(t, "error", err, nil)
		expectEqual(t, "items", formatItems(page.Items), "[1100=1]")
	})
}

func TestGatewayWithoutLivenessDoesNotWaitForTheDeadline(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		gateway, ctx := cluster.GetNode(3).GetGateway(), newContext(t)
		putKey(t, gateway, "a", "1")
		// One unresponsive replica of three would be retried until the deadline.
		cluster.GetNode(1).SetPaused(true)
		cluster.GetNode(3).LoseLiveness()
		_, err := gateway.Get(ctx, []byte("a"), strong)
		expectError(t, err, router.ErrUnavailable)
		expectEqual(t, "context error after the error", errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil, false)
		if message := err.Error(); strings.Contains(message, "timeout") || !strings.Contains(message, "cut off") {
			t.Errorf("the error is %q, expected one that names the cut-off node and no timeout", message)
		}
		expectEqual(t, "node of a closed timestamp", getKey(t, gateway, "a", stale).ServedBy.NodeID, 3)
	})
}

// The cached entry leads to other regions only, which may be cut off.
func TestGatewayFindsAReplicaThatItsNodeHasGained(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{Regions: slices.Repeat(fakecluster.ThreeRegions, 2)}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.MoveReplicas("", 1, 2, 3)
		gateway := disableHedging(cluster.GetNode(6).GetGateway())
		expectEqual(t, "node before the repair", getKey(t, gateway, "a", stale).ServedBy.NodeID, 3)
		cluster.GetNode(3).Kill()
		cluster.MoveReplicas("", 1, 2, 6)
		expectEqual(t, "node after the repair", getKey(t, gateway, "a", stale).ServedBy.NodeID, 6)
	})
}

func TestReadOutlastsALeaseholderWithASlowClock(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := disableHedging(dialNode(t, cluster, 3))
		timestamp := db.ReadClock().Add(-time.Second)
		for nodeID := range router.NodeID(3) {
			cluster.GetNode(nodeID + 1).SetLag(time.Minute)
		}
		cluster.GetNode(1).SetClockOffset(-time.Hour)
		time.AfterFunc(300*time.Millisecond, func() { cluster.MoveLease("", 2) })
		expectEqual(t, "node", getKey(t, db, "a", router.ReadOptions{Timestamp: timestamp}).ServedBy.NodeID, 2)
	})
}

func TestStrongReadWaitsForTheSlowerOfTwoClocks(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{SplitKeys: []string{"m"}}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.MoveLease("", 1)
		cluster.MoveLease("m", 2)
		// After a restart, a leaseholder's timestamps can be a whole clock bound ahead of its own clock.
		cluster.GetNode(2).SetClockOffset(700 * time.Millisecond)
		_, err := dialNode(t, cluster, 3).GetMany(newContext(t), convertToBytes("a", "z"), strong)
		expectEqual(t, "error", err, nil)
	})
}

func TestGracefulShutdownFailsNoRequest(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db, ctx := dialNode(t, cluster, 1), newContext(t)
		running, stop := context.WithCancel(ctx)
		var workers sync.WaitGroup
		var callCount atomic.Int64
		for i := range 8 {
			workers.Go(func() {
				for key := []byte(formatKey(i)); running.Err() == nil; callCount.Add(1) {
					// Without a RequestID, a write that loses its reply fails.
					if _, err := db.Put(ctx, key, nil, router.WriteOptions{SkipRequestID: true}); err != nil {
						t.Errorf("Put: %v", err)
					}
					if _, err := db.Get(ctx, key, stale); err != nil {
						t.Errorf("Get: %v", err)
					}
				}
			})
		}
		testkit.WaitUntil(t, testTimeout, "calls are running", func() bool { return callCount.Load() > 100 })
		cluster.MoveLease("", 2)
		cluster.GetNode(1).GetService().Shutdown(ctx)
		expectEqual(t, "context error after Shutdown", ctx.Err(), nil)
		cluster.GetNode(1).Kill()
		countAtShutdown := callCount.Load()
		testkit.WaitUntil(t, testTimeout, "calls continue", func() bool { return callCount.Load() > countAtShutdown+100 })
		stop()
		workers.Wait()
	})
}

func TestReadsAreRefusedWhileTheQueueIsSlow(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := disableHedging(dialNode(t, cluster, 3))
		// Large replies are written often, so the node is slow but never silent.
		cluster.Load("a", string(make([]byte, 16<<10)))
		cluster.GetNode(3).SetReadDelay(time.Millisecond)
		inRegion := router.ReadOptions{Staleness: time.Second, Route: router.RouteNearestOnly}
		var sentCount, overloadedCount atomic.Int32
		testkit.WaitUntil(t, testTimeout, "a read is refused", func() bool {
			for range 100 {
				sentCount.Add(1)
				db.GetAsync([]byte("a"), inRegion, func(_ router.GetResult, err error) {
					if errors.Is(err, router.ErrOverloaded) {
						overloadedCount.Add(1)
					}
				})
			}
			return overloadedCount.Load() > 0
		})
		if sentCount.Load() > 50_000 {
			t.Errorf("the first error came after %d reads, which is the bound on their count", sentCount.Load())
		}
		cluster.GetNode(3).SetReadDelay(0)
		testkit.WaitUntil(t, testTimeout, "reads succeed again", func() bool {
			result, err := db.Get(newContext(t), []byte("a"), stale)
			return err == nil && result.ServedBy.NodeID == 3
		})
	})
}

func TestReadsQueueWhileTheirConnectionsOpen(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := dialNode(t, cluster, 3)
		expectEqual(t, "WarmCache", db.WarmCache(newContext(t)), nil)
		cluster.GetNode(3).SetPaused(true)
		results := make(chan error, 3000)
		for i := range cap(results) {
			if i == cap(results)-1 {
				time.Sleep(100 * time.Millisecond)
			}
			db.GetAsync([]byte("a"), stale, func(_ router.GetResult, err error) { results <- err })
		}
		cluster.GetNode(3).SetPaused(false)
		for range cap(results) {
			expectEqual(t, "error", <-results, nil)
		}
	})
}

func TestOverloadedReadAsksEachReplicaOnce(t *testing.T) {
	// A node with this budget has no capacity for a reply of 1 MiB.
	runInVirtualTime(t, fakecluster.Config{MaxPendingBytes: 1 << 20}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.Load("a", string(make([]byte, meta.MaxValueBytes)))
		_, err := disableHedging(dialNode(t, cluster, 3)).Get(newContext(t), []byte("a"), stale)
		expectError(t, err, router.ErrOverloaded)
		for nodeID := range router.NodeID(3) {
			expectEqual(t, "errors of a node", cluster.GetNode(nodeID+1).CountReads("overloaded"), 1)
		}
	})
}

func TestRestartedNodeGetsOnlyTheReadsThatItKeepsUpWith(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db, restarted := disableHedging(dialNode(t, cluster, 3)), cluster.GetNode(3)
		restarted.Kill()
		getKey(t, db, "a", stale)
		restarted.Start()
		testkit.WaitUntil(t, testTimeout, "reads are local again", func() bool { return getKey(t, db, "a", stale).ServedBy.NodeID == 3 })
		restarted.SetPaused(true)
		nodeIDs := make(chan router.NodeID, 1000)
		for range cap(nodeIDs) {
			db.GetAsync([]byte("a"), stale, func(result router.GetResult, err error) {
				if err != nil {
					t.Errorf("GetAsync: %v", err)
				}
				if !result.ServedBy.IsFirstAttempt {
					result.ServedBy.NodeID = 3
				}
				nodeIDs <- result.ServedBy.NodeID
			})
		}
		restarted.SetPaused(false)
		counts := map[router.NodeID]int{}
		for range cap(nodeIDs) {
			counts[<-nodeIDs]++
		}
		if counts[3] < 1 || counts[3] > 128 {
			t.Errorf("%d reads went to node 3 first, expected 1 to 128", counts[3])
		}
	})
}

func TestCloseEndsCallsInFlight(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := dialNode(t, cluster, 3)
		getKey(t, db, "a", strong)
		cluster.GetNode(1).SetPaused(true)
		results := make(chan error, 2)
		db.GetAsync([]byte("a"), strong, func(_ router.GetResult, err error) { results <- err })
		db.Close()
		expectError(t, <-results, router.ErrUnavailable)
	})
}
