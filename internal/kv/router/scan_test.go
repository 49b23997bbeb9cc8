package router_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

// Ranges split and keys are written between the pages.
func TestScanMatchesASnapshot(t *testing.T) {
	drawKey := rapid.StringMatching(`[a-d]{1,3}`)
	checkInVirtualTime(t, func(r *rapid.T) {
		cluster, hedgingNode := fakecluster.StartWithHedgingGateway(fakecluster.Config{IsInMemory: true})
		defer cluster.Close()
		db, ctx := cluster.GetNode(3).GetGateway(), router.WithTimeout(r.Context(), testTimeout)
		if rapid.Bool().Draw(r, "forced hedging") {
			db = hedgingNode.GetGateway()
		}
		snapshot := rapid.MapOf(drawKey, rapid.Just(true)).Draw(r, "keys")
		for key := range snapshot {
			cluster.Load(key, "old")
		}
		splitKeys := rapid.SliceOfDistinct(drawKey, rapid.ID).Draw(r, "split keys")
		request := router.ScanRequest{Prefix: []byte(rapid.StringMatching(`[a-d]?`).Draw(r, "prefix")), Limit: rapid.IntRange(1, 8).Draw(r, "limit")}
		options := rapid.SampledFrom([]router.ReadOptions{strong, stale, {MaxStaleness: time.Minute}}).Draw(r, "options")
		var keys []string
		for isFirst := true; isFirst || request.Cursor != ""; isFirst = false {
			for range rapid.IntRange(0, len(splitKeys)).Draw(r, "split count") {
				cluster.Split(splitKeys[0])
				splitKeys = splitKeys[1:]
			}
			page, err := db.ScanPage(ctx, request, options)
			if err != nil || page.Cursor != "" && len(page.Items) != request.Limit || !isFirst && len(page.Items) == 0 {
				r.Fatalf("page has items %s, cursor %q and error %v", formatItems(page.Items), page.Cursor, err)
			}
			for _, item := range page.Items {
				keys = append(keys, string(item.Key)+"="+string(item.Value))
			}
			request.Cursor = page.Cursor
			if _, err := db.Put(ctx, []byte(drawKey.Draw(r, "written key")), []byte("new"), router.WriteOptions{}); err != nil {
				r.Fatal(err)
			}
		}
		var expected []string
		for _, key := range slices.Sorted(maps.Keys(snapshot)) {
			if strings.HasPrefix(key, string(request.Prefix)) {
				expected = append(expected, key+"=old")
			}
		}
		if !slices.Equal(keys, expected) {
			r.Fatalf("scan returned %v, expected %v", keys, expected)
		}
	})
}

func collectScan(t *testing.T, db *router.Client, request router.ScanRequest) (items []router.Item, pageCount int) {
	t.Helper()
	for pageCount == 0 || request.Cursor != "" {
		page, err := db.ScanPage(newContext(t), request, strong)
		expectEqual(t, "error", err, nil)
		items, pageCount, request.Cursor = append(items, page.Items...), pageCount+1, page.Cursor
	}
	return items, pageCount
}

func TestScanPagesAreBoundedInBytes(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{SplitKeys: formatKeys(3, 10)}, func(t *testing.T, cluster *fakecluster.Cluster) {
		for i := range 10 {
			cluster.Load(formatKey(i), strings.Repeat("v", meta.MaxValueBytes))
		}
		items, pageCount := collectScan(t, dialNode(t, cluster, 3), router.ScanRequest{})
		expectEqual(t, "item count", len(items), 10)
		expectEqual(t, "page count", pageCount, 5)
	})
}

func TestScanFromTheEndOfARangeReadsFewOthers(t *testing.T) {
	const rangeCount, rowsPerRange = 100, 50
	var splitKeys []string
	for i := range rangeCount {
		splitKeys = append(splitKeys, formatKey((i+1)*rowsPerRange))
	}
	runInVirtualTime(t, fakecluster.Config{SplitKeys: splitKeys}, func(t *testing.T, cluster *fakecluster.Cluster) {
		for i := range rangeCount * rowsPerRange {
			cluster.Load(formatKey(i), "")
		}
		request := router.ScanRequest{Start: []byte(formatKey(rowsPerRange - 1)), Limit: 4 * rowsPerRange}
		page, err := cluster.GetNode(3).GetGateway().ScanPage(newContext(t), request, stale)
		expectEqual(t, "error", err, nil)
		expectEqual(t, "item count", len(page.Items), request.Limit)
		expectEqual(t, "ranges read", cluster.GetNode(3).CountReads("ok"), 5)
	})
}

