package router_test

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// slowReadDelay is far above the delay of a hedge, and below downTimeout.
const slowReadDelay = 300 * time.Millisecond

func TestEveryKindOfLateReadIsHedged(t *testing.T) {
	scan := func(limit int) func(*testing.T, *router.Client) ([]router.Item, router.ServedBy) {
		return func(t *testing.T, db *router.Client) ([]router.Item, router.ServedBy) {
			t.Helper()
			page, err := db.ScanPage(newContext(t), router.ScanRequest{End: []byte("b"), Limit: limit}, stale)
			testkit.RequireNoError(t, err)
			return page.Items, page.ServedBy[0]
		}
	}
	get := func(options router.ReadOptions) func(*testing.T, *router.Client) ([]router.Item, router.ServedBy) {
		return func(t *testing.T, db *router.Client) ([]router.Item, router.ServedBy) {
			t.Helper()
			result := getKey(t, db, "a", options)
			return []router.Item{result.Item}, result.ServedBy
		}
	}
	for name, read := range map[string]func(*testing.T, *router.Client) ([]router.Item, router.ServedBy){
		"get": get(stale), "bounded get": get(router.ReadOptions{MaxStaleness: time.Minute}), "recent get": get(router.ReadOptions{Staleness: time.Millisecond}),
		"short scan": scan(10), "long scan": scan(router.MaxScanLimit),
		"many keys": func(t *testing.T, db *router.Client) ([]router.Item, router.ServedBy) {
			t.Helper()
			result, err := db.GetMany(newContext(t), convertToBytes("a", "b", "z"), stale)
			testkit.RequireNoError(t, err)
			return result.Items, result.ServedBy[0]
		},
		"batch": func(t *testing.T, db *router.Client) ([]router.Item, router.ServedBy) {
			t.Helper()
			results := make(chan router.GetResult, 1)
			db.GetAsyncBatch(convertToBytes("a"), stale, func(_ int, result router.GetResult, _ error) {
				result.Key, result.Value = slices.Clone(result.Key), slices.Clone(result.Value)
				results <- result
			})
			result := <-results
			return []router.Item{result.Item}, result.ServedBy
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{SplitKeys: []string{"m"}}, func(t *testing.T, cluster *fakecluster.Cluster) {
				cluster.Load("a", "1")
				db := dialNode(t, cluster, 3)
				read(t, db)
				cluster.GetNode(3).SetPaused(true)
				items, servedBy := read(t, db)
				expectEqual(t, "items", formatItems(items), "[a=1]")
				expectEqual(t, "IsHedged", servedBy.IsHedged, true)
				expectEqual(t, "IsFirstAttempt", servedBy.IsFirstAttempt, false)
			})
		})
	}
}

// The gateway's node first refuses inline, and then answers the hedge over its connection, whose buffer is reused.
func TestRowsOfAHedgeOutliveTheirConnectionsBuffer(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.Load("a", "1")
		cluster.Load("b", strings.Repeat("x", 1000))
		own := cluster.GetNode(3)
		testkit.RequireNoError(t, own.GetGateway().WarmCache(newContext(t)))
		// A client whose monitor runs late, as on a busy machine, would not hedge.
		own.GetGateway().ForceHedging()
		own.SetLag(time.Hour)
		cluster.GetNode(1).SetPaused(true)
		cluster.GetNode(2).SetPaused(true)
		var page router.ReadResult
		scanErrors := make(chan error, 1)
		go func() {
			var err error
			page, err = own.GetGateway().ScanPage(newContext(t), router.ScanRequest{End: []byte("b"), Limit: 10}, stale)
			scanErrors <- err
		}()
		testkit.WaitUntil(t, testTimeout, "the node has refused the scan", func() bool { return own.CountReads("not_closed") > 0 })
		cluster.MoveLease("", 3)
		testkit.RequireNoError(t, <-scanErrors)
		expectEqual(t, "IsHedged", page.ServedBy[0].IsHedged, true)
		for range 100 {
			getKey(t, own.GetGateway(), "b", strong)
		}
		expectEqual(t, "items", formatItems(page.Items), "[a=1]")
	})
}

