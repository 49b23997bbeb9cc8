package router_test

import (
	"context"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestWaitingWritesOfABatchShareOneGoroutine(t *testing.T) {
	const writeCount = 5000
	runWithBothConnectors(t, fakecluster.Config{}, func(t *testing.T, _ *fakecluster.Cluster, connect func() *router.Client) {
		db := connect()
		testkit.RequireNoError(t, getError(db.Put(t.Context(), []byte("a"), nil, router.WriteOptions{})))
		writes := make([]router.Write, writeCount)
		for i := range writes {
			writes[i].Key, writes[i].MinTimestamp = fmt.Appendf(nil, "%d", i), db.ReadClock().Add(time.Duration(4-i%2*2)*time.Second)
		}
		addedCounts, initialCount := make(chan int, 1), runtime.NumGoroutine()
		time.AfterFunc(time.Second, func() { addedCounts <- runtime.NumGoroutine() - initialCount })
		results, err := db.WriteBatch(router.WithTimeout(t.Context(), 10*time.Second), writes)
		testkit.RequireNoError(t, err)
		for i, result := range results {
			testkit.RequireNoError(t, result.Err)
			if delay := result.Timestamp.Sub(writes[i].MinTimestamp); delay < 0 || delay > time.Second {
				t.Fatalf("write %d has committed %s after its MinTimestamp, expected 0 to 1s", i, delay)
			}
		}
		if addedCount := <-addedCounts; addedCount > writeCount/2 {
			t.Errorf("%d waiting writes have added %d goroutines", writeCount, addedCount)
		}
	})
}

func TestDeleteRangeIsChargedForItsWrites(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		for index := range 200 {
			cluster.Split(fmt.Sprintf("a%03d", index))
		}
		deleteWithin := func(poolBytes int) error {
			reservation := budget.NewPool(poolBytes).NewShare().NewReservation()
			defer reservation.Close()
			ctx := budget.WithReservation(context.Background(), &reservation)
			return getError(cluster.GetNode(1).GetGateway().DeleteRange(ctx, router.DeleteRangeRequest{Prefix: []byte("a")}))
		}
		expectError(t, deleteWithin(64<<10), router.ErrOverloaded)
		testkit.RequireNoError(t, deleteWithin(1<<20))
	})
}
