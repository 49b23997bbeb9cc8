package router_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

// serveUnassignedWatch runs a watch for up to timeout on a node without replicas, whose subscriptions all fail.
func serveUnassignedWatch(t *testing.T, isLive bool, timeout time.Duration, check func(t *testing.T, cursor string, err error)) {
	t.Helper()
	regions := slices.Concat(fakecluster.ThreeRegions, fakecluster.ThreeRegions[:1])
	runInVirtualTime(t, fakecluster.Config{Regions: regions}, func(t *testing.T, cluster *fakecluster.Cluster) {
		t.Helper()
		gateway, cursor := cluster.GetNode(4).GetGateway(), ""
		if getKey(t, gateway, "a", strong); !isLive {
			cluster.GetNode(4).LoseLiveness()
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		err := gateway.ServeWatch(ctx, router.WatchRequest{Timestamp: hlc.FromTime(time.Now())}, func(batch router.WatchBatch) error {
			cursor = max(cursor, batch.Cursor)
			return nil
		})
		check(t, cursor, err)
	})
}

func TestWatchOfAnUnavailableRangeSendsItsPosition(t *testing.T) {
	serveUnassignedWatch(t, true, 2*time.Second, func(t *testing.T, cursor string, err error) {
		t.Helper()
		expectError(t, err, context.DeadlineExceeded)
		expectEqual(t, "whether the watch has sent a cursor", cursor != "", true)
	})
}

func TestCutOffGatewayEndsAWatchWithoutAReplicaAtOnce(t *testing.T) {
	serveUnassignedWatch(t, false, 100*time.Millisecond, func(t *testing.T, _ string, err error) {
		t.Helper()
		expectError(t, err, router.ErrUnavailable)
	})
}