func TestScanContinuesAfterASplitThatItsHedgeHasFound(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.Load("a", "1")
		cluster.Load("z", "2")
		db := dialNode(t, cluster, 3)
		getKey(t, disableHedging(db), "a", stale)
		db.ForceHedging()
		cluster.GetNode(3).SetPaused(true)
		cluster.Split("m")
		page, err := db.ScanPage(newContext(t), router.ScanRequest{}, stale)
		testkit.RequireNoError(t, err)
		expectEqual(t, "items", formatItems(page.Items), "[a=1 z=2]")
	})
}

func TestHedgedReadsReturnTheRightRows(t *testing.T) {
	const keyCount, duration = 40, 1500 * time.Millisecond
	runWithBothConnectors(t, fakecluster.Config{SplitKeys: formatKeys(10, keyCount)}, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
		var items []router.Item
		var keys [][]byte
		for index := range keyCount {
			key := formatKey(index)
			cluster.Load(key, key)
			items, keys = append(items, router.Item{Key: []byte(key), Value: []byte(key)}), append(keys, []byte(key))
		}
		db, end := connect(), time.Now().Add(duration)
		var hedgedCount atomic.Int64
		isRunning := func() bool { return !t.Failed() && (time.Now().Before(end) || hedgedCount.Load() == 0) }
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				for ; isRunning(); time.Sleep(rand.N(30 * time.Millisecond)) {
					page, scanErr := db.ScanPage(newContext(t), router.ScanRequest{Limit: 100}, stale)
					many, getErr := db.GetMany(newContext(t), keys, stale)
					if expected := formatItems(items); scanErr != nil || getErr != nil || formatItems(page.Items) != expected || formatItems(many.Items) != expected {
						t.Errorf("the scan returned %q (error %v), and the get %q (error %v)", formatItems(page.Items), scanErr, formatItems(many.Items), getErr)
					}
					if slices.ContainsFunc(slices.Concat(page.ServedBy, many.ServedBy), func(by router.ServedBy) bool { return by.IsHedged }) {
						hedgedCount.Add(1)
					}
				}
			})
		}
		drawNode := func() router.NodeID { return 1 + rand.N[router.NodeID](3) }
		for isRunning() {
			paused := cluster.GetNode(drawNode())
			paused.SetPaused(true)
			cluster.GetNode(drawNode()).SetLag(rand.N[time.Duration](2) * time.Hour)
			time.Sleep(30 * time.Millisecond)
			cluster.MoveLease(formatKey(rand.N(keyCount)), drawNode())
			time.Sleep(30 * time.Millisecond)
			paused.SetPaused(false)
		}
		group.Wait()
	})
}

func TestHedgeKeepsTheTimestamp(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := dialNode(t, cluster, 3)
		getKey(t, db, "a", stale)
		cluster.GetNode(3).SetPaused(true)
		results := make(chan router.GetResult, 1)
		db.GetAsync([]byte("a"), stale, func(result router.GetResult, _ error) { results <- result })
		// The margin covers a correction of the client's clock, and is below the delay of a hedge.
		latest := db.ReadClock().Add(10*time.Millisecond - stale.Staleness)
		if result := <-results; !result.ServedBy.IsHedged || result.ReadTimestamp > latest {
			t.Errorf("the result is %+v, expected a hedged read at or below %s", result, latest)
		}
	})
}

func TestHedgeStaysWithinTheRoute(t *testing.T) {
	for _, route := range []router.Route{router.RouteNearestOnly, router.RouteLocal, router.RouteLeaseholder} {
		t.Run(string(route), func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
				cluster.MoveLease("", 3)
				cluster.GetNode(3).SetReadDelay(slowReadDelay)
				servedBy := getKey(t, dialNode(t, cluster, 3), "a", router.ReadOptions{Staleness: 3 * time.Second, Route: route}).ServedBy
				expectEqual(t, "node", servedBy.NodeID, 3)
				expectEqual(t, "IsHedged", servedBy.IsHedged, false)
			})
		})
	}
}

