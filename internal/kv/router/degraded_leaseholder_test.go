package router_test

import (
	"sync/atomic"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

func TestWriteFindsAMovedLeaseWithoutAskingItsSlowFormerHolder(t *testing.T) {
	cluster := startCluster(t, fakecluster.Config{})
	cluster.MoveLease("a", 3)
	db, slow := dialNode(t, cluster, 3), cluster.GetNode(3)
	var writeCount atomic.Int32
	slow.InterceptWrites(func(_ *meta.Write, apply func() (hlc.Timestamp, *meta.Error)) (hlc.Timestamp, *meta.Error) {
		writeCount.Add(1)
		return apply()
	})
	slow.SetReadDelay(slowReadDelay)
	measureLatency := func() {
		for range 3 {
			getKey(t, db, "a", router.ReadOptions{Staleness: stale.Staleness, Route: router.RouteNearestOnly})
		}
	}

	measureLatency()
	putKey(t, db, "a", "1")
	expectEqual(t, "writes at the slow node while it has the lease", writeCount.Load(), 1)
	cluster.MoveLease("a", 2)
	measureLatency()
	putKey(t, db, "a", "2")
	expectEqual(t, "writes at the slow node in all", writeCount.Load(), 1)
}
