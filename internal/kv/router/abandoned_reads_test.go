package router_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/processors"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

func TestNodeStartsNoPartOfAnAbandonedCount(t *testing.T) {
	for name, test := range map[string]struct{ isGateway, isCanceled bool }{
		"timeout": {}, "cancellation": {isCanceled: true}, "gateway's timeout": {isGateway: true}, "gateway's cancellation": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
				checkAbandonedCount(t, cluster, test.isGateway, test.isCanceled)
			})
		})
	}
}

// checkAbandonedCount abandons a count during the first read of each worker.
func checkAbandonedCount(t *testing.T, cluster *fakecluster.Cluster, isGateway, isCanceled bool) {
	t.Helper()
	const rangeCount, readDuration = 32, 10 * time.Millisecond
	for index := 1; index < rangeCount; index++ {
		cluster.Split(formatKey(index))
	}
	node, db := cluster.GetNode(3), dialNode(t, cluster, 3)
	if isGateway {
		db = node.GetGateway()
	}
	countRows := func(ctx context.Context) error {
		_, err := db.Count(ctx, router.Interval{}, stale)
		return err
	}
	expectEqual(t, "error of the first count", countRows(newContext(t)), nil)
	var readCount atomic.Int32
	node.InterceptReads(func() *meta.Error {
		readCount.Add(1)
		time.Sleep(readDuration)
		return nil
	})
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	if isCanceled {
		time.AfterFunc(readDuration/2, cancel)
	} else {
		ctx = router.WithTimeout(ctx, readDuration/2)
	}
	_ = countRows(ctx) // It succeeds only if the machine has a worker for each range.
	time.Sleep(2 * rangeCount * readDuration)
	expectEqual(t, "number of reads", int(readCount.Load()), min(processors.GetHalfCount(), rangeCount))
}
