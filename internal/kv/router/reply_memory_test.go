package router_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// smallPoolBytes is the pool of a --memory of 256 MiB.
const smallPoolBytes = 48 << 20

// readAsCaller runs one request of the connection that has share.
func readAsCaller(t *testing.T, share *budget.Share, read func(context.Context) (router.ReadResult, error)) (router.ReadResult, error) {
	t.Helper()
	reservation := share.NewReservation()
	defer reservation.Close()
	result, err := read(budget.WithReservation(t.Context(), &reservation))
	valueBytes := 0
	for _, item := range result.Items {
		valueBytes += len(item.Value)
	}
	if spareBytes := reservation.GetSpareBytes(); valueBytes > budget.GuaranteedBytes && spareBytes < valueBytes || err != nil && spareBytes > 0 {
		t.Errorf("%d bytes are reserved for values of %d bytes, and the error is %v", spareBytes, valueBytes, err)
	}
	return result, err
}

// addStalledClients fills pool with the replies of clients that read none.
func addStalledClients(pool *budget.Pool) {
	for range 100 {
		for share := pool.NewShare(); new(share.NewReservation()).Reserve(1 << 20); { //nolint:revive // The condition reserves.
		}
	}
}

func loadWideRows(cluster *fakecluster.Cluster, rowCount, valueBytes int) (keys [][]byte) {
	for index := range rowCount {
		cluster.Load(formatKey(index), strings.Repeat("v", valueBytes))
		keys = append(keys, []byte(formatKey(index)))
	}
	return keys
}

func TestShortenedPagesReturnEachRowOnce(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{SplitKeys: formatKeys(37, 600)}, func(t *testing.T, cluster *fakecluster.Cluster) {
		random := rand.New(rand.NewPCG(1, 2))
		var rows []string
		for index := range 600 {
			value := strings.Repeat(fmt.Sprint(index%10), random.IntN(1<<random.IntN(17)))
			cluster.Load(formatKey(index), value)
			rows = append(rows, formatKey(index)+value)
		}
		for range 40 {
			pool, options := budget.NewPool(256<<10<<random.IntN(5)), []router.ReadOptions{stale, strong}[random.IntN(2)]
			share, request := pool.NewShare(), router.ScanRequest{Reverse: random.IntN(2) == 0, Limit: 50 + random.IntN(1000)}
			var scanned []string
			for isDone := false; !isDone; isDone = request.Cursor == "" {
				pool.SetSoftLimit(random.IntN(4 << 20))
				page, err := readAsCaller(t, share, func(ctx context.Context) (router.ReadResult, error) {
					return cluster.GetNode(3).GetGateway().ScanPage(ctx, request, options)
				})
				testkit.RequireNoError(t, err)
				for _, item := range page.Items {
					scanned = append(scanned, string(item.Key)+string(item.Value))
				}
				request.Cursor = page.Cursor
			}
			if request.Reverse {
				slices.Reverse(scanned)
			}
			expectEqual(t, "whether the pages hold the rows", slices.Equal(scanned, rows), true)
			expectEqual(t, "bytes reserved after the scan", pool.GetUsedBytes(), 0)
		}
	})
}

func TestStalledClientsShortenAnotherClientsPage(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		loadWideRows(cluster, 100, 30_000)
		pool := budget.NewPool(smallPoolBytes)
		share := pool.NewShare()
		scanPage := func() router.ReadResult {
			page, err := readAsCaller(t, share, func(ctx context.Context) (router.ReadResult, error) {
				return cluster.GetNode(3).GetGateway().ScanPage(ctx, router.ScanRequest{}, stale)
			})
			testkit.RequireNoError(t, err)
			return page
		}
		for range 2 {
			expectEqual(t, "item count on an idle gateway", len(scanPage().Items), 100)
		}
		addStalledClients(pool)
		if page := scanPage(); len(page.Items) == 0 || page.Cursor == "" {
			t.Errorf("the page has %d items and the cursor %q, expected some items and a cursor", len(page.Items), page.Cursor)
		}
	})
}

func TestGetWithoutMemoryIsRefusedAfterOneRow(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{SplitKeys: formatKeys(1, 100)}, func(t *testing.T, cluster *fakecluster.Cluster) {
		keys, pool := loadWideRows(cluster, 100, 30_000), budget.NewPool(smallPoolBytes)
		share := pool.NewShare()
		getKeys := func(keys [][]byte) error {
			return getError(readAsCaller(t, share, func(ctx context.Context) (router.ReadResult, error) {
				return cluster.GetNode(3).GetGateway().GetMany(ctx, keys, stale)
			}))
		}
		testkit.RequireNoError(t, getKeys(keys))
		addStalledClients(pool)
		var readCount atomic.Int32
		cluster.GetNode(3).InterceptReads(func() *meta.Error { readCount.Add(1); return nil })
		expectError(t, getKeys(keys), router.ErrOverloaded)
		expectEqual(t, "reads of the refused get", readCount.Load(), 1)
		expectEqual(t, "error of a small get on the same connection", getKeys(convertToBytes("a", "b")), nil)
	})
}

func TestBurstOfLargeGetsTakesTurns(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{SplitKeys: formatKeys(10, 100)}, func(t *testing.T, cluster *fakecluster.Cluster) {
		keys, pool := loadWideRows(cluster, 100, 20_000), budget.NewPool(16<<20)
		getKeys := func() {
			_, err := readAsCaller(t, pool.NewShare(), func(ctx context.Context) (router.ReadResult, error) {
				defer time.Sleep(time.Millisecond) // The client takes the reply.
				return cluster.GetNode(3).GetGateway().GetMany(ctx, keys, stale)
			})
			if err != nil {
				t.Error(err)
			}
		}
		getKeys()
		var gets sync.WaitGroup
		for range 30 {
			gets.Go(getKeys)
		}
		gets.Wait()
	})
}
