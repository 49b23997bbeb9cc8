package router_test

import (
	"math"
	"sync/atomic"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

func TestGetRepeatsOnlyThePartsThatLackedMemory(t *testing.T) {
	const keyCount, rangeCount = 160, 16
	nearestOnly := router.ReadOptions{Staleness: stale.Staleness, Route: router.RouteNearestOnly}
	for name, test := range map[string]struct {
		options                    router.ReadOptions
		refusal                    *meta.Error
		refusalCount, maxReadCount int64
		isRefused                  bool
	}{
		"some parts of a follower read": {nearestOnly, budget.ErrExhausted, 10, rangeCount + 10, false},
		"all parts of a strong read":    {strong, budget.ErrExhausted, rangeCount, 2 * rangeCount, false},
		"lasting shortage":              {nearestOnly, budget.ErrExhausted, math.MaxInt64, rangeCount + rangeCount/4 + 1, true},
		"other overload":                {strong, errNodeBusy, 1, rangeCount, true},
		"brief overload of a follower":  {nearestOnly, errNodeBusy, 1, rangeCount + 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{SplitKeys: formatKeys(keyCount/rangeCount, keyCount)}, func(t *testing.T, cluster *fakecluster.Cluster) {
				var keys []string
				for index := range keyCount {
					keys = append(keys, formatKey(index))
					cluster.Load(formatKey(index), formatKey(index))
				}
				var readCount atomic.Int64
				cluster.GetNode(1).InterceptReads(func() *meta.Error {
					if readCount.Add(1) <= test.refusalCount {
						return test.refusal
					}
					return nil
				})
				result, err := dialNode(t, cluster, 1).GetMany(newContext(t), convertToBytes(keys...), test.options)
				expectAtMost(t, "number of reads", readCount.Load(), test.maxReadCount)
				if test.isRefused {
					expectError(t, err, router.ErrOverloaded)
					return
				}
				expectEqual(t, "error", err, nil)
				expectEqual(t, "item count", len(result.Items), keyCount)
				for index, item := range result.Items {
					expectEqual(t, "value", string(item.Value), keys[index])
				}
			})
		})
	}
}

func TestGetReturnsLargeRowsOfSeveralRanges(t *testing.T) {
	const keyCount = 16
	runOnBothClients(t, fakecluster.Config{SplitKeys: formatKeys(2, keyCount)}, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		var keys []string
		for index := range keyCount {
			keys = append(keys, formatKey(index))
			cluster.Load(formatKey(index), string(make([]byte, meta.MaxValueBytes)))
		}
		result, err := db.GetMany(newContext(t), convertToBytes(keys...), strong)
		expectEqual(t, "error", err, nil)
		expectEqual(t, "item count", len(result.Items), keyCount)
	})
}

// Each further part would keep rows that are charged to nobody.
func TestRefusedGetStartsNoFurtherPart(t *testing.T) {
	const keyCount = 100
	runInVirtualTime(t, fakecluster.Config{SplitKeys: formatKeys(1, keyCount)}, func(t *testing.T, cluster *fakecluster.Cluster) {
		var keys []string
		for index := range keyCount {
			keys = append(keys, formatKey(index))
			cluster.Load(formatKey(index), string(make([]byte, 100<<10)))
		}
		var readCount atomic.Int64
		cluster.GetNode(3).InterceptReads(func() *meta.Error {
			readCount.Add(1)
			return nil
		})
		countReads := func(poolBytes int) (int64, error) {
			reservation := budget.NewPool(poolBytes).NewShare().NewReservation()
			_, err := cluster.GetNode(3).GetGateway().GetMany(budget.WithReservation(t.Context(), &reservation), convertToBytes(keys...), stale)
			return readCount.Swap(0), err
		}
		completeCount, err := countReads(1 << 30)
		expectEqual(t, "error", err, nil)
		refusedCount, err := countReads(1 << 20)
		expectError(t, err, router.ErrOverloaded)
		expectAtMost(t, "number of reads", refusedCount, completeCount-keyCount*8/10)
	})
}