func TestReadsLeaveASlowReplicaAndReturn(t *testing.T) {
	// The gateway's node has no replica, so it forwards to node 4.
	config := fakecluster.Config{Regions: slices.Concat(fakecluster.ThreeRegions, []meta.Region{"eu-west"})}
	runWithBothConnectors(t, config, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
		cluster.MoveReplicas("", 1, 2, 4)
		db := connect()
		getKey(t, db, "a", stale)
		cluster.GetNode(4).SetReadDelay(slowReadDelay)
		testkit.WaitUntil(t, testTimeout, "a read asks another region first", func() bool {
			servedBy := getKey(t, db, "a", stale).ServedBy
			return servedBy.NodeID != 4 && servedBy.IsFirstAttempt
		})
		cluster.GetNode(4).SetReadDelay(0)
		testkit.WaitUntil(t, testTimeout, "a burst of reads is local again", func() bool {
			nodeIDs := make(chan router.NodeID, 100)
			for range cap(nodeIDs) {
				db.GetAsync([]byte("a"), stale, func(result router.GetResult, _ error) { nodeIDs <- result.ServedBy.NodeID })
			}
			isLocal := true
			for range cap(nodeIDs) {
				isLocal = <-nodeIDs == 4 && isLocal
			}
			return isLocal
		})
	})
}

func TestColdNodeIsAskedLast(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := disableHedging(dialNode(t, cluster, 3))
		cluster.GetNode(3).SetCold(true)
		testkit.WaitUntil(t, testTimeout, "reads avoid the cold node", func() bool { return getKey(t, db, "a", stale).ServedBy.NodeID != 3 })
		inRegion := router.ReadOptions{Staleness: time.Second, Route: router.RouteNearestOnly}
		expectEqual(t, "node without an alternative", getKey(t, db, "a", inRegion).ServedBy.NodeID, 3)
		cluster.GetNode(3).SetCold(false)
		testkit.WaitUntil(t, testTimeout, "reads are local again", func() bool { return getKey(t, db, "a", stale).ServedBy.NodeID == 3 })
	})
}

func TestReadsReturnAsSoonAsANodeIsWarm(t *testing.T) {
	const readCount = 1000
	for coldCount := 200; coldCount < 300; coldCount += 20 {
		t.Run(strconv.Itoa(coldCount), func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
				db, remoteCount := disableHedging(dialNode(t, cluster, 3)), 0
				for index := -coldCount; index < readCount; index++ {
					cluster.GetNode(3).SetCold(index < 0)
					isRemote := getKey(t, db, "a", stale).ServedBy.NodeID != 3
					if index == -1 {
						expectEqual(t, "the last read avoids the cold node", isRemote, true)
					} else if index >= 0 && isRemote {
						remoteCount++
					}
					time.Sleep(time.Second / readCount)
				}
				if remoteCount > readCount/100 {
					t.Errorf("%d of %d reads left the region in the second after a cold start, expected at most 1%%", remoteCount, readCount)
				}
			})
		})
	}
}

func TestLaggingReplicaIsReplacedByTheNextNearest(t *testing.T) {
	config := fakecluster.Config{RoundTrips: socket.RoundTrips{
		{RegionA: "eu-west", RegionB: "us-east", Duration: 10 * time.Millisecond}, {RegionA: "eu-west", RegionB: "us-west", Duration: 400 * time.Millisecond},
	}}
	runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.MoveLease("", 2)
		cluster.GetNode(3).SetLag(time.Hour)
		expectEqual(t, "node", getKey(t, disableHedging(dialNode(t, cluster, 3)), "a", stale).ServedBy.NodeID, 1)
	})
}

