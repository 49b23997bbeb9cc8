package router_test

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

func TestLimitOnScansSparesOtherKindsOfScan(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{SplitKeys: []string{"z"}}, func(t *testing.T, cluster *fakecluster.Cluster) {
		gateway := cluster.GetNode(3).GetGateway()
		scanPrefix := func(prefix string, limit int, options router.ReadOptions) error {
			return getError(gateway.ScanPage(t.Context(), router.ScanRequest{Prefix: []byte(prefix), Limit: limit}, options))
		}
		cluster.MoveLease("a", 3)
		cluster.MoveReplicas("z", 1)
		expectEqual(t, "error of WarmCache", gateway.WarmCache(t.Context()), nil)
		cluster.GetNode(1).SetPaused(true)
		var scans sync.WaitGroup
		t.Cleanup(scans.Wait)
		for range 1024 {
			scans.Go(func() { _ = scanPrefix("z", 0, strong) })
		}
		synctest.Wait()
		expectError(t, scanPrefix("a", 0, strong), router.ErrOverloaded)
		expectEqual(t, "error of a follower scan", scanPrefix("a", 0, stale), nil)
		expectEqual(t, "error of a small scan", scanPrefix("a", 100, strong), nil)
	})
}
