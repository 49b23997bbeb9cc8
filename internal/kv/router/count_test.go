package router_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestCountAndReverseScanMatchASnapshotAcrossSplits(t *testing.T) {
	drawKey := rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xff}), 1, 3), func(key []byte) string { return string(key) })
	checkInVirtualTime(t, func(r *rapid.T) {
		cluster, hedgingNode := fakecluster.StartWithHedgingGateway(fakecluster.Config{IsInMemory: true})
		defer cluster.Close()
		db, ctx := cluster.GetNode(3).GetGateway(), router.WithTimeout(r.Context(), testTimeout)
		if rapid.Bool().Draw(r, "forced hedging") {
			db = hedgingNode.GetGateway()
		}
		splitKeys := rapid.SliceOfDistinct(drawKey, rapid.ID).Draw(r, "splitKeys")
		splitRanges := func() {
			count := rapid.IntRange(0, len(splitKeys)).Draw(r, "splitCount")
			for _, key := range splitKeys[:count] {
				cluster.Split(key)
			}
			splitKeys = splitKeys[count:]
		}
		var span meta.Span
		if bounds := rapid.SliceOfNDistinct(drawKey, 0, 2, rapid.ID).Draw(r, "bounds"); len(bounds) == 2 {
			span = meta.Span{Start: []byte(slices.Min(bounds)), End: []byte(slices.Max(bounds))}
		}
		request := router.ScanRequest{
			Start: span.Start, End: span.End, Limit: rapid.IntRange(1, 9).Draw(r, "limit"), Reverse: true, KeysOnly: rapid.Bool().Draw(r, "keysOnly"),
		}
		var expected, actual []router.Item
		for _, key := range slices.Backward(slices.Sorted(maps.Keys(rapid.MapOf(drawKey, rapid.Just(true)).Draw(r, "keys")))) {
			if cluster.Load(key, "value"); span.ContainsKey([]byte(key)) {
				if expected = append(expected, router.Item{Key: []byte(key)}); !request.KeysOnly {
					expected[len(expected)-1].Value = []byte("value")
				}
			}
		}
		drawOptions := rapid.SampledFrom([]router.ReadOptions{stale, strong, {MaxStaleness: stale.Staleness}})
		for isFirst := true; isFirst || request.Cursor != ""; isFirst = false {
			splitRanges()
			result, err := db.Count(ctx, router.Interval{Start: span.Start, End: span.End}, drawOptions.Draw(r, "countOptions"))
			if err != nil || result.Count != int64(len(expected)) {
				r.Fatalf("the count is %d with error %v, expected %d", result.Count, err, len(expected))
			}
			splitRanges()
			page, err := db.ScanPage(ctx, request, drawOptions.Draw(r, "scanOptions"))
			testkit.RequireNoError(r, err)
			actual, request = append(actual, page.Items...), router.ScanRequest{Cursor: page.Cursor, Limit: request.Limit, KeysOnly: request.KeysOnly}
		}
		if formatItems(actual) != formatItems(expected) {
			r.Fatalf("the scan returned %q, expected %q", formatItems(actual), formatItems(expected))
		}
	})
}

func TestCountContinuesWithinALargeRange(t *testing.T) {
	const keyCount = meta.MaxCountRows + 10
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		for index := range keyCount {
			cluster.Load(string([]byte{1, byte(index >> 16), byte(index >> 8), byte(index)}), "")
		}
		result, err := dialNode(t, cluster, 3).Count(newContext(t), router.Interval{}, strong)
		testkit.RequireNoError(t, err)
		expectEqual(t, "count", result.Count, keyCount)
	})
}

func TestReverseScanRefusesTheCursorOfAForwardScan(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.Load("a", "1")
		cluster.Load("b", "2")
		db := dialNode(t, cluster, 3)
		page, err := db.ScanPage(newContext(t), router.ScanRequest{Limit: 1}, stale)
		testkit.RequireNoError(t, err)
		_, err = db.ScanPage(newContext(t), router.ScanRequest{Cursor: page.Cursor, Reverse: true}, stale)
		expectError(t, err, router.ErrInvalidArgument)
	})
}

// Each part holds 16 KiB of its replica's memory while it waits for its timestamp, so the widest batch takes 4 MiB.
func TestCountNarrowsABatchThatExceedsTheMemoryOfItsReplicas(t *testing.T) {
	const rangeCount = 1000
	config := fakecluster.Config{Regions: fakecluster.ThreeRegions[:1], MaxPendingBytes: 8 << 20}
	for index := 1; index < rangeCount; index++ {
		config.SplitKeys = append(config.SplitKeys, formatKey(index))
	}
	runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
		for index := range rangeCount {
			cluster.Load(formatKey(index), "")
		}
		node := cluster.GetNode(1)
		node.SetLag(time.Minute)
		node.SetClosingDelay(time.Millisecond)
		result, err := dialNode(t, cluster, 1).Count(newContext(t), router.Interval{}, stale)
		testkit.RequireNoError(t, err)
		expectEqual(t, "count", result.Count, rangeCount)
		if node.CountReads("overloaded") == 0 {
			t.Error("the replica has refused no part, expected at least 1")
		}
	})
}
