package router_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

// serveFirstBatch runs a watch in the gateway of node 3 until its first batch with a cursor.
func serveFirstBatch(t *testing.T, cluster *fakecluster.Cluster, request router.WatchRequest) (first router.WatchBatch) {
	t.Helper()
	errEnded := errors.New("the test has ended the watch")
	expectError(t, cluster.GetNode(3).GetGateway().ServeWatch(t.Context(), request, func(batch router.WatchBatch) error {
		if first = batch; batch.Cursor != "" {
			return errEnded
		}
		return nil
	}), errEnded)
	return first
}

func TestWriteAfterTheStartOfAWatchCommitsAboveIt(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.Split("m")
		cluster.MoveLease("a", 1)
		cluster.MoveLease("z", 2)
		cluster.Load("a", "")
		cluster.Load("b", "")
		cluster.GetNode(1).SetClockOffset(300 * time.Millisecond)
		db := dialNode(t, cluster, 3)
		start := serveFirstBatch(t, cluster, router.WatchRequest{}).ResolvedTimestamp
		if committed := putKey(t, db, "z", ""); committed <= start {
			t.Errorf("a later put commits %s below the start of the watch", start.Sub(committed))
		}
	})
}

func TestSnapshotOfAWatchHasACursorBeforeItsRows(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := dialNode(t, cluster, 3)
		putKey(t, db, "a", "")
		start := serveFirstBatch(t, cluster, router.WatchRequest{Snapshot: true})
		expectEqual(t, "row count of the first batch", len(start.Changes), 0)
		deleteKey(t, db, "a")
		resumed := serveFirstBatch(t, cluster, router.WatchRequest{Cursor: start.Cursor})
		expectEqual(t, "row count after the cursor", len(resumed.Changes), 1)
		expectEqual(t, "IsSnapshot", start.IsSnapshot && resumed.IsSnapshot, true)
	})
}
