package router_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

func TestSlowSnapshotsDelayNoOtherWatch(t *testing.T) {
	for name, valueBytes := range map[string]int{"small rows": 3000, "large rows": 400_000} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) { checkSlowSnapshots(t, cluster, valueBytes) })
		})
	}
}

func checkSlowSnapshots(t *testing.T, cluster *fakecluster.Cluster, valueBytes int) {
	t.Helper()
	const poolBytes, slowCount, rowCount = 8 << 20, 16, 300
	for index := range 1 + 900_000/valueBytes {
		cluster.Load(fmt.Sprintf("archive/%03d", index), strings.Repeat("v", valueBytes))
	}
	for index := range rowCount {
		cluster.Load(fmt.Sprintf("live/%03d", index), strings.Repeat("v", 10*index))
	}
	var watches sync.WaitGroup
	defer watches.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	pool := budget.NewStreamPool(poolBytes)
	startSnapshot := func(prefix string, send func(router.WatchBatch) error) {
		watches.Go(func() {
			request := router.WatchRequest{Prefix: []byte(prefix), Snapshot: true}
			err := cluster.GetNode(3).GetGateway().ServeWatch(budget.WithStream(ctx, pool.NewStream(budget.Consumer{})), request, send)
			if ctx.Err() == nil && !errors.Is(err, io.EOF) {
				t.Errorf("the watch of %s has ended: %v", prefix, err)
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
	// A keepalive would wait on a mutex for a blocked send, which stops virtual time. So all watches end before the first is due.
	for range slowCount {
		startSnapshot("archive/", func(batch router.WatchBatch) error {
			if len(batch.Changes) > 0 {
				<-ctx.Done()
			}
			return ctx.Err() // A finished snapshot would go on to the feed, which the fake cluster lacks.
		})
	}
	var receivedCount atomic.Int64
	startSnapshot("live/", func(batch router.WatchBatch) error {
		if batch.ResolvedTimestamp != 0 {
			return io.EOF // The fake cluster has no feed of changes.
		}
		for _, change := range batch.Changes {
			if expected := fmt.Sprintf("live/%03d", receivedCount.Add(1)-1); string(change.Key) != expected {
				t.Errorf("the snapshot has sent %q, expected %q", change.Key, expected)
			}
		}
		return nil
	})
	time.Sleep(200 * time.Millisecond)
	expectEqual(t, "row count of the fast snapshot", receivedCount.Load(), rowCount)
	batchMemory := pool.NewStream(budget.Consumer{}).NewReservation()
	expectEqual(t, "a batch of changes gets half of the pool", batchMemory.TryReserve(poolBytes/2), true)
	batchMemory.ReleaseBytes()
}
