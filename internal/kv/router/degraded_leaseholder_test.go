package router_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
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
	slowDownNode(t, slow, db)
	putKey(t, db, "a", "1")
	expectEqual(t, "writes at the slow node while it has the lease", writeCount.Load(), 1)
	cluster.MoveLease("a", 2)
	slowDownNode(t, slow, db)
	putKey(t, db, "a", "2")
	expectEqual(t, "writes at the slow node in all", writeCount.Load(), 1)
}

func TestAmbiguousWriteSkipsASlowLeaseholderNearItsDeadline(t *testing.T) {
	cluster := startCluster(t, fakecluster.Config{})
	cluster.MoveLease("a", 3)
	db := dialNode(t, cluster, 3)
	var slowWriteCount atomic.Int32
	for nodeID := meta.NodeID(1); nodeID <= 3; nodeID++ {
		cluster.GetNode(nodeID).InterceptWrites(func(*meta.Write, func() (hlc.Timestamp, *meta.Error)) (hlc.Timestamp, *meta.Error) {
			if nodeID == 3 {
				slowWriteCount.Add(1)
			}
			return 0, meta.NewError(meta.CodeOutcomeUnknown, "injected")
		})
	}
	slowDownNode(t, cluster.GetNode(3), db)
	ctx, cancel := context.WithTimeout(t.Context(), slowReadDelay/2)
	defer cancel()
	_, err := db.Put(ctx, []byte("a"), nil, router.WriteOptions{})
	expectEqual(t, "the put fails", err != nil, true)
	expectEqual(t, "writes at the slow node", slowWriteCount.Load(), 0)
}

// slowDownNode delays the reads of node 3, and returns once db has measured that.
func slowDownNode(t *testing.T, node *fakecluster.Node, db *router.Client) {
	t.Helper()
	node.SetReadDelay(slowReadDelay)
	testkit.WaitUntil(t, testTimeout, "the client finds only node 3 degraded", func() bool {
		for range 3 {
			getKey(t, db, "a", router.ReadOptions{Staleness: stale.Staleness, Route: router.RouteNearestOnly})
		}
		return db.IsDegraded(3) && !db.IsDegraded(1) && !db.IsDegraded(2)
	})
}