func TestReadWaitsForAFollowerWhileTheLeaseholderIsOverloaded(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		for nodeID := range router.NodeID(3) {
			cluster.GetNode(nodeID + 1).SetLag(time.Hour)
		}
		cluster.GetNode(1).RefuseClosing()
		db, getErrors := disableHedging(dialNode(t, cluster, 3)), make(chan error, 1)
		go func() { getErrors <- getError(db.Get(newContext(t), []byte("a"), stale)) }()
		testkit.WaitUntil(t, testTimeout, "the leaseholder has refused the read", func() bool { return cluster.GetNode(1).CountReads("overloaded") > 0 })
		cluster.GetNode(3).SetLag(0)
		testkit.RequireNoError(t, <-getErrors)
	})
}

func TestReadsThatWaitForTheirTimestampDriveNoOthersAway(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.MoveLease("", 3)
		for nodeID := range router.NodeID(3) {
			cluster.GetNode(nodeID + 1).SetLag(time.Minute)
		}
		cluster.GetNode(3).SetClosingDelay(3 * slowReadDelay)
		db, closed := dialNode(t, cluster, 3), router.ReadOptions{Staleness: 2 * time.Minute}
		db.SetMinHedgeDelay(slowReadDelay)
		getKey(t, db, "a", closed)
		results := make(chan router.GetResult, 10)
		for range cap(results) {
			db.GetAsync([]byte("a"), stale, func(result router.GetResult, _ error) { results <- result })
		}
		time.Sleep(2 * slowReadDelay)
		expectEqual(t, "node of a closed timestamp", getKey(t, db, "a", closed).ServedBy.NodeID, 3)
		for range cap(results) {
			expectEqual(t, "node of a waiting read", (<-results).ServedBy.NodeID, 3)
		}
		expectEqual(t, "reads of another region", cluster.GetNode(1).CountReads("not_closed")+cluster.GetNode(2).CountReads("not_closed"), 0)
	})
}

// The test is not parallel, because it counts the process's goroutines.
func TestOutageCostsBoundedRetriesAndNoGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // as in testkit.RunInBubble with the race detector
	synctest.Test(t, checkCostOfOutage)
}

func checkCostOfOutage(t *testing.T) {
	const callCount, outage = 10_000, time.Second
	t.Cleanup(func() { time.Sleep(testTimeout) })
	cluster := fakecluster.Start(fakecluster.Config{Regions: fakecluster.ThreeRegions, IsInMemory: true})
	defer cluster.Close()
	db := dialNode(t, cluster, 3)
	// No node knows a leaseholder, so each round of a strong read is refused once.
	cluster.MoveLease("", 0)
	setPaused := func(isPaused bool) {
		for nodeID := range router.NodeID(3) {
			cluster.GetNode(nodeID + 1).SetPaused(isPaused)
		}
	}
	setPaused(true)
	goroutineCount, startedAt := runtime.NumGoroutine(), time.Now()
	results := make(chan error, callCount)
	for range callCount {
		db.GetAsync([]byte("a"), strong, func(_ router.GetResult, err error) { results <- err })
	}
	if addedCount := runtime.NumGoroutine() - goroutineCount; addedCount > 100 {
		t.Errorf("%d calls with an empty range cache have started %d goroutines", callCount, addedCount)
	}
	setPaused(false)
	time.Sleep(outage)
	attemptCount := 0
	for nodeID := range router.NodeID(3) {
		attemptCount += cluster.GetNode(nodeID + 1).CountReads("not_leaseholder")
	}
	// The budget has 2,500 saved retries, and gains 1,000 a second.
	if limit := callCount + 2500 + int(1000*time.Since(startedAt).Seconds()); attemptCount == 0 || attemptCount > limit {
		t.Errorf("%d calls have made %d attempts, expected at most %d", callCount, attemptCount, limit)
	}
	cluster.MoveLease("", 2)
	for range callCount {
		testkit.RequireNoError(t, <-results)
	}
}
