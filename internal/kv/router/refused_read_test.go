package router_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

var distantRegions = fakecluster.Config{RoundTrips: socket.RoundTrips{
	{RegionA: "us-east", RegionB: "eu-west", Duration: 70 * time.Millisecond},
	{RegionA: "us-west", RegionB: "eu-west", Duration: 130 * time.Millisecond},
}}

// refuseReads makes every node refuse its reads for duration.
func refuseReads(cluster *fakecluster.Cluster, duration time.Duration) {
	end := time.Now().Add(duration)
	for nodeID := range router.NodeID(3) {
		cluster.GetNode(nodeID + 1).InterceptReads(func() *meta.Error {
			if time.Now().After(end) {
				return nil
			}
			return meta.NewError(meta.CodeOverloaded, "too many reads wait for the disk")
		})
	}
}

func TestReadOutlastsABriefOverloadOfAllReplicas(t *testing.T) {
	runWithoutHedging(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		getKey(t, db, "a", stale)
		refuseReads(cluster, 400*time.Millisecond)
		expectEqual(t, "node", getKey(t, db, "a", stale).ServedBy.NodeID, 3)
	})
}

func TestRefusedReadIsRetriedOnlyAtTheStartOfEachOverload(t *testing.T) {
	runWithoutHedging(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		getKey(t, db, "a", stale)
		refuseReads(cluster, time.Hour)
		measureRefusal := func() time.Duration {
			startedAt := time.Now()
			_, err := db.Get(newContext(t), []byte("a"), stale)
			expectError(t, err, router.ErrOverloaded)
			return time.Since(startedAt)
		}
		measureRefusal()
		time.Sleep(200 * time.Millisecond)
		expectAtMost(t, "duration of a refusal in a lasting overload", measureRefusal(), 50*time.Millisecond)

		time.Sleep(time.Second)
		refuseReads(cluster, 400*time.Millisecond)
		getKey(t, db, "a", stale)
	})
}

func TestLastingOverloadFailsReadsQuicklyWithFewRetries(t *testing.T) {
	const readCount = 8000
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := dialNode(t, cluster, 3)
		getKey(t, db, "a", stale)
		refuseReads(cluster, time.Hour)
		startedAt, refusalCount := time.Now(), 0
		results := make(chan error, readCount)
		for range readCount {
			db.GetAsync([]byte("a"), stale, func(_ router.GetResult, err error) { results <- err })
		}
		for range readCount {
			expectError(t, <-results, router.ErrOverloaded)
		}
		for nodeID := range router.NodeID(3) {
			refusalCount += cluster.GetNode(nodeID + 1).CountReads("overloaded")
		}
		// The budget has 5,000 saved tokens, and gains 1,000 a second.
		if elapsed := time.Since(startedAt); elapsed > time.Second || refusalCount > readCount+6000 {
			t.Errorf("%d reads failed after %d attempts in %s, expected at most 6,000 retries and 1 s", readCount, refusalCount, elapsed)
		}
		testkit.WaitUntil(t, testTimeout, "the reads have released their memory", func() bool { return db.GetPendingBytes() == 0 })
	})
}

// readFlood sends 40,000 reads a second to nodes that answer 4,000 a second on each connection.
type readFlood struct {
	refusalCount atomic.Int64
	mutex        sync.Mutex
	// longestWaits holds that of the reads which have started in each second.
	longestWaits map[int]time.Duration
}

// runReadFlood returns once test has returned and all reads have ended.
func runReadFlood(cluster *fakecluster.Cluster, db *router.Client, test func(*readFlood)) *readFlood {
	const readsPerTick, tickInterval, readDelay = 400, 10 * time.Millisecond, 250 * time.Microsecond
	for nodeID := range router.NodeID(3) {
		cluster.GetNode(nodeID + 1).SetReadDelay(readDelay)
	}
	flood, floodStartedAt := &readFlood{longestWaits: map[int]time.Duration{}}, time.Now()
	var reads sync.WaitGroup
	var isStopped atomic.Bool
	defer reads.Wait()
	defer isStopped.Store(true)
	reads.Go(func() {
		for ; !isStopped.Load(); time.Sleep(tickInterval) {
			flood.startReads(db, &reads, readsPerTick, int(time.Since(floodStartedAt)/time.Second))
		}
	})
	test(flood)
	return flood
}

func (f *readFlood) startReads(db *router.Client, reads *sync.WaitGroup, count, second int) {
	startedAt := time.Now()
	reads.Add(count)
	for range count {
		db.GetAsync([]byte("a"), stale, func(_ router.GetResult, err error) {
			defer reads.Done()
			f.recordResult(second, time.Since(startedAt), err)
		})
	}
}

func (f *readFlood) recordResult(second int, wait time.Duration, err error) {
	if errors.Is(err, router.ErrOverloaded) {
		f.refusalCount.Add(1)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.longestWaits[second] = max(f.longestWaits[second], wait)
}

func TestReadsWaitBrieflyInALastingOverload(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := dialNode(t, cluster, 3)
		getKey(t, db, "a", stale)
		flood := runReadFlood(cluster, db, func(*readFlood) { time.Sleep(3 * time.Second) })
		if flood.refusalCount.Load() == 0 {
			t.Error("no read was refused, expected an overload")
		}
		expectAtMost(t, "longest wait in the third second", flood.longestWaits[2], 250*time.Millisecond)
	})
}

func TestRetriesOfRefusedReadsLeaveTheBudgetToAWrite(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := dialNode(t, cluster, 3)
		putKey(t, db, "a", "1")
		var hasFailed atomic.Bool
		cluster.GetNode(1).InterceptWrites(func(_ *meta.Write, apply func() (hlc.Timestamp, *meta.Error)) (hlc.Timestamp, *meta.Error) {
			if !hasFailed.Swap(true) {
				return 0, meta.NewError(meta.CodeUnavailable, "the write has not been proposed")
			}
			return apply()
		})
		runReadFlood(cluster, db, func(flood *readFlood) {
			testkit.WaitUntil(t, testTimeout, "10,000 refused reads", func() bool { return flood.refusalCount.Load() >= 10_000 })
			startedAt := time.Now()
			putKey(t, db, "a", "2")
			expectAtMost(t, "duration of a write with one retry", time.Since(startedAt), time.Second)
		})
	})
}

func TestOtherRegionsServeWhatASlowNodeCannotDespiteTheirStalls(t *testing.T) {
	const readsPerTick, tickInterval, tickCount = 200, 10 * time.Millisecond, 500
	const stallInterval, stallDuration = 1500 * time.Millisecond, 120 * time.Millisecond
	runInVirtualTime(t, distantRegions, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.GetNode(3).SetReadDelay(time.Millisecond)
		startedAt := time.Now()
		for nodeID := router.NodeID(1); nodeID <= 2; nodeID++ {
			cluster.GetNode(nodeID).InterceptReads(func() *meta.Error {
				phase := (time.Since(startedAt) + time.Duration(nodeID)*stallInterval/3) % stallInterval
				time.Sleep(stallDuration - phase)
				return nil
			})
		}
		db, flood := dialNode(t, cluster, 3), &readFlood{longestWaits: map[int]time.Duration{}}
		getKey(t, db, "a", stale)
		var reads sync.WaitGroup
		for range tickCount {
			flood.startReads(db, &reads, readsPerTick, 0)
			time.Sleep(tickInterval)
		}
		reads.Wait()
		expectEqual(t, "refused reads", flood.refusalCount.Load(), 0)
	})
}