func TestScanCrossesThousandsOfEmptyRanges(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{SplitKeys: formatKeys(1, 5000)}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.Load("z", "last")
		items, pageCount := collectScan(t, dialNode(t, cluster, 3), router.ScanRequest{})
		expectEqual(t, "items", formatItems(items), "[z=last]")
		expectEqual(t, "page count", pageCount, 2)
	})
}

func TestScanOfAPrefixThatEndsInTheHighestByte(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		for _, key := range []string{"a\xfe", "a\xff", "a\xff\xff", "b", "\xff\xff1"} {
			cluster.Load(key, "")
		}
		db := dialNode(t, cluster, 3)
		for prefix, expected := range map[string]string{"a\xff": "[a\xff= a\xff\xff=]", "\xff": "[\xff\xff1=]"} {
			items, _ := collectScan(t, db, router.ScanRequest{Prefix: []byte(prefix)})
			expectEqual(t, "items", formatItems(items), expected)
		}
	})
}

func TestMalformedScansAreRefused(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.Load("a1", "")
		cluster.Load("a2", "")
		db, ctx := dialNode(t, cluster, 3), newContext(t)
		page, err := db.ScanPage(ctx, router.ScanRequest{Prefix: []byte("a"), Limit: 1}, stale)
		expectEqual(t, "error", err, nil)
		for _, request := range []router.ScanRequest{
			{Limit: -1}, {Limit: router.MaxScanLimit + 1}, {Prefix: []byte("a"), End: []byte("b")}, {Start: []byte("b"), End: []byte("a")},
			{Cursor: "?"}, {Cursor: page.Cursor[:len(page.Cursor)-2]}, {Cursor: page.Cursor, Prefix: []byte("b")},
		} {
			_, err := db.ScanPage(ctx, request, stale)
			expectError(t, err, router.ErrInvalidArgument)
		}
		_, err = db.ScanPage(ctx, router.ScanRequest{Cursor: page.Cursor}, router.ReadOptions{Timestamp: page.ReadTimestamp + 1})
		expectError(t, err, router.ErrInvalidArgument)

		cluster.CollectHistory(page.ReadTimestamp + 1)
		_, err = db.ScanPage(ctx, router.ScanRequest{Cursor: page.Cursor}, stale)
		expectError(t, err, router.ErrHistoryCollected)
	})
}

func TestRowsOfEarlierRangesStayCharged(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{SplitKeys: []string{"b"}}, func(t *testing.T, cluster *fakecluster.Cluster) {
		for _, key := range []string{"a", "b"} {
			cluster.Load(key, strings.Repeat("v", 600<<10))
		}
		db, err := cluster.DialContext(newContext(t), router.Config{Addresses: []string{cluster.GetNode(3).GetAddress()}, MaxPendingBytes: 1 << 20})
		expectEqual(t, "Dial", err, nil)
		defer db.Close()
		_, err = db.ScanPage(newContext(t), router.ScanRequest{}, stale)
		expectError(t, err, router.ErrOverloaded)

		pool := budget.NewPool(3 << 20)
		reservation := pool.NewShare().NewReservation()
		ctx, gateway := budget.WithReservation(newContext(t), &reservation), cluster.GetNode(3).GetGateway()
		page, err := gateway.ScanPage(ctx, router.ScanRequest{}, stale)
		expectEqual(t, "error of a gateway's scan", err, nil)
		expectEqual(t, "item count", len(page.Items), 2)
		expectEqual(t, "bytes in use afterwards", pool.GetUsedBytes()-reservation.GetSpareBytes(), 0)
		expectAtMost(t, "value bytes, which stay reserved until their encoding", len(page.Items[0].Value)+len(page.Items[1].Value), pool.GetUsedBytes())
		reservation.Reset()
		expectEqual(t, "bytes charged after Reset", pool.GetUsedBytes(), 0)
		reservation.Charge(1 << 20)
		page, err = gateway.ScanPage(ctx, router.ScanRequest{}, stale)
		expectEqual(t, "error with less memory", err, nil)
		expectEqual(t, "item count with less memory", len(page.Items), 1)
	})
}

func TestReplyBeyondTheCallersMemoryIsNotReadElsewhere(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.Load("a", strings.Repeat("v", 1<<20))
		reservation := budget.NewPool(1 << 20).NewShare().NewReservation()
		_, err := cluster.GetNode(3).GetGateway().GetMany(budget.WithReservation(newContext(t), &reservation), [][]byte{[]byte("a")}, stale)
		expectError(t, err, router.ErrOverloaded)
		expectEqual(t, "reads of other replicas", cluster.GetNode(1).CountReads("ok")+cluster.GetNode(2).CountReads("ok"), 0)
	})
}
