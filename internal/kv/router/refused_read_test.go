package router_test

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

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
